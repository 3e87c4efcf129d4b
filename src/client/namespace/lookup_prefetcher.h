#pragma once

#include <deque>
#include <list>

#include "client/namespace/namespace_client.h"

namespace ridge {

// Programs such as `ls -l`, du and tar look up each file of a listing in turn. Once lookups follow a listing,
// this leases the next files in one batch, so that their lookups need no round trip each.
class LookupPrefetcher {
 public:
  explicit LookupPrefetcher(NamespaceClient& names) : names_(names) {}

  // `entry` was returned to the kernel.
  void add_entry(InodeId directory_id, const DirectoryEntry& entry);
  // Call it when a listing starts again, and when a name is removed, which would recall the leases.
  void forget_directory(InodeId directory_id);
  // Call it before looking up `link`. The arguments must outlive the task.
  Task<> prefetch_files(const Credentials& credentials, const Link& link);

 private:
  struct Listing {
    InodeId directory_id{};
    std::deque<std::string> names;  // Those after the last one that was looked up.
    size_t prefetched_count = 0;    // Of the first of `names`.
    size_t lookup_count = 0;
    DirectoryCursor end_cursor = 0;
  };

  // Returns null if there is none.
  Listing* find_listing(InodeId directory_id);

  NamespaceClient& names_;
  std::list<Listing> listings_;  // The most recently used is first.
};

}  // namespace ridge
