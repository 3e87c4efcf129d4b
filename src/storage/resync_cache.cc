#include "storage/resync_cache.h"

namespace ridge::storage {
namespace {

constexpr Duration kExpiryInterval = 5s;

}  // namespace

void ResyncCache::add_blob(BlobId blob_id, const ByteChain& data) {
  if (used_bytes_ + kEntryOverhead + data.size() > capacity_bytes_) return;
  used_bytes_ += kEntryOverhead + data.size();
  sequences_.emplace(blob_id, ++last_sequence_);
  // The transport gives each request its own buffer, so the slice keeps little else alive.
  entries_.try_emplace(entries_.end(), last_sequence_, Entry{blob_id, data.flatten(), get_time()});
  if (expiry_task_.size() == 0) expiry_task_.spawn(expire_entries());
}

void ResyncCache::remove_blob(BlobId blob_id) {
  if (const auto sequence = sequences_.extract(blob_id))
    used_bytes_ -= kEntryOverhead + entries_.extract(sequence.mapped()).mapped().data.size();
}

std::optional<Bytes> ResyncCache::find_data(BlobId blob_id) const {
  const auto sequence = sequences_.find(blob_id);
  if (sequence == sequences_.end()) return std::nullopt;
  return entries_.at(sequence->second).data;
}

Task<> ResyncCache::expire_entries() {
  while (!entries_.empty()) {
    co_await sleep_for(kExpiryInterval);
    while (!entries_.empty() && entries_.begin()->second.write_time + kLifetime <= get_time())
      remove_blob(entries_.begin()->second.blob_id);
  }
}

}  // namespace ridge::storage
