#pragma once

#include <boost/multi_index/member.hpp>
#include <boost/multi_index/ordered_index.hpp>
#include <boost/multi_index/sequenced_index.hpp>
#include <boost/multi_index_container.hpp>
#include <cstdint>
#include <optional>

#include "protocol/storage_messages.h"
#include "runtime/task_group.h"

namespace ridge::storage {

// The replies to repeated client reads, so that a popular blob does not saturate its disk. The first read of
// a range records only its key, so a scan copies no data. The least recently used entry is evicted first.
class ReadCache {
 public:
  static constexpr uint64_t kEntryOverhead = 256;
  // An unused entry is evicted after one to two of these.
  static constexpr Duration kIdleTimeout = 15s;

  explicit ReadCache(uint64_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  std::optional<ReadBlobReply> find_reply(const ReadBlobRequest& request);
  // `reply` is the verified result of `request`.
  void record_read(const ReadBlobRequest& request, const ReadBlobReply& reply);
  void remove_blob(BlobId blob_id);
  uint64_t get_used_bytes() const { return used_bytes_; }

 private:
  struct Key {
    BlobId blob_id{};
    uint32_t offset = 0;
    uint32_t length = 0;
    uint32_t blob_checksum = 0;
    uint64_t unit_set_id = 0;

    auto operator<=>(const Key&) const = default;
  };
  struct Entry {
    Key key;
    mutable ReadBlobReply reply;  // Without data until the second read.
    mutable TimePoint use_time;
  };
  // The first index is in the order of use, oldest first.
  using EntryList = boost::multi_index_container<
      Entry, boost::multi_index::indexed_by<
                 boost::multi_index::sequenced<>,
                 boost::multi_index::ordered_unique<boost::multi_index::tag<Key>,
                                                    boost::multi_index::member<Entry, Key, &Entry::key>>>>;

  static Key make_key(const ReadBlobRequest& request);
  void mark_used(const Entry& entry);
  void evict_entry(const Entry& entry);
  Task<> expire_entries();

  uint64_t capacity_bytes_;
  uint64_t used_bytes_ = 0;
  EntryList entries_;
  TaskGroup expiry_task_;
};

}  // namespace ridge::storage
