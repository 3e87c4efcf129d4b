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
#include "vfs/thread_lookups.h"

namespace ridge {

// rename(2) fails without a request if, in the kernel's tree, its source is an ancestor of its target or the
// reverse. That tree is outdated once another client has moved a working directory or an open one. So the
// lookup of such a target gets ESTALE, and the mount corrects the tree before the kernel's retry takes its
// locks (journal/bugs/rename-into-moved-directory.md).
class RenameCycleDetector {
 public:
  using LeasedNames = RenameRaceDetector::LeasedNames;
  // A lookup, which may be that of a rename's source or target.
  struct Lookup {
    pid_t thread_id = 0;
    NodeLink link;
    std::optional<NodeLink> source;  // Of the thread's previous request, if that was a lookup.
    bool may_lease_source = false;
    LeasedNames leased_names;
    // In a retry, the directory of the rename's other name. Zero for any other lookup.
    NodeId other_parent_id = 0;
    bool is_retry = false;  // The kernel may not repeat the call again.
  };

  RenameCycleDetector(NamespaceClient& names, DirectoryNodes& nodes, const ThreadLookups& thread_lookups,
                      KernelCache& kernel_cache, CallerInspector& inspector, KernelLeases& kernel_leases,
                      DirectoryRefresher& directory_refresher)
      : names_(names),
        nodes_(nodes),
        thread_lookups_(thread_lookups),
        kernel_cache_(kernel_cache),
        inspector_(inspector),
        kernel_leases_(kernel_leases),
        directory_refresher_(directory_refresher) {}

  // Call the first two for each lookup, and the third before a node is chosen for the directory that it has
  // found. They ask a shard only if the kernel may find a cycle.
  Lookup begin_lookup(pid_t thread_id, const NodeLink& link, LeasedNames leased_names, bool is_retry);
  Task<Status> check_source(const Lookup& lookup);
  Task<Status> check_directory(const Lookup& lookup, InodeId directory_id);
  // False if the thread's call may omit those and prepare_getattr() for the directories of its path.
  bool is_counting_requests(pid_t thread_id) const {
    const Retry* retry = retries_.find(thread_id);
    return retry != nullptr && retry->remaining_request_count > 0;
  }
  // Gives the thread's next lookup the source of `lookup` too. Call it before a reply that may invalidate the
  // kernel's entry of `lookup.link`, because the kernel then repeats the lookup.
  void keep_source(const Lookup& lookup);
  // Call it if the lookup of `link` ends in ESTALE for another reason than a cycle. The kernel repeats the
  // walk or the call without leased names, and would return a second ESTALE to the caller.
  void begin_retry(pid_t thread_id, const NodeLink& link);
  // Returns the ESTALE for the lookup of `link`, whose directory has `parent_path`. At the start of the
  // kernel's retry a helper thread looks that name up, which moves its node.
  Error schedule_move(pid_t thread_id, const NodeLink& link, const std::string& parent_path);
  // True once if the thread's retry follows a lookup that was refused because `node_id` is removed. A lookup
  // cannot end a rename with ENOENT before the kernel finds the cycle, but this permission check can.
  bool take_removed_parent(pid_t thread_id, NodeId node_id);
  // Call it for each FUSE_RENAME.
  void record_rename(pid_t thread_id);
  // Call it for each getattr, before anything is read from DirectoryNodes.
  Task<> prepare_getattr(pid_t thread_id, NodeId node_id);

 private:
  // What the kernel may have found without a lookup, as the source of the rename.
  enum class LeasedSource : uint8_t { kNone, kAncestor, kEntryOfNode };
  enum class NestingState : uint8_t { kCurrent, kOutdated, kNodeRemoved };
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
    bool is_parent_removed = false;  // That of `refused_link`.
  };
  // The kernel's repetition of a refused call or path walk, which looks up each name. A pause of the mount or
  // of a shard can make it last for any time, so its requests show its end.
  struct Retry {
    NodeLink refused_link;
    uint32_t remaining_request_count = 0;  // Zero once it has ended.
    bool has_reached_link = false;
    bool is_parent_removed = false;
    NodeId checked_node_id = 0;   // Of the thread's last request, if that was a getattr.
    TimePoint unleased_end_time;  // Until then the kernel uses no leased name in later calls either.
  };

  // Returns null unless the thread's request belongs to a retry.
  Retry* count_retry_request(pid_t thread_id);
  // Returns ESTALE if one of `nestings` is outdated.
  Task<Status> check_nestings(const Lookup& lookup, std::vector<Nesting> nestings);
  // Returns true if leases show that no directory between the two nodes has moved.
  bool is_leased(const Nesting& nesting);
  // Returns kOutdated if the shards show that the cycle may not exist, and kCurrent if one does not answer.
  Task<NestingState> fetch_nesting_state(Nesting nesting);

  NamespaceClient& names_;
  DirectoryNodes& nodes_;
  const ThreadLookups& thread_lookups_;
  KernelCache& kernel_cache_;
  CallerInspector& inspector_;
  KernelLeases& kernel_leases_;
  DirectoryRefresher& directory_refresher_;
  BoundedCache<pid_t, NodeLink> last_links_;  // Of each thread's last lookup since its last getattr.
  BoundedCache<pid_t, Correction> pending_corrections_;
  BoundedCache<pid_t, Retry> retries_;
};

}  // namespace ridge
