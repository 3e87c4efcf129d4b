#pragma once

#include <absl/container/btree_map.h>

#include <memory>

#include "layout/ranges.h"

namespace ridge {

// The bytes of one file's cached pages, as last exchanged with the kernel. The kernel writes whole pages
// back, so only a comparison shows the stores (journal/416-changed-bytes-of-pages.md). All offsets are
// page-aligned.
class PageSnapshots {
 public:
  explicit PageSnapshots(uint64_t page_size) : page_size_(page_size) {}

  // The kernel pads the last page of `data` with zeros.
  void record_read(uint64_t offset, const ByteChain& data, bool is_spliced);
  // Returns the file ranges in which `data` differs. A page without a snapshot differs in each byte.
  RangeList find_changed_ranges(uint64_t offset, const ByteChain& data) const;
  void record_write_back(uint64_t offset, const ByteChain& data);

  uint64_t get_read_count() const { return read_count_; }
  // Erases the snapshots of the first `read_count` reads. The kernel must have dropped their pages.
  void erase_reads(uint64_t read_count);

  uint64_t get_size_bytes() const { return pages_.size() * page_size_; }
  // Returns the part of get_size_bytes() that no mapping has asked for.
  uint64_t get_spliced_size_bytes() const { return spliced_page_count_ * page_size_; }

 private:
  struct Page {
    std::unique_ptr<char[]> bytes;
    uint64_t read_number = 0;
    bool is_spliced = false;
  };

  uint64_t page_size_;
  absl::btree_map<uint64_t, Page> pages_;  // By offset.
  uint64_t read_count_ = 0;
  uint64_t spliced_page_count_ = 0;
};

}  // namespace ridge
