#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <deque>
#include <list>
#include <memory>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/result.h"
#include "layout/ranges.h"
#include "runtime/task_group.h"

namespace ridge {

enum class ReadPurpose : uint8_t {
  kDemand,
  kScan,  // A sequential demand read of a file that is larger than the cache.
  kPrefetch,
};

// Verified ranges of blobs, which all readers of one client share. Blobs are immutable, so nothing is ever
// invalidated: a reader finds only the blobs that its layout names.
class BlobCache {
  struct Entry;

 public:
  struct Options {
    uint64_t capacity_bytes = 0;
    // If false, it keeps only prefetched ranges, until a demand read takes their last byte.
    bool keeps_read_ranges = false;
    // How much of what scans have passed it keeps, for the readers that follow them.
    uint64_t scanned_bytes = 0;
  };
  struct Key {
    BlobId blob_id{};
    // Metadata that an operator has rolled back can give an id to a second blob.
    uint32_t checksum = 0;
    // A rebuild from parity must not wait for a read from the blob's own target.
    bool is_rebuilt = false;

    auto operator<=>(const Key&) const = default;
  };
  // Its task must own its arguments, because it runs for as long as any reader waits for it.
  using Fetcher = absl::FunctionRef<Task<Result<Bytes>>(ByteRange)>;
  // Keeps ranges available to read_range(), whatever the capacity. It must not outlive the cache.
  using Pins = std::vector<std::shared_ptr<Entry>>;

  explicit BlobCache(Options options) : options_(options) {}
  BlobCache(const BlobCache&) = delete;

  // Returns `range` of the blob if all of it is in memory.
  std::optional<ByteChain> find_range(Key key, ByteRange range, ReadPurpose purpose);
  // Returns `range` of the blob. It fetches only the parts that are neither in memory nor being fetched.
  // Adds the range to `pins`, unless that is null.
  Task<Result<ByteChain>> read_range(Key key, ByteRange range, ReadPurpose purpose, Fetcher fetch_range,
                                     Pins* pins = nullptr);
  // Returns how many bytes of `range` read_range() would fetch.
  uint64_t count_absent_bytes(Key key, ByteRange range) const;

  uint64_t get_used_bytes() const { return used_bytes_; }

 private:
  // It is in `index_` for as long as it exists. The readers that wait for it own it, and then `lru_list_`
  // does.
  struct Entry : std::enable_shared_from_this<Entry> {
    Entry(BlobCache& owner, Key entry_key, ByteRange entry_range);
    Entry(const Entry&) = delete;
    ~Entry();

    Bytes get_overlap(ByteRange other) const;

    BlobCache& cache;
    const Key key;
    const ByteRange range;
    std::optional<Result<Bytes>> bytes;
    std::optional<std::list<std::shared_ptr<Entry>>::iterator> lru_position;
    TimePoint use_time;
    bool is_scanned = false;
    Event fetched;
    TaskGroup fetch_task;
  };

  // Returns the first entry that overlaps `range`, or null.
  Entry* find_entry(Key key, ByteRange range) const;
  Task<> fill_entry(Entry& entry, Task<Result<Bytes>> fetch);
  void record_use(Entry& entry, ByteRange range, ReadPurpose purpose);
  void record_scan(Entry& entry);
  void evict_entry(Entry& entry);
  Task<> evict_idle_entries();

  const Options options_;
  absl::btree_map<std::pair<Key, uint64_t>, Entry*> index_;  // By the end of the range. None overlap.
  std::list<std::shared_ptr<Entry>> lru_list_;               // Least recently used first.
  uint64_t used_bytes_ = 0;
  std::deque<std::pair<std::weak_ptr<Entry>, uint64_t>> scanned_entries_;  // With their cost, oldest first.
  uint64_t scanned_bytes_ = 0;
  TaskGroup idle_timer_;
};

}  // namespace ridge
