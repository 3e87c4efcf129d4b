#pragma once

#include <optional>
#include <string>
#include <vector>

#include "client/namespace/namespace_client.h"
#include "vfs/bounded_cache.h"
#include "vfs/directory_nodes.h"
#include "vfs/directory_refresher.h"
#include "vfs/kernel_cache.h"
#include "vfs/rename_races.h"

namespace ridge {

// rename(2) fails without a request if, in the kernel's tree, its source is an ancestor of its target or the
// reverse. That tree is outdated once another client has moved a working directory or an open one. So the
// lookup of such a target gets ESTALE, and the mount corrects the tree before the kernel's retry takes its
// locks (journal/bugs/rename-into-moved-directory.md).
class RenameCycleDetector {
 public:
  using LeasedNames = RenameRaceDetector::LeasedNames;

  RenameCycleDetector(NamespaceClient& names, DirectoryNodes& nodes, KernelCache& kernel_cache,
                      CallerInspector& inspector, KernelLeases& kernel_leases,
                      DirectoryRefresher& directory_refresher)
      : names_(names),
        nodes_(nodes),
        kernel_cache_(kernel_cache),
        inspector_(inspector),
        kernel_leases_(kernel_leases),
        directory_refresher_(directory_refresher) {}

  // Call it for each lookup. It asks a shard only if the kernel may find a cycle.
  Task<Status> check_lookup(pid_t thread_id, NodeLink link, const LeasedNames& leased_names);
  // Call it for each getattr, before anything is read from DirectoryNodes.
  Task<> prepare_getattr(pid_t thread_id, NodeId node_id);

 private:
  // What the kernel may have found without a lookup, as the source of the rename.
  enum class LeasedSource : uint8_t { kNone, kAncestor, kEntryOfNode };
  // The kernel has `node_id` below `ancestor_id`.
  struct Nesting {
    NodeId node_id = 0;
    NodeId ancestor_id = 0;
    LeasedSource leased_source = LeasedSource::kNone;
    std::optional<std::string> path;  // The real one of the node, relative to the root.
  };
  struct Correction {
    NodeLink refused_link;
    std::vector<Nesting> nestings;
  };
  // The time after a correction. The kernel uses no leased name, so it looks up the source of each rename.
  struct Retry {
    NodeLink refused_link;
    TimePoint end_time;
    NodeId checked_node_id = 0;  // Of the thread's last request, if that was a getattr.
  };

  // Omits those that leases confirm.
  std::vector<Nesting> list_nestings(const NodeLink* source, const NodeLink& target,
                                     const LeasedNames& leased_names);
  // For a node that the kernel could not move. It finds no cycle if the lookup of `link` returns a new node.
  Task<> retire_outdated_ancestor(NodeLink link, NodeId node_id);
  // Returns true if leases show that no directory between the two nodes has moved.
  bool is_leased(const Nesting& nesting);
  // Returns true if the shards show that the cycle may not exist, and false also if one does not answer.
  Task<bool> is_outdated(Nesting nesting);

  NamespaceClient& names_;
  DirectoryNodes& nodes_;
  KernelCache& kernel_cache_;
  CallerInspector& inspector_;
  KernelLeases& kernel_leases_;
  DirectoryRefresher& directory_refresher_;
  BoundedCache<pid_t, NodeLink> last_links_;  // Of each thread's last lookup since its last getattr.
  BoundedCache<pid_t, Correction> pending_corrections_;
  BoundedCache<pid_t, Retry> retries_;
};

}  // namespace ridge
