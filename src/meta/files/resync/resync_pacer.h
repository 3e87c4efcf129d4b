#pragma once

#include "meta/files/file_options.h"
#include "protocol/shard_admin_messages.h"
#include "runtime/runtime.h"

namespace ridge {

// Lets writers go first on contended disks. Client commits earn credit, and resync tasks spend it. Without
// credit, background resync is held to a task limit. That is one while tasks are slow and clients of any
// shard write, and rises with every other task. It does not apply once a file has waited long, or while a
// file needs repair.
class ResyncPacer {
 public:
  // How often to ask should_wait() again.
  static constexpr Duration kPollInterval = 20ms;

  // Spends the credit of one task, and counts the task for its lifetime.
  class Charge {
   public:
    Charge(ResyncPacer& pacer, uint64_t byte_count);
    Charge(const Charge&) = delete;
    ~Charge() { --pacer_.task_count_; }

   private:
    ResyncPacer& pacer_;
  };

  ResyncPacer(const FileOptions& options, const FileCounts& counts) : options_(options), counts_(counts) {}

  void record_commit(uint64_t byte_count);
  // `task_time` is the time that a worker took, and `writer_idle_time` is from its reply.
  void record_task(Duration task_time, Duration writer_idle_time);
  // How long the file at the front of the queue had waited.
  void record_queue_age(Duration age) { queue_age_ = age; }

  bool should_wait() const;
  // True while tasks are slow and clients of any shard write.
  bool are_disks_contended() const { return is_contended(mean_task_time_); }

 private:
  bool is_contended(Duration task_time) const;
  uint64_t get_task_limit() const;

  const FileOptions& options_;
  const FileCounts& counts_;
  int64_t credit_bytes_ = 0;
  uint64_t task_count_ = 0;
  uint64_t task_limit_ = options_.max_task_count;
  TimePoint last_task_end_time_ = get_time();
  TimePoint last_write_time_ = TimePoint::min();
  Duration mean_task_time_{};
  Duration queue_age_{};
};

}  // namespace ridge
