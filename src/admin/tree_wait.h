#pragma once

#include <functional>

#include "admin/file_admin.h"
#include "client/namespace/namespace_client.h"

namespace ridge {

struct TreeWaitOptions {
  InodeId root_id{};
  Credentials credentials;  // They decide which names `report_file` gets.
  // The servers as the caller last saw them. If a later probe has other readable blobs, the caller must
  // repeat the wait with that map.
  std::shared_ptr<const ClusterMap> map;
  TimePoint deadline = TimePoint::max();
  // Called for each file that is not kProtected, with a path relative to the root. kPending is the last call.
  std::function<void(const std::string& path, const Result<WaitOutcome>& outcome)> report_file;
};

// FileAdmin::wait_for_resync() for each file that is below a directory throughout the call. Its cost follows
// the number of unprotected files in the cluster, or the size of a small tree if that is less.
Task<Status> wait_for_tree(NamespaceClient& names, ClusterConnection& connection, FileAdmin& admin,
                           TreeWaitOptions options);

}  // namespace ridge
