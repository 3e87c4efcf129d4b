#pragma once

#include <absl/container/node_hash_map.h>

#include "cluster/connection.h"
#include "meta/files/resync/resync_pacer.h"
#include "protocol/resync_messages.h"
#include "runtime/synchronization.h"

namespace ridge {

// Chooses resync workers, and bounds the tasks at each and at all of them.
class WorkerPool {
  struct Worker;

 public:
  // The right to send one task to one worker.
  class Slot {
    friend class WorkerPool;

    Worker* worker_ = nullptr;
    Semaphore::Permit merge_permit_;
    Semaphore::Permit worker_permit_;
    Semaphore::Permit pool_permit_;
  };

  WorkerPool(ClusterConnection& connection, const FileOptions& options, ResyncPacer& pacer)
      : connection_(connection), options_(options), pacer_(pacer) {}

  // Waits for a slot at a worker that holds data that `plan` reads, or else at any. Fails if no target is up,
  // or if the worker is slow and so many tasks wait for it that they would keep other workers idle.
  Task<Result<Slot>> acquire_slot(const Chunk& chunk, const ResyncPlan& plan, uint64_t byte_count);
  // A worker that fails a call is avoided for some seconds.
  Task<Result<ResyncChunkReply>> call_worker(const Slot& slot, const ResyncChunkRequest& request);
  // Returns the targets of the server whose worker failed last, while it is avoided.
  std::vector<TargetId> list_suspect_targets() const;

  uint64_t get_running_task_count() const { return running_task_count_; }

 private:
  // A task takes a share of a window's units for its count or its bytes, whichever is greater.
  static constexpr uint64_t kWindowUnitCount = uint64_t{1} << 24;

  struct Worker {
    Address address;
    Semaphore window{kWindowUnitCount};
    uint64_t waiting_task_count = 0;
    TimePoint avoided_until;
    TimePoint last_prompt_time;  // When it was last idle, or last finished a task quickly.
    // Twice the timeout of its last task that timed out, and when that stops applying.
    Duration min_task_timeout{};
    TimePoint min_task_timeout_expiry;
  };

  Worker* find_worker(TargetId target_id, bool should_include_avoided);
  Worker* choose_worker(const Chunk& chunk, const ResyncPlan& plan);
  uint64_t get_window_bytes() const;
  uint64_t get_merge_window_bytes() const;

  ClusterConnection& connection_;
  const FileOptions& options_;
  ResyncPacer& pacer_;
  absl::node_hash_map<Address, Worker> workers_;
  const Worker* failed_worker_ = nullptr;
  Semaphore window_{kWindowUnitCount};
  Semaphore merge_window_{kWindowUnitCount};
  uint64_t running_task_count_ = 0;
};

}  // namespace ridge
