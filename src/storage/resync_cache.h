#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <optional>

#include "base/bytes.h"
#include "base/ids.h"
#include "runtime/task_group.h"

namespace ridge::storage {

// The contents of new blobs that resync is about to read. Resync goes oldest first, so a full cache keeps its
// blobs and admits no new ones.
class ResyncCache {
 public:
  static constexpr uint64_t kEntryOverhead = 128;
  static constexpr Duration kLifetime = 30s;

  explicit ResyncCache(uint64_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  // The blob is not in the cache.
  void add_blob(BlobId blob_id, const ByteChain& data);
  // Ignores an unknown blob.
  void remove_blob(BlobId blob_id);
  std::optional<Bytes> find_data(BlobId blob_id) const;

 private:
  struct Entry {
    BlobId blob_id{};
    Bytes data;
    TimePoint write_time;
  };

  Task<> expire_entries();

  uint64_t capacity_bytes_;
  uint64_t used_bytes_ = 0;
  // Sequence numbers follow the order of writing.
  uint64_t last_sequence_ = 0;
  absl::btree_map<BlobId, uint64_t> sequences_;
  absl::btree_map<uint64_t, Entry> entries_;
  TaskGroup expiry_task_;
};

}  // namespace ridge::storage
