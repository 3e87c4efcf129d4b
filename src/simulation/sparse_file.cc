#include "simulation/sparse_file.h"

#include <algorithm>
#include <cstring>

#include "runtime/file_system.h"

namespace ridge {

Bytes SparseFile::read(uint64_t offset, size_t length) const {
  if (offset >= size_ || length == 0) return {};
  const uint64_t end = offset + std::min<uint64_t>(length, size_ - offset);
  const Buffer buffer(end - offset, kDiskBlockSize);
  std::memset(buffer.data(), 0, buffer.size());
  auto extent = extents_.upper_bound(offset);
  if (extent != extents_.begin()) --extent;
  for (; extent != extents_.end() && extent->first < end; ++extent) {
    const uint64_t copy_begin = std::max(offset, extent->first);
    const uint64_t copy_end = std::min(end, extent->first + extent->second.size());
    if (copy_begin >= copy_end) continue;
    std::memcpy(buffer.data() + (copy_begin - offset), extent->second.data() + (copy_begin - extent->first),
                copy_end - copy_begin);
  }
  return buffer.share();
}

void SparseFile::write(uint64_t offset, Bytes data) {
  if (data.empty()) return;
  const uint64_t end = offset + data.size();
  split_extent_at(offset);
  split_extent_at(end);
  extents_.erase(extents_.lower_bound(offset), extents_.lower_bound(end));
  extents_.emplace(offset, std::move(data));
  size_ = std::max(size_, end);
}

void SparseFile::resize(uint64_t size) {
  split_extent_at(size);
  extents_.erase(extents_.lower_bound(size), extents_.end());
  size_ = size;
}

uint64_t SparseFile::count_written_bytes() const {
  uint64_t byte_count = 0;
  for (const auto& [offset, data] : extents_) byte_count += data.size();
  return byte_count;
}

uint64_t SparseFile::find_written_byte(uint64_t index) const {
  auto extent = extents_.begin();
  for (; index >= extent->second.size(); ++extent) index -= extent->second.size();
  return extent->first + index;
}

void SparseFile::split_extent_at(uint64_t offset) {
  auto extent = extents_.lower_bound(offset);
  if (extent == extents_.begin()) return;
  --extent;
  const uint64_t head_length = offset - extent->first;
  if (head_length >= extent->second.size()) return;
  Bytes tail = extent->second.slice(head_length, extent->second.size() - head_length);
  extent->second = extent->second.slice(0, head_length);
  extents_.emplace(offset, std::move(tail));
}

}  // namespace ridge
