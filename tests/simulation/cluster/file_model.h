#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/result.h"
#include "layout/ranges.h"

namespace ridge {

// The checker for one path that many clients write and read at once.
//
// The file has kCellCount cells. Each cell is a linearizable register, and so is the existence of the file. A
// write fills cells with bytes that encode its id, or with zeros; a cell past the end of the file reads as
// zeros. A write that was never acknowledged may take effect at any time after its start, or never.
//
// A cell that crosses a chunk boundary is two registers, because a writer saves a complete chunk on its own.
class FileModel {
 public:
  static constexpr uint32_t kCellCount = 8;
  using WriteId = uint64_t;

  // The cells in [first_cell, data_end_cell) get data, and those in [data_end_cell, end_cell) get zeros.
  struct Change {
    uint32_t first_cell = 0;
    uint32_t data_end_cell = 0;
    uint32_t end_cell = 0;
    bool is_atomic = false;  // No read sees a part of it.
    bool is_removal = false;
    std::optional<uint32_t> size_in_cells;  // If it sets the size, and does not only extend it.
  };

  // One generation of the whole file.
  struct Snapshot {
    InodeId inode_id{};
    uint64_t generation = 0;
    ByteChain data;
  };

  // `cell_size` is from 8 to kChunkSize. With `cells_per_chunk` below kCellCount, each group of that many
  // cells starts a chunk and is followed by a hole, so that a file of several chunks needs few bytes.
  FileModel(std::string path, uint64_t cell_size, uint32_t cells_per_chunk = kCellCount);

  const std::string& get_path() const { return path_; }
  ByteRange get_cell_range(uint32_t cell) const;
  // Returns the size of a file that ends with its `cell_count` first cells.
  uint64_t get_file_size(uint32_t cell_count) const;

  WriteId begin_write(Change change);
  Bytes make_cell_data(WriteId id, uint32_t cell) const;
  void acknowledge_write(WriteId id);
  // Records that the write, a put, produced this generation. Fails if a read saw other contents in it.
  Status check_put_generation(WriteId id, InodeId inode_id, uint64_t generation);

  // Returns the logical time to pass to the checks. A time of 0 accepts any state that the file ever had.
  uint64_t begin_read() { return ++time_; }
  // Fails if no order of the writes explains `snapshot`, which is nullopt for a missing file.
  Status check_read(uint64_t start_time, const std::optional<Snapshot>& snapshot);
  // The same for the bytes of one cell, which may come from a write that is not committed yet.
  Status check_cell_read(uint64_t start_time, uint32_t cell, const ByteChain& bytes) const;

 private:
  // The part of a cell that is in one chunk.
  struct Register {
    uint32_t cell = 0;
    ByteRange range;
  };

  // The write whose data each of `registers_` holds, or 0 for zeros.
  using RegisterValues = std::vector<WriteId>;

  struct Write {
    Change change;
    uint64_t start_time = 0;
    std::vector<uint64_t> end_times;  // By then it had taken effect on each register, and on the existence.
  };

  Result<WriteId> identify_register(const ByteChain& bytes, const Register& cell_register) const;
  Result<RegisterValues> identify_registers(const ByteChain& data) const;
  Status check_size(uint64_t size) const;
  Status check_generation(InodeId inode_id, uint64_t generation, const RegisterValues& values, uint64_t size);
  // The `index` after those of `registers_` is the existence, whose `value` is 1 for a file that exists.
  // `observed_values` are of the same generation.
  Status check_register(size_t index, WriteId value, const RegisterValues& observed_values,
                        uint64_t start_time) const;

  std::string path_;
  uint64_t cell_size_;
  uint32_t cells_per_chunk_;
  std::vector<Register> registers_;
  uint64_t time_ = 0;
  // Indexed by id. The first is the initial state, a missing file.
  std::vector<Write> writes_;
  // The values and the size of each generation that was observed.
  std::map<std::pair<InodeId, uint64_t>, std::pair<RegisterValues, uint64_t>> generations_;
};

}  // namespace ridge
