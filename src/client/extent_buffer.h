#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <vector>

#include "base/bytes.h"
#include "layout/ranges.h"

namespace ridge {

// Bytes at an offset.
struct BufferedExtent {
  uint64_t offset = 0;
  Bytes bytes;
};

// The result of a sequence of writes: disjoint extents, in which a later write replaced an earlier one.
// Large slices are kept by reference. Small ones are copied, so that adjacent ones become one slice.
class ExtentBuffer {
 public:
  void write(uint64_t offset, const ByteChain& data);
  void erase_range(ByteRange range);

  // Returns the offsets that were written.
  RangeList get_ranges() const;
  // Returns the bytes of get_ranges(), concatenated.
  ByteChain get_packed_data() const;
  // Appends the parts of the extents that lie in `range` to `output`, in order.
  void collect_extents(ByteRange range, std::vector<BufferedExtent>& output) const;

  // Returns the offset after the last byte, or zero.
  uint64_t get_end_offset() const;
  uint64_t get_byte_count() const { return byte_count_; }
  // An upper bound for the size of get_ranges().
  size_t get_extent_count() const { return extents_.size(); }
  // An upper bound for the memory held, which includes overwritten bytes. It never decreases.
  uint64_t get_memory_bytes() const { return memory_bytes_; }

 private:
  void insert_copy(uint64_t offset, std::string_view bytes);

  absl::btree_map<uint64_t, Bytes> extents_;
  Buffer arena_;
  size_t arena_used_bytes_ = 0;
  uint64_t byte_count_ = 0;
  uint64_t memory_bytes_ = 0;
};

// Returns the bytes of `range`: those of `base`, which starts at `range.begin` and is padded with zeros, and
// on top of them each of `extents` in turn.
ByteChain overlay_extents(ByteRange range, ByteChain base, const std::vector<BufferedExtent>& extents);

}  // namespace ridge
