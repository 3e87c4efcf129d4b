#include "client/namespace/tree_jobs.h"

#include <absl/container/flat_hash_set.h>

namespace ridge {
namespace {

// A failover repeats the failures. Those beyond this many are then reported twice.
constexpr size_t kMaxRememberedFailureCount = 1 << 20;

class TreeJobClient {
 public:
  TreeJobClient(ShardCaller& caller, TreeJobObserver observer)
      : caller_(caller), observer_(std::move(observer)) {}

  Task<Result<TreeTotals>> run_job(StartTreeJobRequest request) {
    const ShardId shard_id = get_shard_id(request.inode_id);
    request.should_report_successes = observer_.should_report_successes;
    RIDGE_CO_ASSIGN(const auto job, co_await caller_.call_mutation(shard_id, std::move(request)));
    poll_.job_id = job.job_id;
    for (bool is_finished = false;;) {
      if (observer_.report_progress)
        poll_.should_cancel |= !co_await observer_.report_progress(std::exchange(unreported_count_, 0));
      if (is_finished) break;
      Result<PollTreeJobReply> reply = co_await caller_.get_connection().call_shard(shard_id, poll_);
      if (reply) record_reply(*reply);
      if (reply && reply->stall_cause) reply = Error(*reply->stall_cause);
      if (reply.has_error_code(ErrorCode::kNotFound))
        co_return Error{ErrorCode::kSessionExpired, reply.error().message};
      if (!reply)
        co_return add_context(reply.error(), "the job has stopped, and may have changed unreported entries");
      is_finished = reply->is_finished;
    }
    if (progress_.failure_count > received_failure_count_) {
      observer_.report_result(
          "", make_error(ErrorCode::kIo, "{} further entries failed; repeat the call to list them",
                         progress_.failure_count - received_failure_count_));
    }
    poll_.should_forget = true;
    // The result also expires without this request.
    co_await with_timeout(kKeepAliveInterval, caller_.get_connection().call_shard(shard_id, poll_));
    if (progress_.was_cancelled && !poll_.should_cancel)
      co_return Error{ErrorCode::kConflict, "it was renamed meanwhile, so the rest of it is unchanged"};
    if (progress_.was_cancelled) co_return Error{ErrorCode::kInterrupted, "interrupted"};
    co_return progress_.totals;
  }

 private:
  void record_reply(const PollTreeJobReply& reply) {
    if (std::exchange(poll_.run_id, reply.progress.run_id) != reply.progress.run_id) {
      poll_.received_event_count = received_failure_count_ = 0;
      progress_ = {};
    }
    if (!observer_.should_report_successes)
      unreported_count_ += reply.progress.success_count - progress_.success_count;
    progress_ = reply.progress;
    poll_.challenge = reply.challenge;
    poll_.received_event_count += reply.events.size();
    for (const auto& [path, error] : reply.events) {
      if (!error) {
        observer_.report_result(path, {});
        continue;
      }
      ++received_failure_count_;
      const size_t path_hash = absl::HashOf(path);
      if (!failed_path_hashes_.contains(path_hash)) observer_.report_result(path, *error);
      if (failed_path_hashes_.size() < kMaxRememberedFailureCount) failed_path_hashes_.insert(path_hash);
    }
  }

  ShardCaller& caller_;
  TreeJobObserver observer_;
  PollTreeJobRequest poll_;
  TreeJobProgress progress_;
  uint64_t received_failure_count_ = 0;  // Of `poll_.run_id`.
  uint64_t unreported_count_ = 0;
  absl::flat_hash_set<size_t> failed_path_hashes_;
};

}  // namespace

Task<Status> remove_tree(ShardCaller& caller, Credentials credentials, Link link, InodeId root_id,
                         TreeJobObserver observer) {
  const Result<TreeTotals> result =
      co_await TreeJobClient(caller, std::move(observer))
          .run_job({{std::move(credentials)}, root_id, TreeJobKind::kRemove, std::move(link)});
  caller.expedite_close_reports();
  RIDGE_CO_TRY(result);
  co_return {};
}

Task<Result<TreeTotals>> measure_tree(ShardCaller& caller, Credentials credentials, InodeId inode_id,
                                      TreeJobObserver observer) {
  RIDGE_CO_ASSIGN(const auto reply, co_await caller.call_read(get_shard_id(inode_id),
                                                              GetTreeTotalsRequest{{credentials}, inode_id}));
  if (reply.totals) co_return *reply.totals;
  co_return co_await TreeJobClient(caller, std::move(observer))
      .run_job({{std::move(credentials)}, inode_id, TreeJobKind::kMeasure});
}

}  // namespace ridge
