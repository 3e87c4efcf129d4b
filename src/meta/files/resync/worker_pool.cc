#include "meta/files/resync/worker_pool.h"

#include <algorithm>

#include "layout/copy_plan.h"
#include "layout/health.h"

namespace ridge {
namespace {

constexpr Duration kAvoidanceTime = 3s;
constexpr Duration kSlowTaskTime = 3s;
// A silent worker is left this soon if others have the bytes too.
constexpr Duration kReplaceableSilenceTimeout = 500ms;
// On a saturated link, a task can need any multiple of its timeout. So a worker's timeout doubles, up to this
// value, until none of its tasks has timed out for this long.
constexpr Duration kMaxRaisedTaskTimeout = 1h;

// Keeps a counter raised for its lifetime, which cancellation can end.
class CountGuard {
 public:
  explicit CountGuard(uint64_t& counter) : counter_(++counter) {}
  CountGuard(const CountGuard&) = delete;
  ~CountGuard() { --counter_; }

 private:
  uint64_t& counter_;
};

// False for the first resync of new contents, which needs the blob on its worker's server.
bool may_have_other_source(const ResyncChunkRequest& request) {
  return !request.chunk.flags.is_exposed || get_current_copy(request.chunk).layers.size() > 1;
}

// A worker replaces blobs one at a time, and a merge reads each layer. A task that times out is discarded, so
// its timeout must grow with both numbers.
Duration get_task_timeout(const ResyncChunkRequest& request, Duration base_timeout) {
  constexpr size_t kReplacementsPerTimeout = 32;
  constexpr size_t kLayersPerTimeout = 256;
  const size_t factor = 1 + request.plan.replaced_blob_ids.size() / kReplacementsPerTimeout +
                        get_current_copy(request.chunk).layers.size() / kLayersPerTimeout;
  return base_timeout * static_cast<int64_t>(factor);
}

}  // namespace

WorkerPool::Worker* WorkerPool::find_worker(TargetId target_id, bool should_include_avoided) {
  const TargetInfo* target = connection_.get_map()->find_target(target_id);
  if (target == nullptr || target->state != TargetState::kUp) return nullptr;
  const auto [entry, is_new] = workers_.try_emplace(target->address);
  if (is_new) entry->second.address = target->address;
  const bool is_avoided =
      entry->second.avoided_until > get_time() || target->health != TargetHealth::kHealthy;
  return should_include_avoided || !is_avoided ? &entry->second : nullptr;
}

WorkerPool::Worker* WorkerPool::choose_worker(const Chunk& chunk, const ResyncPlan& plan) {
  const bool adds_parity = std::ranges::any_of(
      plan.copies, [](const CopyPlan& copy) { return copy.parity_mirror_id != MirrorId{}; });
  const auto rank_layer = [&](const Layer& layer) {
    const bool is_read =
        !plan.patch || layer.generation > plan.patch->base_generation || (adds_parity && !layer.parity);
    return std::pair(is_read, count_bytes(layer.ranges));
  };
  const ClusterMap& map = *connection_.get_map();
  for (const ChunkCopy& copy : chunk.copies) {
    if (copy.generation != chunk.generation || copy.layers.empty()) continue;
    const BlobList& units = std::ranges::max_element(copy.layers, {}, rank_layer)->units;
    const uint64_t first_index = get_random_index(units.size());
    for (size_t offset = 0; offset < units.size(); ++offset) {
      const BlobRef& blob = units[(first_index + offset) % units.size()];
      if (Worker* worker = blob.is_missing ? nullptr : find_worker(blob.target_id, false)) return worker;
    }
  }
  for (const bool should_include_avoided : {false, true}) {
    const uint64_t first_index = get_random_index(std::max<size_t>(map.targets.size(), 1));
    for (size_t offset = 0; offset < map.targets.size(); ++offset) {
      const TargetId target_id = map.targets[(first_index + offset) % map.targets.size()].id;
      if (Worker* worker = find_worker(target_id, should_include_avoided)) return worker;
    }
  }
  return nullptr;
}

uint64_t WorkerPool::get_window_bytes() const {
  const ClusterMap& map = *connection_.get_map();
  return std::max(options_.min_task_window_bytes,
                  options_.task_window_bytes_per_target * map.targets.size() / map.get_shard_count());
}

// No space is reserved for a merge. On full targets, many at once would each get only a part of what they
// need.
uint64_t WorkerPool::get_merge_window_bytes() const {
  const ClusterMap& map = *connection_.get_map();
  uint64_t free_bytes = 0;
  for (const TargetInfo& target : map.targets)
    free_bytes += is_target_writable(target) ? target.resync_reserve_bytes : 0;
  return std::max<uint64_t>(free_bytes / 4 / map.get_shard_count(), 1);
}

std::vector<TargetId> WorkerPool::list_suspect_targets() const {
  std::vector<TargetId> target_ids;
  if (failed_worker_ == nullptr || failed_worker_->avoided_until <= get_time()) return target_ids;
  for (const TargetInfo& target : connection_.get_map()->targets) {
    if (target.address == failed_worker_->address) target_ids.push_back(target.id);
  }
  return target_ids;
}

Task<Result<WorkerPool::Slot>> WorkerPool::acquire_slot(const Chunk& chunk, const ResyncPlan& plan,
                                                        uint64_t byte_count) {
  const auto get_share = [byte_count](uint64_t max_task_count, uint64_t max_bytes) {
    return std::max(kWindowUnitCount / max_task_count, kWindowUnitCount * byte_count / max_bytes);
  };
  Slot slot;
  if (is_merge(chunk, plan)) {
    slot.merge_permit_ = co_await merge_window_.acquire(
        std::min(kWindowUnitCount,
                 kWindowUnitCount * measure_plan(chunk, plan).written_bytes / get_merge_window_bytes()));
  }
  // The worker may fail while the task waits for it.
  for (TimePoint avoided_until; slot.worker_ == nullptr || slot.worker_->avoided_until != avoided_until;) {
    slot.worker_permit_ = {};
    Worker* worker = slot.worker_ = choose_worker(chunk, plan);
    if (worker == nullptr) co_return make_error(ErrorCode::kUnreachable, "no storage server is up");
    avoided_until = worker->avoided_until;
    if (worker->window.get_used_count() == 0) worker->last_prompt_time = get_time();
    if (worker->waiting_task_count > options_.max_job_count / 8 &&
        get_time() - worker->last_prompt_time > kSlowTaskTime) {
      co_return make_error(ErrorCode::kUnreachable, "the resync worker at {} is slow",
                           format_address(worker->address));
    }
    const CountGuard waiting(worker->waiting_task_count);
    slot.worker_permit_ = co_await worker->window.acquire(
        get_share(options_.max_worker_task_count, options_.worker_window_bytes));
  }
  slot.pool_permit_ = co_await window_.acquire(get_share(options_.max_task_count, get_window_bytes()));
  co_return slot;
}

Task<Result<ResyncChunkReply>> WorkerPool::call_worker(const Slot& slot, const ResyncChunkRequest& request) {
  Worker& worker = *slot.worker_;
  const CountGuard running(running_task_count_);
  const TimePoint start_time = get_time();
  CallOptions options{.timeout = get_task_timeout(request, options_.task_timeout)};
  if (start_time < worker.min_task_timeout_expiry)
    options.timeout = std::max(options.timeout, worker.min_task_timeout);
  // A worker that has just failed gets the full timeout, because it may only be busy.
  if (may_have_other_source(request) &&
      (worker.avoided_until == TimePoint() || worker.avoided_until + kAvoidanceTime <= start_time))
    options.silence_timeout = kReplaceableSilenceTimeout;
  Result<ResyncChunkReply> reply =
      co_await connection_.get_rpc_client().call(worker.address, kNodeRoute, request, options);
  const TimePoint now = get_time();
  if (reply.has_error_code(ErrorCode::kTimeout)) {
    worker.min_task_timeout = std::min(2 * options.timeout, kMaxRaisedTaskTimeout);
    worker.min_task_timeout_expiry = now + kMaxRaisedTaskTimeout;
  }
  if (!reply) {
    worker.avoided_until = now + kAvoidanceTime;
    failed_worker_ = &worker;
    co_return make_error(ErrorCode::kUnreachable, "the resync worker at {} failed: {}",
                         format_address(worker.address), reply.error().message);
  }
  pacer_.record_task(now - start_time, reply->writer_idle_time);
  if (now - start_time < kSlowTaskTime) worker.last_prompt_time = now;
  co_return reply;
}

}  // namespace ridge
