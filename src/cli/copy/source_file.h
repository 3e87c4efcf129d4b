#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "base/bytes.h"
#include "base/result.h"
#include "layout/ranges.h"
#include "runtime/task.h"

namespace ridge {

struct FileExtent {
  uint64_t offset = 0;
  ByteChain data;
};

// An open source of a copy that is too large to read at once, has holes, or has an unknown size.
class SourceFile {
 public:
  // Called with the size of each read. An error fails the read.
  using ProgressCallback = std::function<Status(uint64_t)>;

  virtual ~SourceFile() = default;

  void set_progress_callback(ProgressCallback callback) { report_progress_ = std::move(callback); }
  bool is_stream() const { return !size_; }
  bool is_sparse() const { return is_sparse_; }
  // Of a stream: the bytes read so far.
  uint64_t get_size() const { return size_.value_or(next_offset_); }

  // Returns the next bytes that are not a hole, at most a chunk of them. They are empty at the end.
  Task<Result<FileExtent>> read_next_extent();
  // Not for streams. The result is empty if all of `range` is a hole. Calls may run concurrently.
  Task<Result<ByteChain>> read_range(ByteRange range);
  // Not for streams. Returns the indexes of the chunks with data, or nullopt if there are more than
  // `max_count`.
  Task<Result<std::optional<std::vector<uint64_t>>>> list_data_chunks(size_t max_count);

 protected:
  SourceFile(std::optional<uint64_t> size, bool is_sparse) : size_(size), is_sparse_(is_sparse) {}

  // Returns fewer bytes only at the end of the file. A stream may return fewer, or nullopt to be called
  // again.
  virtual Task<Result<std::optional<ByteChain>>> read_bytes(ByteRange range) = 0;
  // Returns the first range of data at or after `offset`, or nullopt if only a hole follows.
  virtual Task<Result<std::optional<ByteRange>>> seek_data(uint64_t offset) = 0;

 private:
  Task<Result<ByteRange>> find_data(uint64_t offset);
  Task<Result<ByteChain>> read_and_report(ByteRange range);

  std::optional<uint64_t> size_;
  bool is_sparse_;
  ProgressCallback report_progress_;
  uint64_t next_offset_ = 0;
  // The last seek: a hole from `hole_offset_` up to `data_range_`.
  uint64_t hole_offset_ = 0;
  ByteRange data_range_;
};

// Returns a source whose holes are the blocks of zeros in `data`, or null if it has none.
std::unique_ptr<SourceFile> make_sparse_source(const ByteChain& data);

}  // namespace ridge
