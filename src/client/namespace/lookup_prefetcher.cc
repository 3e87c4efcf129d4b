#include "client/namespace/lookup_prefetcher.h"

#include <algorithm>
#include <bit>
#include <ranges>

namespace ridge {
namespace {

constexpr size_t kMaxListingCount = 16;
constexpr size_t kMaxNameCount = 50'000;
// A lookup of a later name than these does not follow the listing.
constexpr size_t kMaxSkippedNameCount = 8;
constexpr size_t kMaxBatchSize = 256;
// A directory is prefetched once this many lookups in kMissWindow have missed, and at least one for each
// kEntriesPerMiss of its entries. A lookup costs several times less in a batch.
constexpr uint32_t kMinMissCount = 16;
constexpr uint32_t kMaxMissCount = 256;
constexpr uint32_t kEntriesPerMiss = 8;
constexpr Duration kMissWindow = 5s;
constexpr size_t kMaxDirectoryCount = 1024;
// For a larger file, a wrong guess costs more than a round trip.
constexpr uint64_t kMaxLoadedFileSize = 256 * kKiB;
constexpr uint64_t kMaxLoadedBatchBytes = 32 * kMiB;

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
  queue.names.push_back({entry.name, entry.inode_id});
  listing->end_cursor = entry.next_cursor;
}

void LookupPrefetcher::forget_directory(InodeId directory_id) {
  if (find_listing(directory_id) != nullptr) listings_.pop_front();
}

Task<> LookupPrefetcher::prefetch_next_entries(const Caller& caller, const Link& link) {
  if (std::vector<std::string> names = follow_listing(link); !names.empty())
    co_await prefetch_entries(caller, link.directory_id, std::move(names));
}

Task<Result<InodeReply>> LookupPrefetcher::lookup_entry(const Caller& caller, const Link& link) {
  co_await prefetch_next_entries(caller, link);
  const ShardId shard_id = names_.get_name_shard(link.directory_id, link.name);
  const bool is_miss =
      !names_.get_leases().find_entry(caller.credentials, shard_id, link.directory_id, link.name);
  Result<InodeReply> reply = co_await names_.lookup_entry(caller.credentials, link.directory_id, link.name);
  if (!is_miss) co_return reply;
  // A failed lookup precedes each create, and a directory that is being changed gets no lease.
  if (!reply || !reply->lease) {
    misses_.erase(link.directory_id);
    if (reply && reply->attributes.type == FileType::kRegular)
      last_refusal_ = {link.directory_id, get_time()};
  } else if (reply->attributes.type == FileType::kRegular) {
    reorder_listing(link);
    record_miss(caller, link.directory_id);
  }
  co_return reply;
}

bool LookupPrefetcher::expects_lease(InodeId directory_id) const {
  constexpr Duration kRefusalTime = 500ms;
  return names_.get_leases().is_enabled() &&
         (last_refusal_.first != directory_id || get_time() >= last_refusal_.second + kRefusalTime);
}

std::vector<std::string> LookupPrefetcher::follow_listing(const Link& link) {
  Listing* listing = find_listing(link.directory_id);
  if (listing == nullptr) return {};
  for (size_t kind = 0; kind < kKindCount; ++kind) {
    NameQueue& queue = listing->queues[kind];
    const auto candidates = std::views::take(queue.names, kMaxSkippedNameCount);
    const auto match = std::ranges::find(candidates, link.name, &ListedName::name);
    if (match == candidates.end()) continue;
    const auto passed_count = static_cast<size_t>(match - candidates.begin()) + 1;
    queue.names.erase(queue.names.begin(), match + 1);
    const size_t earlier_hit_count = hit_counts_[kind]++;
    if (passed_count <= queue.prefetched_count) {
      queue.prefetched_count -= passed_count;
      break;
    }
    queue.prefetched_count = std::min({4 * earlier_hit_count, kMaxBatchSize, queue.names.size()});
    std::vector<std::string> names{link.name};
    for (size_t index = 0; index < queue.prefetched_count; ++index) names.push_back(queue.names[index].name);
    return names;
  }
  return {};
}

// Tries the two sorted orders in turn, at doubling intervals.
void LookupPrefetcher::reorder_listing(const Link& missed_link) {
  Listing* listing = find_listing(missed_link.directory_id);
  if (listing == nullptr || !std::has_single_bit(++listing->miss_count)) return;
  NameQueue& queue = listing->queues.front();
  if (std::countr_zero(listing->miss_count) % 2 == 0) {
    std::ranges::sort(queue.names, {}, &ListedName::name);
  } else {
    std::ranges::sort(queue.names, {}, &ListedName::inode_id);
  }
  std::ranges::rotate(queue.names, std::ranges::find(queue.names, missed_link.name, &ListedName::name));
  queue.prefetched_count = hit_counts_.front() = 0;
}

void LookupPrefetcher::record_miss(const Caller& caller, InodeId directory_id) {
  if (misses_.size() == kMaxDirectoryCount) misses_.clear();
  Misses& misses = misses_[directory_id];
  if (get_time() >= misses.start_time + kMissWindow) misses = {get_time()};
  const uint32_t count = ++misses.count;
  if (count >= kMinMissCount && count <= kMaxMissCount && std::has_single_bit(count))
    tasks_.spawn(prefetch_directory(caller, directory_id, count * kEntriesPerMiss));
}

Task<> LookupPrefetcher::prefetch_directory(Caller caller, InodeId directory_id, uint32_t max_entry_count) {
  Result<DirectoryPage> page =
      co_await names_.read_directory(caller.credentials, directory_id, 0, false, max_entry_count);
  if (!page || page->next_cursor < kEndCursor) co_return;
  // Files are most often used in the order of their creation.
  std::ranges::sort(page->entries, {}, &DirectoryEntry::inode_id);
  std::vector<std::string> names;
  for (DirectoryEntry& entry : page->entries) {
    if (entry.type == FileType::kRegular &&
        names_.get_leases().find_inode(caller.credentials, entry.inode_id) == nullptr) {
      names.push_back(std::move(entry.name));
    }
  }
  co_await prefetch_entries(caller, directory_id, std::move(names));
}

Task<> LookupPrefetcher::prefetch_entries(const Caller& caller, InodeId directory_id,
                                          std::vector<std::string> names) {
  std::vector<Task<Result<InodeReply>>> lookups;
  lookups.reserve(names.size());
  for (std::string& name : names) {
    lookups.push_back(
        names_.lookup(caller.credentials, directory_id, std::move(name), {.should_lease_directory = true}));
  }
  uint64_t loaded_bytes = 0;
  for (Result<InodeReply>& reply : co_await when_all(std::move(lookups))) {
    // The caller's own lookup reports any failure.
    if (!caller.is_reading_files || !reply || !reply->layout || reply->attributes.size > kMaxLoadedFileSize)
      continue;
    loaded_bytes += reply->attributes.size;
    if (loaded_bytes > kMaxLoadedBatchBytes) break;
    tasks_.spawn(load_contents_(caller.credentials, std::move(*reply)));
  }
}

}  // namespace ridge
