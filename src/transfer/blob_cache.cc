#include "transfer/blob_cache.h"

#include "base/simulation_hooks.h"

namespace ridge {
namespace {

constexpr uint64_t kEntryOverheadBytes = 512;
// The memory of a compute node returns to its job soon after the job has read its input.
constexpr Duration kIdleTimeout = 2min;
constexpr Duration kPrefetchIdleTimeout = 2s;

}  // namespace

BlobCache::Entry::Entry(BlobCache& owner, Key entry_key, ByteRange entry_range)
    : cache(owner), key(entry_key), range(entry_range) {
  cache.index_.emplace(std::pair(key, range.end), this);
}

BlobCache::Entry::~Entry() {
  if (!bytes || bytes->has_value()) cache.index_.erase({key, range.end});
}

Bytes BlobCache::Entry::get_overlap(ByteRange other) const {
  const ByteRange overlap = intersect_range(range, other);
  return (*bytes)->slice(overlap.begin - range.begin, overlap.size());
}

BlobCache::Entry* BlobCache::find_entry(Key key, ByteRange range) const {
  const auto position = index_.upper_bound({key, range.begin});
  if (position == index_.end()) return nullptr;
  Entry* entry = position->second;
  const bool is_same_blob =
      entry->key == key || (RIDGE_IS_BUG_PLANTED("cache-ignores-blob-id") && entry->range.end > range.begin);
  return is_same_blob && entry->range.begin < range.end ? entry : nullptr;
}

std::optional<ByteChain> BlobCache::find_range(Key key, ByteRange range, ReadPurpose purpose) {
  absl::InlinedVector<std::shared_ptr<Entry>, 4> entries;
  for (uint64_t offset = range.begin; offset < range.end; offset = entries.back()->range.end) {
    Entry* entry = find_entry(key, {offset, offset + 1});
    if (entry == nullptr || !entry->lru_position) return std::nullopt;
    entries.push_back(entry->shared_from_this());
  }
  RIDGE_RECORD_BRANCH("read from the cache");
  ByteChain data;
  for (const std::shared_ptr<Entry>& entry : entries) {
    data.append(entry->get_overlap(range));
    record_use(*entry, range, purpose);
  }
  return data;
}

Task<Result<ByteChain>> BlobCache::read_range(Key key, ByteRange range, ReadPurpose purpose,
                                              Fetcher fetch_range, Pins* pins) {
  absl::InlinedVector<std::shared_ptr<Entry>, 2> entries;
  for (uint64_t offset = range.begin; offset < range.end; offset = entries.back()->range.end) {
    Entry* next_entry = find_entry(key, {offset, range.end});
    if (next_entry != nullptr && next_entry->range.begin <= offset) {
      entries.push_back(next_entry->shared_from_this());
      continue;
    }
    const ByteRange gap{offset, next_entry != nullptr ? next_entry->range.begin : range.end};
    Entry& entry = *entries.emplace_back(std::make_shared<Entry>(*this, key, gap));
    entry.fetch_task.spawn(fill_entry(entry, fetch_range(gap)));
  }
  ByteChain data;
  for (const std::shared_ptr<Entry>& entry : entries) {
    co_await entry->fetched.wait();
    RIDGE_CO_TRY(*entry->bytes);
    data.append(entry->get_overlap(range));
    record_use(*entry, range, purpose);
    if (pins != nullptr) pins->push_back(entry);
  }
  co_return data;
}

uint64_t BlobCache::count_absent_bytes(Key key, ByteRange range) const {
  uint64_t absent_bytes = range.size();
  while (range.begin < range.end) {
    const Entry* entry = find_entry(key, range);
    if (entry == nullptr) break;
    absent_bytes -= intersect_range(range, entry->range).size();
    range.begin = entry->range.end;
  }
  return absent_bytes;
}

Task<> BlobCache::fill_entry(Entry& entry, Task<Result<Bytes>> fetch) {
  Result<Bytes> bytes = co_await fetch;
  if (!bytes) index_.erase({entry.key, entry.range.end});
  entry.bytes = std::move(bytes);
  entry.fetched.set();
}

void BlobCache::record_use(Entry& entry, ByteRange range, ReadPurpose purpose) {
  if (!options_.keeps_read_ranges && purpose == ReadPurpose::kDemand &&
      (!entry.lru_position || range.end >= entry.range.end)) {
    if (entry.lru_position) evict_entry(entry);
    return;
  }
  entry.use_time = get_time();
  if (entry.lru_position) {
    lru_list_.splice(lru_list_.end(), lru_list_, *entry.lru_position);
  } else {
    entry.lru_position = lru_list_.insert(lru_list_.end(), entry.shared_from_this());
    used_bytes_ += entry.range.size() + kEntryOverheadBytes;
  }
  if (purpose == ReadPurpose::kScan && !std::exchange(entry.is_scanned, true)) record_scan(entry);
  while (used_bytes_ > options_.capacity_bytes) evict_entry(*lru_list_.front());
  if (idle_timer_.size() == 0) idle_timer_.spawn(evict_idle_entries());
}

void BlobCache::record_scan(Entry& entry) {
  while (scanned_bytes_ > options_.scanned_bytes) {
    const std::shared_ptr<Entry> oldest = scanned_entries_.front().first.lock();
    if (oldest && oldest->lru_position) evict_entry(*oldest);
    scanned_bytes_ -= scanned_entries_.front().second;
    scanned_entries_.pop_front();
  }
  scanned_bytes_ +=
      scanned_entries_.emplace_back(entry.weak_from_this(), entry.range.size() + kEntryOverheadBytes).second;
}

void BlobCache::evict_entry(Entry& entry) {
  used_bytes_ -= entry.range.size() + kEntryOverheadBytes;
  lru_list_.erase(*std::exchange(entry.lru_position, std::nullopt));
}

Task<> BlobCache::evict_idle_entries() {
  const Duration timeout = options_.keeps_read_ranges ? kIdleTimeout : kPrefetchIdleTimeout;
  while (!lru_list_.empty()) {
    co_await sleep_for(timeout / 4);
    while (!lru_list_.empty() && lru_list_.front()->use_time + timeout <= get_time())
      evict_entry(*lru_list_.front());
  }
}

}  // namespace ridge
