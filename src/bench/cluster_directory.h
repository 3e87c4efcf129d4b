#pragma once

#include <sys/types.h>

#include <memory>
#include <string>

#include "base/result.h"
#include "runtime/real/unique_descriptor.h"

namespace ridge {

// A temporary directory for a local cluster. A child process kills the cluster and removes the directory once
// this object is destroyed or this process ends, so that an interrupted benchmark leaves nothing behind.
class ClusterDirectory {
 public:
  // Creates `parent_path` too, if it is missing. The process must have only one thread.
  static Result<std::unique_ptr<ClusterDirectory>> create(const std::string& parent_path);
  ClusterDirectory(std::string path, pid_t cleanup_pid, UniqueDescriptor pipe_end)
      : path_(std::move(path)), cleanup_pid_(cleanup_pid), pipe_end_(std::move(pipe_end)) {}
  ClusterDirectory(const ClusterDirectory&) = delete;
  // Waits for the removal.
  ~ClusterDirectory();

  const std::string& get_path() const { return path_; }

 private:
  std::string path_;
  pid_t cleanup_pid_;
  UniqueDescriptor pipe_end_;
};

}  // namespace ridge
