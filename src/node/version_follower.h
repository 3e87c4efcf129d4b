#pragma once

// A data directory has an empty file "format-N" for each version N above kMinFormatVersion that its cluster
// has reached. See docs/formats/versions.md.

#include <functional>

#include "cluster/connection.h"
#include "rpc/server.h"
#include "runtime/task_group.h"

namespace ridge {

// Fails with kProtocol if the directory has a version above `max_format_version`.
Task<Status> check_directory_version(std::string directory, uint32_t max_format_version);

// Makes a thread's server and data directories refuse the programs that lack the cluster's format version.
class VersionFollower {
 public:
  using DirectoryLister = std::function<std::vector<std::string>()>;

  // `server` and `connection` must outlive it.
  VersionFollower(RpcServer& server, ClusterConnection& connection, DirectoryLister list_directories);

  // Call it for a directory that `list_directories` starts to return.
  void raise_directory_version(std::string directory);
  // Serves ListPeersRequest.
  void add_handlers(RpcService& service);

 private:
  Task<> follow_map();

  RpcServer& server_;
  ClusterConnection& connection_;
  DirectoryLister list_directories_;
  TaskGroup tasks_;
};

}  // namespace ridge
