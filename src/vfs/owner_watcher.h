#pragma once

#include <absl/container/btree_set.h>

#include <memory>

#include "client/namespace/owner_watches.h"
#include "vfs/directory_refresher.h"
#include "vfs/inode_refresher.h"
#include "vfs/walk_tracker.h"

namespace ridge {

// fchmod(2), fchown(2) and futimens(3) check the kernel's cached owner without a request. This class keeps
// it current for directories, FIFOs and devices, as a content lease does for a regular file
// (journal/635-owner-watches.md).
class OwnerWatcher {
 public:
  // The owner is watched until it is destroyed.
  using Watch = std::shared_ptr<void>;

  OwnerWatcher(Client& client, CallerInspector& inspector, InodeRefresher& refresher, DirectoryNodes& nodes,
               DirectoryRefresher& directory_refresher, WalkTracker& walks)
      : names_(client.get_namespace()),
        inspector_(inspector),
        refresher_(refresher),
        nodes_(nodes),
        directory_refresher_(directory_refresher),
        walks_(walks),
        watches_(client.get_shard_caller(), names_, std::bind_front(&OwnerWatcher::refresh_owner, this)) {}

  // Read it before a shard is asked for attributes.
  uint64_t get_change_count() const { return watches_.get_change_count(); }
  // Call it before a lookup asks a shard.
  void record_lookup(pid_t thread_id) { change_counts_.insert(thread_id, get_change_count()); }
  // Returns get_change_count() from before the thread's last lookup.
  uint64_t get_lookup_change_count(pid_t thread_id) const;
  // `attributes` were requested after `change_count` was read.
  Task<Watch> watch_directory(NodeId node_id, Attributes attributes, uint64_t change_count);
  // The kernel opens a FIFO or device without a request, but after a getattr. So call it before the reply
  // that names one. Returns null for another type.
  Task<Watch> watch_special_file(Attributes attributes);
  // A path that ends at the mount point gets no lookup, so the root is watched until the unmount. The mount
  // must be serving requests.
  Task<> watch_root();
  Task<> close_mailbox() { return watches_.close_mailbox(); }

  // A setattr of an inode that is no regular file. The counts are from before its request to the shard.
  struct Setattr {
    NodeId node_id = 0;
    pid_t thread_id = 0;
    uint64_t record_count = 0;  // Of DirectoryNodes.
    uint64_t change_count = 0;
  };
  // The kernel applies the reply to a setattr even if it has newer attributes. Returns the attributes for
  // that reply, which must follow without a suspension.
  Task<Attributes> prepare_setattr_reply(Setattr setattr, Attributes attributes);

 private:
  struct NodeOwner {
    NodeId node_id = 0;
    std::pair<uint32_t, uint32_t> owner;
  };

  std::vector<NodeId> list_watched_nodes(InodeId inode_id) const;
  Task<> refresh_other_nodes(NodeId node_id, Attributes attributes);
  Task<Watch> add_watch(NodeId node_id, InodeId inode_id);
  Task<> refresh_owner(InodeId inode_id);
  Task<> refresh_special_file(InodeId inode_id);
  Task<> refresh_directory(InodeId inode_id, NodeId node_id);

  NamespaceClient& names_;
  CallerInspector& inspector_;
  InodeRefresher& refresher_;
  DirectoryNodes& nodes_;
  DirectoryRefresher& directory_refresher_;
  WalkTracker& walks_;
  absl::btree_multiset<std::pair<InodeId, NodeId>> watched_nodes_;
  BoundedCache<pid_t, uint64_t> change_counts_;
  BoundedCache<InodeId, pid_t> setattr_thread_ids_;  // Of each special file's last setattr.
  BoundedCache<InodeId, NodeOwner> setattr_owners_;  // Of each directory's last setattr.
  OwnerWatches watches_;
  Watch root_watch_;
};

}  // namespace ridge
