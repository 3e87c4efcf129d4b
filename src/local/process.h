#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/units.h"
#include "runtime/real/unique_descriptor.h"

namespace ridge {

// A process that outlives its parent, and that any later program finds through a record file. The record has
// the pid, the start time and the boot id, and signals go through a pidfd, so a reused pid is never
// signalled. Destroying the object does not stop the process.
class DetachedProcess {
 public:
  struct Options {
    std::vector<std::string> arguments;  // The first is the path of the executable.
    std::string log_path;                // Standard output and standard error are appended to it.
    std::string record_path;
  };

  // Starts the process in a new session with no inherited descriptors, and writes its record.
  static Result<DetachedProcess> spawn(const Options& options);
  // Returns nullopt if there is no record, the process has exited, or the record is a copy from another
  // directory.
  static Result<std::optional<DetachedProcess>> find(const std::string& record_path);

  pid_t get_pid() const { return pid_; }
  bool is_paused() const;
  // Succeeds if the process has already exited.
  Status send_signal(int signal_number) const;
  // Returns false if the process is still running at `deadline`.
  bool wait_for_exit(TimePoint deadline);
  bool has_exited() { return wait_for_exit(std::chrono::steady_clock::now()); }
  // True once wait_for_exit() has seen a child of this process exit with code 0.
  bool has_succeeded() const { return has_succeeded_; }

 private:
  DetachedProcess(pid_t pid, int descriptor) : pid_(pid), descriptor_(descriptor) {}
  static Result<DetachedProcess> open(pid_t pid);

  pid_t pid_;
  UniqueDescriptor descriptor_;
  bool has_succeeded_ = false;
};

}  // namespace ridge
