#include "runtime/real/huge_page_pool.h"

#include <sys/mman.h>

#include <algorithm>

#include "base/assertion.h"
#include "runtime/file_system.h"

namespace ridge {
namespace {

constexpr size_t kMappingSize = HugePagePool::kCapacity + HugePagePool::kHugePageSize;

}  // namespace

HugePagePool::HugePagePool()
    : mapping_(::mmap(nullptr, kMappingSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)) {
  RIDGE_ASSERT(mapping_ != MAP_FAILED, "mmap of {} bytes failed with errno {}", kMappingSize, errno);
  const auto address = reinterpret_cast<uintptr_t>(mapping_);
  memory_ = static_cast<char*>(mapping_) + (round_up(address, kHugePageSize) - address);
  ::madvise(memory_, kCapacity, MADV_HUGEPAGE);
}

HugePagePool::~HugePagePool() { ::munmap(mapping_, kMappingSize); }

Buffer HugePagePool::allocate_buffer(size_t size) {
  const size_t range_size = round_up(std::max<size_t>(size, 1), kDiskBlockSize);
  size_t offset = 0;
  {
    const std::lock_guard lock(mutex_);
    // First fit keeps the number of resident pages low.
    for (const auto& [start_offset, end_offset] : allocated_ranges_) {
      if (start_offset - offset >= range_size) break;
      offset = end_offset;
    }
    if (range_size > kCapacity - offset) return {size, kDiskBlockSize};
    allocated_ranges_.emplace(offset, offset + range_size);
    recent_end_offset_ = std::max(recent_end_offset_, offset + range_size);
    resident_size_ = std::max(resident_size_, round_up(recent_end_offset_, kHugePageSize));
  }
  return {{memory_ + offset, [pool = shared_from_this(), offset](char*) { pool->free_range(offset); }}, size};
}

void HugePagePool::free_range(size_t offset) {
  const std::lock_guard lock(mutex_);
  allocated_ranges_.erase(offset);
}

void HugePagePool::release_unused_pages() {
  const std::lock_guard lock(mutex_);
  const size_t retained_size = std::max(round_up(recent_end_offset_, kHugePageSize), kHugePageSize);
  recent_end_offset_ = allocated_ranges_.empty() ? 0 : allocated_ranges_.rbegin()->second;
  if (retained_size >= resident_size_) return;
  ::madvise(memory_ + retained_size, resident_size_ - retained_size, MADV_DONTNEED);
  resident_size_ = retained_size;
}

size_t HugePagePool::get_resident_size() const {
  const std::lock_guard lock(mutex_);
  return resident_size_;
}

}  // namespace ridge
