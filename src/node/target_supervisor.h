#pragma once

#include <functional>

#include "node/options.h"
#include "node/server_disks.h"
#include "runtime/task_group.h"
#include "storage/target.h"

namespace ridge {

TargetRegistration describe_disk(const std::string& directory, const Target& target);

// Keeps the target of one directory running. It opens the target again once its disk works after an error.
class TargetSupervisor {
 public:
  // Registers an open target, and starts it.
  using Starter = std::function<Task<Status>(const std::string& directory, Target&)>;

  TargetSupervisor(TargetOptions options, const NodeOptions& node, ServerDisks& disks, Starter start_target)
      : options_(std::move(options)), node_(node), disks_(disks), start_target_(std::move(start_target)) {}

  // Opens and starts the target unless it runs, and formats an empty directory. After a failure it keeps
  // trying in the background, but never formats: the directory may be the mount point of a missing disk.
  Task<Status> attach_disk();
  // Closes the target until attach_disk() succeeds. It does not wait for the disk: a pending attach_disk()
  // fails with kInterrupted.
  void detach_disk();

  const std::string& get_directory() const { return options_.directory; }
  // Null unless the target runs. It is invalid after a suspension.
  Target* get_target() const { return target_.get(); }

 private:
  struct Attachment {
    Status status;
    Event finished;
  };

  Task<> run_attachment();
  void finish_attachment(Status status);
  Task<Status> open_target(bool may_format);
  void close_target();
  Task<> recover_from_errors();

  TargetOptions options_;
  const NodeOptions& node_;
  ServerDisks& disks_;
  Starter start_target_;
  std::shared_ptr<Attachment> attachment_;  // Null unless one is pending.
  bool is_detached_ = false;
  std::unique_ptr<Target> target_;
  TaskGroup recovery_task_;
};

}  // namespace ridge
