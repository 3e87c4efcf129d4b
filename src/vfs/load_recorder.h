#pragma once

#include <sys/types.h>

#include "cluster/connection.h"
#include "vfs/bounded_cache.h"
#include "vfs/caller_inspector.h"

namespace ridge {

// Attributes the kernel's requests to users, and to the jobs in their processes' environments.
// It reports their load, and charges it to their rate limits.
class LoadRecorder {
 public:
  struct Caller {
    LoadOwner owner;
    TimePoint expiry_time;
    std::optional<Load> early_load = Load();  // Set until the job is known.
    Load uncapped_load;                       // Counted while only other jobs have caps.
    uint64_t inline_request_count = 0;        // The next record_load() adds it.
  };

  LoadRecorder(ClusterConnection& connection, CallerInspector& inspector)
      : connection_(connection), inspector_(inspector) {}

  // Call it at the start of a request, while the thread exists.
  std::shared_ptr<Caller> identify_caller(pid_t thread_id, uint32_t user_id);
  void record_load(Caller& caller, Load load);
  // For a request without latency that follows an identify_caller() of the same system call.
  void count_inline_request(pid_t thread_id) {
    if (const std::shared_ptr<Caller>* caller = callers_.find(thread_id)) ++(*caller)->inline_request_count;
  }

 private:
  Task<> find_job(pid_t thread_id, std::shared_ptr<Caller> caller);

  ClusterConnection& connection_;
  CallerInspector& inspector_;
  BoundedCache<pid_t, std::shared_ptr<Caller>> callers_;
  TaskGroup tasks_;
};

}  // namespace ridge
