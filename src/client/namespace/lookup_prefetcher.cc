#include "client/namespace/lookup_prefetcher.h"

#include <algorithm>
#include <ranges>

namespace ridge {
namespace {

constexpr size_t kMaxListingCount = 16;
constexpr size_t kMaxNameCount = 10'000;
// A lookup of a later name than these does not follow the listing.
constexpr size_t kMaxSkippedNameCount = 8;
constexpr size_t kMaxBatchSize = 256;

}  // namespace

LookupPrefetcher::Listing* LookupPrefetcher::find_listing(InodeId directory_id) {
  const auto listing = std::ranges::find(listings_, directory_id, &Listing::directory_id);
  if (listing == listings_.end()) return nullptr;
  listings_.splice(listings_.begin(), listings_, listing);
  return &*listing;
}

void LookupPrefetcher::add_entry(InodeId directory_id, const DirectoryEntry& entry) {
  if (!names_.get_leases().is_enabled()) return;
  Listing* listing = find_listing(directory_id);
  if (listing == nullptr) {
    if (listings_.size() == kMaxListingCount) {
      for (size_t kind = 0; kind < kKindCount; ++kind) {
        if (listings_.back().queues[kind].prefetched_count > 0) hit_counts_[kind] = 0;
      }
      listings_.pop_back();
    }
    listing = &listings_.emplace_front(directory_id);
  }
  // The kernel asks again for the entries that did not fit in the program's buffer.
  if (entry.next_cursor <= listing->end_cursor) return;
  NameQueue& queue = listing->queues[entry.type == FileType::kDirectory];
  // The program is not looking up names as it lists them.
  if (queue.names.size() == kMaxNameCount) queue = {};
  queue.names.push_back(entry.name);
  listing->end_cursor = entry.next_cursor;
}

void LookupPrefetcher::forget_directory(InodeId directory_id) {
  if (find_listing(directory_id) != nullptr) listings_.pop_front();
}

Task<> LookupPrefetcher::prefetch_entries(const Credentials& credentials, const Link& link) {
  Listing* listing = find_listing(link.directory_id);
  if (listing == nullptr) co_return;
  std::vector<Task<Result<InodeReply>>> lookups;
  const auto add_lookup = [&](const std::string& name) {
    lookups.push_back(names_.lookup(credentials, link.directory_id, name, {.should_lease_directory = true}));
  };
  for (size_t kind = 0; kind < kKindCount; ++kind) {
    NameQueue& queue = listing->queues[kind];
    const auto candidates = std::views::take(queue.names, kMaxSkippedNameCount);
    const auto match = std::ranges::find(candidates, link.name);
    if (match == candidates.end()) continue;
    const auto passed_count = static_cast<size_t>(match - candidates.begin()) + 1;
    queue.names.erase(queue.names.begin(), match + 1);
    const size_t earlier_hit_count = hit_counts_[kind]++;
    if (passed_count <= queue.prefetched_count) {
      queue.prefetched_count -= passed_count;
      co_return;
    }
    queue.prefetched_count = std::min({4 * earlier_hit_count, kMaxBatchSize, queue.names.size()});
    for (size_t index = 0; index < queue.prefetched_count; ++index) add_lookup(queue.names[index]);
    add_lookup(link.name);
  }
  // The caller's own lookup reports any failure.
  co_await when_all(std::move(lookups));
}

}  // namespace ridge
