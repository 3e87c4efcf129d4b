#pragma once

#include <sys/types.h>

#include <condition_variable>
#include <deque>
#include <functional>
#include <list>
#include <memory>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "runtime/real/unique_descriptor.h"
#include "runtime/synchronization.h"
#include "runtime/task_group.h"

namespace ridge {

// Reads strings from the memory of callers. That may be a mapping of this mount, so threads with a descriptor
// table of their own read it, as run_on_isolated_thread() explains. They wake the loop directly, because each
// call of a program waits for them. There is one thread, and more only while other processes block all of
// them.
class CallerReader {
 public:
  using Strings = std::vector<std::string>;

  ~CallerReader();

  // Returns the result of `read_strings`, which reads the memory of `thread_id`, or no strings if no thread
  // can call it. After cancellation the function still runs.
  Task<Strings> run_read(pid_t thread_id, std::function<Strings()> read_strings);

 private:
  struct Job {
    pid_t thread_id = 0;
    std::function<Strings()> read_strings;
    Strings strings;
    Event finished;
  };
  struct Worker {
    TimePoint job_start_time = TimePoint::max();  // The maximum while it has no job.
    pid_t job_thread_id = 0;
    bool has_ended = false;
    std::jthread thread;
  };

  bool start_worker();
  void start_worker_if_all_are_blocked(const std::shared_ptr<Job>& job);
  void run_jobs(Worker& worker);
  Task<> finish_jobs();

  UniqueDescriptor finish_counter_;  // An eventfd.
  size_t unfinished_job_count_ = 0;
  std::mutex mutex_;  // Guards the next three and `workers_`, which only the loop resizes.
  std::deque<std::shared_ptr<Job>> queued_jobs_;
  std::vector<std::shared_ptr<Job>> finished_jobs_;
  bool is_stopping_ = false;
  std::condition_variable job_added_;
  std::list<Worker> workers_;
  TaskGroup finish_task_;
};

}  // namespace ridge
