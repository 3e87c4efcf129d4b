#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>

#include "base/bytes.h"

namespace ridge {

// The contents of a simulated file. Ranges that were never written take no memory, and copies share data.
class SparseFile {
 public:
  uint64_t get_size() const { return size_; }
  // Returns fewer than `length` bytes at the end of the file.
  Bytes read(uint64_t offset, size_t length) const;
  void write(uint64_t offset, Bytes data);
  void resize(uint64_t size);

  uint64_t count_written_bytes() const;
  // Returns the file offset of the written byte with `index`, which is below count_written_bytes().
  uint64_t find_written_byte(uint64_t index) const;

 private:
  void split_extent_at(uint64_t offset);

  uint64_t size_ = 0;
  absl::btree_map<uint64_t, Bytes> extents_;
};

}  // namespace ridge
