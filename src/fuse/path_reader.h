#pragma once

#include <sys/types.h>

#include <condition_variable>
#include <deque>
#include <memory>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "runtime/real/unique_descriptor.h"
#include "runtime/synchronization.h"
#include "runtime/task_group.h"

namespace ridge {

// Reads the path arguments of callers. Their memory may be a mapping of this mount, so threads with a
// descriptor table of their own read it, as run_on_isolated_thread() explains. They wake the loop directly,
// because each call of a program waits for them.
class PathReader {
 public:
  ~PathReader();

  // Returns one string for each address. It is empty if it cannot be read.
  Task<std::vector<std::string>> read_paths(pid_t thread_id, std::vector<uint64_t> addresses);

 private:
  struct Job {
    pid_t thread_id = 0;
    std::vector<uint64_t> addresses;
    std::vector<std::string> paths;
    Event finished;
  };

  void start_threads();
  void run_jobs();
  Task<> finish_jobs();

  UniqueDescriptor finish_counter_;  // An eventfd.
  std::mutex mutex_;                 // Guards the next three.
  std::deque<std::shared_ptr<Job>> queued_jobs_;
  std::vector<std::shared_ptr<Job>> finished_jobs_;
  bool is_stopping_ = false;
  std::condition_variable job_added_;
  std::vector<std::jthread> threads_;
  TaskGroup finish_task_;
};

}  // namespace ridge
