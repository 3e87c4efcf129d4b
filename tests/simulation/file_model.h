#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/result.h"

namespace ridge {

// The checker for one file that many clients write and read at once.
//
// The file has kCellCount cells, and each is a linearizable register. A write fills cells with bytes that
// encode its id, or with zeros; a cell past the end of the file, or of a missing file, reads as zeros. A
// write that was never acknowledged may take effect at any time after its start, or never.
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
  };

  // `cell_size` is at least 8.
  FileModel(std::string path, uint64_t cell_size);

  const std::string& get_path() const { return path_; }
  uint64_t get_cell_size() const { return cell_size_; }

  WriteId begin_write(Change change);
  // Returns the contents of the write's data cells.
  std::string make_write_data(WriteId id) const;
  void acknowledge_write(WriteId id);

  // Returns the logical time to pass to check_read().
  uint64_t begin_read() { return ++time_; }
  // Fails if no order of the writes explains `contents`, which is one generation of the whole file.
  Status check_read(uint64_t start_time, std::string_view contents);

 private:
  struct Write {
    Change change;
    uint64_t start_time = 0;
    uint64_t end_time = UINT64_MAX;  // By then it had taken effect.
  };

  std::string make_cell_data(WriteId id, uint32_t cell) const;
  // Returns the id of the write whose data `bytes` are, or zero for zeros.
  Result<WriteId> identify_cell(std::string_view bytes, uint32_t cell) const;
  Status check_cell(uint32_t cell, const std::vector<WriteId>& observed_ids, uint64_t start_time) const;

  std::string path_;
  uint64_t cell_size_;
  uint64_t time_ = 0;
  // Indexed by id. The first is the initial state, all zeros.
  std::vector<Write> writes_;
};

}  // namespace ridge
