#include "vfs/page_snapshots.h"

#include <algorithm>

namespace ridge {
namespace {

void copy_page(const ByteChain& data, uint64_t position, uint64_t page_size, char* output) {
  const ByteChain page = data.slice(position, std::min(page_size, data.size() - position));
  for (const Bytes& slice : page.get_slices()) output = std::copy_n(slice.data(), slice.size(), output);
}

}  // namespace

void PageSnapshots::record_read(uint64_t offset, const ByteChain& data, bool is_spliced) {
  ++read_count_;
  for (uint64_t position = 0; position < data.size(); position += page_size_) {
    Page& page = pages_[offset + position];
    spliced_page_count_ -= page.is_spliced ? 1 : 0;
    spliced_page_count_ += is_spliced ? 1 : 0;
    page = {std::make_unique<char[]>(page_size_), read_count_, is_spliced};
    copy_page(data, position, page_size_, page.bytes.get());
  }
}

RangeList PageSnapshots::find_changed_ranges(uint64_t offset, const ByteChain& data) const {
  const Bytes bytes = data.flatten();
  RangeList ranges;
  for (uint64_t position = 0; position < bytes.size(); position += page_size_) {
    const uint64_t page_offset = offset + position;
    const uint64_t size = std::min(page_size_, bytes.size() - position);
    const auto page = pages_.find(page_offset);
    for (uint64_t index = 0; index < size; ++index) {
      if (page == pages_.end() || page->second.bytes[index] != bytes.data()[position + index])
        append_range(ranges, {page_offset + index, page_offset + index + 1});
    }
  }
  return ranges;
}

void PageSnapshots::record_write_back(uint64_t offset, const ByteChain& data) {
  for (uint64_t position = 0; position < data.size(); position += page_size_) {
    if (const auto page = pages_.find(offset + position); page != pages_.end())
      copy_page(data, position, page_size_, page->second.bytes.get());
  }
}

void PageSnapshots::erase_reads(uint64_t read_count) {
  absl::erase_if(pages_, [&](const auto& entry) { return entry.second.read_number <= read_count; });
  spliced_page_count_ =
      std::ranges::count_if(pages_, [](const auto& entry) { return entry.second.is_spliced; });
}

}  // namespace ridge
