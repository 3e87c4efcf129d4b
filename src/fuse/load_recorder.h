#pragma once

#include <sys/types.h>

#include "cluster/load_reporter.h"
#include "fuse/bounded_cache.h"
#include "runtime/real/thread_pool.h"

namespace ridge {

// Attributes the kernel's requests to users, and to the jobs in their processes' environments.
class LoadRecorder {
 public:
  struct Caller {
    LoadOwner owner;
    TimePoint expiry_time;
    std::optional<Load> early_load = Load();  // Set until the job is known.
  };

  explicit LoadRecorder(LoadReporter& reporter) : reporter_(reporter) {}

  // Call it at the start of a request, while the thread exists.
  std::shared_ptr<Caller> identify_caller(pid_t thread_id, uint32_t user_id);
  void record_load(Caller& caller, const Load& load);

 private:
  Task<> find_job(pid_t thread_id, std::shared_ptr<Caller> caller);

  LoadReporter& reporter_;
  BoundedCache<pid_t, std::shared_ptr<Caller>> callers_;
  // Reading an environment waits for a lock that the process can hold during a request to this mount.
  ThreadPool threads_{4};
  TaskGroup tasks_;
};

}  // namespace ridge
