#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <mutex>

#include "base/bytes.h"
#include "base/units.h"

namespace ridge {

// Allocates direct-I/O buffers from transparent huge pages. A device processes each physically discontiguous
// part of a request separately, which is slow on a virtual disk (journal/053-huge-page-buffers.md).
// Thread-safe. Create it with std::make_shared(): its buffers keep it alive.
class HugePagePool : public std::enable_shared_from_this<HugePagePool> {
 public:
  static constexpr size_t kHugePageSize = 2 * kMiB;
  // Address space. Only the pages that were used are resident.
  static constexpr size_t kCapacity = 64 * kMiB;

  HugePagePool();
  HugePagePool(const HugePagePool&) = delete;
  ~HugePagePool();

  // The buffer is aligned to kDiskBlockSize. It comes from the heap if no free range has `size` bytes.
  Buffer allocate_buffer(size_t size);
  // Returns the pages that were not in use since the previous call to the kernel, except the first page.
  void release_unused_pages();
  size_t get_resident_size() const;

 private:
  void free_range(size_t offset);

  void* mapping_;
  char* memory_;  // The first address of `mapping_` that is aligned to kHugePageSize.
  mutable std::mutex mutex_;
  // The end offset of each allocated range, by its start offset.
  absl::btree_map<size_t, size_t> allocated_ranges_;
  size_t resident_size_ = 0;
  size_t recent_end_offset_ = 0;  // The highest one since release_unused_pages().
};

}  // namespace ridge
