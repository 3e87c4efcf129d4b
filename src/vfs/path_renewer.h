#pragma once

#include "client/namespace/namespace_client.h"
#include "vfs/bounded_cache.h"
#include "vfs/caller_inspector.h"

namespace ridge {

// Renews the leases of all known directories of a call's path at once. After an idle time, the kernel's walk
// would wait for each in turn. No answer depends on it.
class PathRenewer {
 public:
  PathRenewer(NamespaceClient& names, CallerInspector& inspector) : names_(names), inspector_(inspector) {}

  // Call it when the thread needs a directory that has no valid lease.
  Task<> renew_path(pid_t thread_id, Credentials credentials);

 private:
  Task<> send_requests(Credentials credentials, PathCall::Path path);

  NamespaceClient& names_;
  CallerInspector& inspector_;
  BoundedCache<pid_t, TimePoint> renewal_times_;
};

}  // namespace ridge
