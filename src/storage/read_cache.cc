#include "storage/read_cache.h"

namespace ridge::storage {

ReadCache::Key ReadCache::make_key(const ReadBlobRequest& request) {
  return {request.blob_id, request.offset, request.length, request.expected_checksum,
          request.expected_unit_set_id};
}

std::optional<ReadBlobReply> ReadCache::find_reply(const ReadBlobRequest& request) {
  const auto entry = entries_.get<Key>().find(make_key(request));
  if (entry == entries_.get<Key>().end() || entry->reply.data.empty()) return std::nullopt;
  mark_used(*entry);
  return entry->reply;
}

void ReadCache::record_read(const ReadBlobRequest& request, const ReadBlobReply& reply) {
  if (reply.data.size() > capacity_bytes_ / 4) return;
  const auto [entry, is_first_read] = entries_.push_back({make_key(request)});
  mark_used(*entry);
  if (is_first_read) {
    used_bytes_ += kEntryOverhead;
  } else if (entry->reply.data.empty()) {
    // A slice would keep a pooled read buffer allocated.
    entry->reply.data = Bytes::copy_from(reply.data.flatten().view());
    entry->reply.checksum = reply.checksum;
    used_bytes_ += reply.data.size();
  }
  while (used_bytes_ > capacity_bytes_) evict_entry(entries_.front());
  if (expiry_task_.size() == 0) expiry_task_.spawn(expire_entries());
}

void ReadCache::remove_blob(BlobId blob_id) {
  auto entry = entries_.get<Key>().lower_bound(Key{blob_id});
  while (entry != entries_.get<Key>().end() && entry->key.blob_id == blob_id) evict_entry(*entry++);
}

void ReadCache::mark_used(const Entry& entry) {
  entry.use_time = get_time();
  entries_.relocate(entries_.end(), entries_.iterator_to(entry));
}

void ReadCache::evict_entry(const Entry& entry) {
  used_bytes_ -= kEntryOverhead + entry.reply.data.size();
  entries_.erase(entries_.iterator_to(entry));
}

Task<> ReadCache::expire_entries() {
  while (!entries_.empty()) {
    co_await sleep_for(kIdleTimeout);
    while (!entries_.empty() && entries_.front().use_time + kIdleTimeout <= get_time())
      evict_entry(entries_.front());
  }
}

}  // namespace ridge::storage
