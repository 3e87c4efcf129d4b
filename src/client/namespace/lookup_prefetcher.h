#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <deque>
#include <functional>
#include <list>

#include "client/namespace/namespace_client.h"

namespace ridge {

// Leases the files that a program will look up next in one batch, so that they need no round trip each. It
// recognizes two patterns:
// - lookups that follow a listing, as it was returned or sorted by name or inode, as those of tar, rsync and
// du;
// - lookups, in any order, of a large part of a directory's files.
class LookupPrefetcher {
 public:
  // Loads a file's contents into the client's cache. The reply has a layout.
  using ContentLoader = std::function<Task<>(Credentials, InodeReply)>;

  struct Caller {
    Credentials credentials;
    bool is_reading_files = false;  // The contents of small files are then prefetched too.
  };

  LookupPrefetcher(NamespaceClient& names, ContentLoader load_contents)
      : names_(names), load_contents_(std::move(load_contents)) {}

  // `entry` was returned to the kernel.
  void add_entry(InodeId directory_id, const DirectoryEntry& entry);
  // Call it when a listing starts again.
  void forget_directory(InodeId directory_id);
  // Returns the result of NamespaceClient::lookup_entry(). The arguments must outlive the task.
  Task<Result<InodeReply>> lookup_entry(const Caller& caller, const Link& link);
  // False if a file of the directory has just got no lease.
  bool expects_lease(InodeId directory_id) const;
  // Only the prefetch of lookup_entry(), for a lookup that needs no request.
  Task<> prefetch_next_entries(const Caller& caller, const Link& link);

 private:
  // Programs such as find look up only the subdirectories, so those are tracked apart from the other entries.
  static constexpr size_t kKindCount = 2;

  struct ListedName {
    std::string name;
    InodeId inode_id{};
  };
  struct NameQueue {
    std::deque<ListedName> names;  // Those after the last one that was looked up.
    size_t prefetched_count = 0;   // Of the first of `names`.
  };
  struct Listing {
    InodeId directory_id{};
    std::array<NameQueue, kKindCount> queues;
    DirectoryCursor end_cursor = 0;
    uint64_t miss_count = 0;
  };
  // The recent lookups of a directory's files that needed a round trip.
  struct Misses {
    TimePoint start_time = TimePoint::min();
    uint32_t count = 0;
  };

  // Returns null if there is none.
  Listing* find_listing(InodeId directory_id);
  // Returns the names to lease before the lookup of `link`.
  std::vector<std::string> follow_listing(const Link& link);
  void reorder_listing(const Link& missed_link);
  void record_miss(const Caller& caller, InodeId directory_id);
  Task<> prefetch_directory(Caller caller, InodeId directory_id, uint32_t max_entry_count);
  Task<> prefetch_entries(const Caller& caller, InodeId directory_id, std::vector<std::string> names);

  NamespaceClient& names_;
  const ContentLoader load_contents_;
  std::list<Listing> listings_;  // The most recently used is first.
  // The lookups that have followed a listing since a prefetched name was last left unused. It spans listings,
  // so that each directory of a tree needs one batch.
  std::array<size_t, kKindCount> hit_counts_{};
  absl::flat_hash_map<InodeId, Misses> misses_;
  std::pair<InodeId, TimePoint> last_refusal_;  // The directory of the last file without a lease.
  TaskGroup tasks_;
};

}  // namespace ridge
