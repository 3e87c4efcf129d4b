#pragma once

#include <absl/container/btree_set.h>

#include <memory>

#include "vfs/directory_refresher.h"
#include "vfs/page_cache.h"
#include "vfs/walk_tracker.h"

namespace ridge {

// fchmod(2), fchown(2) and futimens(3) check the kernel's cached owner without a request. This class keeps
// it current for directories, FIFOs and devices, as a content lease does for a regular file
// (journal/bugs/stale-kernel-permissions.md). The shard records no open of them, and recalls all of its
// holders instead.
class OwnerWatcher {
 public:
  // The owner is watched until it is destroyed.
  using Watch = std::shared_ptr<void>;

  OwnerWatcher(NamespaceClient& names, PageCache& page_cache, InodeRefresher& refresher,
               DirectoryNodes& nodes, DirectoryRefresher& directory_refresher, WalkTracker& walks);
  ~OwnerWatcher() { page_cache_.set_refresh_handler(nullptr); }

  // Call it before a lookup asks a shard.
  void record_lookup(pid_t thread_id) { recall_counts_.insert(thread_id, page_cache_.get_recall_count()); }
  // Returns PageCache::get_recall_count() from before the thread's last lookup.
  uint64_t get_lookup_recall_count(pid_t thread_id) const;
  // `attributes` were requested after `recall_count` was read.
  Task<Result<Watch>> watch_directory(NodeId node_id, Attributes attributes, uint64_t recall_count);
  // The kernel opens a FIFO or device without a request, but after a getattr. So call it before the reply
  // that names one. Returns null for another type, and in an outage.
  Task<Watch> watch_special_file(Attributes attributes);

 private:
  Task<Result<Watch>> add_watch(NodeId node_id, Attributes attributes, uint64_t recall_count);
  // Returns false if the inode is not watched.
  Task<bool> refresh_owner(InodeId inode_id);
  Task<> refresh_directory(InodeId inode_id, NodeId node_id);

  NamespaceClient& names_;
  PageCache& page_cache_;
  InodeRefresher& refresher_;
  DirectoryNodes& nodes_;
  DirectoryRefresher& directory_refresher_;
  WalkTracker& walks_;
  absl::btree_multiset<std::pair<InodeId, NodeId>> watched_nodes_;
  BoundedCache<pid_t, uint64_t> recall_counts_;
};

}  // namespace ridge
