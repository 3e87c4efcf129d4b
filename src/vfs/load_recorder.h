#pragma once

#include <sys/types.h>

#include "cluster/load_reporter.h"
#include "vfs/bounded_cache.h"
#include "vfs/caller_inspector.h"

namespace ridge {

// Attributes the kernel's requests to users, and to the jobs in their processes' environments.
class LoadRecorder {
 public:
  struct Caller {
    LoadOwner owner;
    TimePoint expiry_time;
    std::optional<Load> early_load = Load();  // Set until the job is known.
  };

  LoadRecorder(LoadReporter& reporter, CallerInspector& inspector)
      : reporter_(reporter), inspector_(inspector) {}

  // Call it at the start of a request, while the thread exists.
  std::shared_ptr<Caller> identify_caller(pid_t thread_id, uint32_t user_id);
  void record_load(Caller& caller, const Load& load);

 private:
  Task<> find_job(pid_t thread_id, std::shared_ptr<Caller> caller);

  LoadReporter& reporter_;
  CallerInspector& inspector_;
  BoundedCache<pid_t, std::shared_ptr<Caller>> callers_;
  TaskGroup tasks_;
};

}  // namespace ridge
