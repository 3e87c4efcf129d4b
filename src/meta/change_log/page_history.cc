#include "meta/change_log/page_history.h"

#include <algorithm>

namespace ridge {

void PageHistory::add_page(const StoredPage& stored_page, const ChangeLogPage& page) {
  const bool is_from_other_history =
      !pages_.empty() && !page.follows_restore &&
      (pages_.back().is_from_other_history || page.first_sequence < pages_.front().first_sequence);
  pages_.push_back({.key = {stored_page.blob.blob_id, stored_page.blob.checksum},
                    .first_sequence = page.first_sequence,
                    .end_sequence = page.first_sequence + page.batches.size(),
                    .write_time = page.write_time,
                    .copy_count = static_cast<uint32_t>(stored_page.target_ids.size()),
                    .follows_restore = page.follows_restore,
                    .is_from_other_history = is_from_other_history});
}

void PageHistory::finish() {
  uint64_t next_sequence = UINT64_MAX;  // The lowest `first_sequence` of the later pages.
  for (std::span<const PageSummary> pages = pages_; !pages.empty();) {
    const auto versions = std::ranges::equal_range(pages, pages.back().key.first, {},
                                                   [](const PageSummary& page) { return page.key.first; });
    pages = pages.first(pages.size() - versions.size());
    const PageSummary& page = choose_version(versions, next_sequence);
    if (page.end_sequence > next_sequence) end_sequences_[page.key] = next_sequence;
    if (page.follows_restore)
      next_sequence = UINT64_MAX;
    else if (!page.is_from_other_history)
      next_sequence = std::min(next_sequence, page.first_sequence);
  }
  pages_ = {};
}

// Prefers the later version, and else the one that the next page continues.
const PageHistory::PageSummary& PageHistory::choose_version(std::span<const PageSummary> versions,
                                                            uint64_t next_sequence) {
  const PageSummary& chosen = *std::ranges::max_element(versions, {}, [&](const PageSummary& page) {
    return std::tuple(page.write_time, page.end_sequence == next_sequence, page.copy_count);
  });
  for (const PageSummary& page : versions) {
    if (&page == &chosen) continue;
    end_sequences_[page.key] = std::nullopt;
    if (page.write_time == chosen.write_time) ambiguous_blob_id_ = page.key.first;
  }
  return chosen;
}

bool PageHistory::trim_page(const StoredPage& stored_page, ChangeLogPage& page) const {
  const auto entry = end_sequences_.find({stored_page.blob.blob_id, stored_page.blob.checksum});
  if (entry == end_sequences_.end()) return true;
  const std::optional<uint64_t> end_sequence = entry->second;
  if (!end_sequence || *end_sequence < page.first_sequence) return false;
  page.batches.resize(*end_sequence - page.first_sequence);
  return true;
}

}  // namespace ridge
