#pragma once

#include <array>
#include <deque>
#include <list>

#include "client/namespace/namespace_client.h"

namespace ridge {

// Programs such as `ls -l`, du and tar look up each entry of a listing in turn. Once lookups follow a
// listing, this leases the next entries in one batch, so that their lookups need no round trip each.
class LookupPrefetcher {
 public:
  explicit LookupPrefetcher(NamespaceClient& names) : names_(names) {}

  // `entry` was returned to the kernel.
  void add_entry(InodeId directory_id, const DirectoryEntry& entry);
  // Call it when a listing starts again.
  void forget_directory(InodeId directory_id);
  // Call it before looking up `link`. The arguments must outlive the task.
  Task<> prefetch_entries(const Credentials& credentials, const Link& link);

 private:
  // Programs such as find look up only the subdirectories, so those are tracked apart from the other entries.
  static constexpr size_t kKindCount = 2;

  struct NameQueue {
    std::deque<std::string> names;  // Those after the last one that was looked up.
    size_t prefetched_count = 0;    // Of the first of `names`.
  };
  struct Listing {
    InodeId directory_id{};
    std::array<NameQueue, kKindCount> queues;
    DirectoryCursor end_cursor = 0;
  };

  // Returns null if there is none.
  Listing* find_listing(InodeId directory_id);

  NamespaceClient& names_;
  std::list<Listing> listings_;  // The most recently used is first.
  // The lookups that have followed a listing since a prefetched name was last left unused. It spans listings,
  // so that each directory of a tree needs one batch.
  std::array<size_t, kKindCount> hit_counts_{};
};

}  // namespace ridge
