#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>
#include <sys/types.h>

#include <optional>

#include "client/namespace/namespace_client.h"
#include "vfs/caller_inspector.h"
#include "vfs/kernel_leases.h"

namespace ridge {

// rename(2) looks up the old name and then the new one. If both give one node, the kernel reports success and
// sends no request, although another client may have made that rename in between. With `default_permissions`,
// no other call makes two lookups without a getattr in between.
//
// With leases the kernel can omit that getattr, and the lookup of the old name. A lookup that may be the
// second of such a rename then gets ESTALE, and the kernel repeats the call with all of its requests.
class RenameRaceDetector {
 public:
  struct LeasedName {
    Link link;
    uint64_t number = 0;  // That of KernelNames.
  };
  struct NameTable {
    absl::flat_hash_map<InodeId, absl::InlinedVector<LeasedName, 1>> names;
    absl::btree_map<NodeId, uint64_t> parent_numbers;  // The number of each directory's last name.
  };
  // Includes each name that the kernel may have used right before a request, however long that then waits.
  struct LeasedNames {
    std::vector<Link> list_links(InodeId inode_id) const;
    // Returns the directories that have such a name.
    absl::btree_set<NodeId> list_parents(absl::FunctionRef<bool(NodeId)> filter) const;

    std::array<std::shared_ptr<NameTable>, 2> tables;
    uint64_t min_number = 0;
  };

  RenameRaceDetector(NamespaceClient& names, CallerInspector& inspector, KernelLeases& kernel_leases)
      : names_(names), inspector_(inspector), kernel_leases_(kernel_leases) {}

  void record_leased_name(InodeId inode_id, NodeId parent_id, const Link& link);
  // Call it when a lookup arrives, before any wait.
  LeasedNames get_leased_names(pid_t thread_id) const;
  // Call it for each getattr, and the second before the reply to one of a directory.
  void record_getattr(pid_t thread_id) { lookups_.erase(thread_id); }
  Task<> prepare_permission_check(pid_t thread_id);
  // Call it with the result of each lookup. Returns kNotFound if `link` is the target of such a rename. After
  // that reply the kernel sends the rename, and the shard decides it.
  Task<Status> check_lookup(pid_t thread_id, const Link& link, const Result<InodeReply>& reply,
                            LeasedNames leased_names);

 private:
  struct Lookup {
    Link link;
    std::optional<InodeId> inode_id;  // Absent if the lookup failed.
    TimePoint time;
    bool is_refused = false;
  };
  // The last two different names since the thread's last getattr.
  struct ThreadLookups {
    Lookup previous;
    Lookup last;
    uint64_t min_name_number = 0;  // Since that getattr the thread has used no leased name below it.
  };

  Task<bool> is_other_name(Link link, const Attributes& attributes);
  Error refuse_lookup(pid_t thread_id);
  ThreadLookups& get_lookups(pid_t thread_id);

  NamespaceClient& names_;
  CallerInspector& inspector_;
  KernelLeases& kernel_leases_;
  absl::flat_hash_map<pid_t, ThreadLookups> lookups_;
  std::array<std::shared_ptr<NameTable>, 2> tables_;  // The newer one is first.
  uint64_t rotation_number_ = 0;                      // The last number in the older one.
  size_t max_thread_count_ = 0;
};

}  // namespace ridge
