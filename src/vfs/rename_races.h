#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

#include <optional>

#include "client/namespace/namespace_client.h"
#include "vfs/caller_inspector.h"

namespace ridge {

// rename(2) looks up the old name and then the new one. If both give one node, the kernel reports success and
// sends no request, although another client may have made that rename in between. With `default_permissions`,
// no other call makes two lookups without a getattr in between.
class RenameRaceDetector {
 public:
  RenameRaceDetector(NamespaceClient& names, CallerInspector& inspector)
      : names_(names), inspector_(inspector) {}

  void record_getattr(pid_t thread_id) { lookups_.erase(thread_id); }
  // Call it with the result of each lookup. Returns kNotFound if `link` is the target of such a rename. After
  // that reply the kernel sends the rename, and the shard decides it.
  Task<Status> check_lookup(pid_t thread_id, const Link& link, const Result<InodeReply>& reply);

 private:
  struct Lookup {
    Link link;
    std::optional<InodeId> inode_id;  // Absent if the lookup failed.
  };
  // The last two different names since the thread's last getattr.
  struct ThreadLookups {
    Lookup previous;
    Lookup last;
  };

  void erase_ended_threads();

  NamespaceClient& names_;
  CallerInspector& inspector_;
  absl::flat_hash_map<pid_t, ThreadLookups> lookups_;
  size_t max_thread_count_ = 0;
};

}  // namespace ridge
