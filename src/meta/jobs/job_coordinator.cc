#include "meta/jobs/job_coordinator.h"

#include "base/format_version.h"
#include "base/simulation_hooks.h"
#include "meta/jobs/tree_operation.h"
#include "meta/namespace/operations.h"
#include "meta/records.h"

namespace ridge {
namespace {

constexpr size_t kMaxFenceCount = 4096;  // The record and each step have them.
// Further jobs are kBusy. Idle jobs do not count, and as many again are kept.
constexpr size_t kMaxJobCount = 1024;
constexpr size_t kMaxUserKeyJobCount = 64;
// Of all jobs of a shard. It lets one job keep 256 shards busy.
constexpr uint64_t kMaxTaskCount = RIDGE_STEP_SIZE(2048);
// How long a job or its result waits for a requester that has lost its connection.
constexpr Duration kResultRetention = 10min;

std::string make_job_key(uint64_t job_id) {
  return make_key(KeyPrefix::kExtended, ExtendedKey::kTreeJob, job_id);
}

void store_record(Transaction& transaction, const TreeJobRecord& record) {
  transaction.put(make_job_key(record.job_id), encode(record));
}

}  // namespace

TreeJobCoordinator::TreeJobCoordinator(Namespace& services) : services_(services), budget_(kMaxTaskCount) {
  scan_prefix(*BackgroundTransaction(shard_.get_leadership()),
              make_key(KeyPrefix::kExtended, ExtendedKey::kTreeJob),
              [this](std::string_view /*key*/, std::string_view value) {
                RIDGE_RECORD_BRANCH("tree job resumed");
                start_run(decode_record<TreeJobRecord>(value));
              });
  services.directory_rename_hook = std::bind_front(&TreeJobCoordinator::cancel_jobs_of_root, this);
}

void TreeJobCoordinator::add_handlers(RpcService& service) {
  service.add_handler(this, &TreeJobCoordinator::start_job);
  service.add_handler(this, &TreeJobCoordinator::poll_job);
  service.add_handler(this, &TreeJobCoordinator::join_job);
}

Result<StartTreeJobRequest::Reply> TreeJobCoordinator::create_job(RequestContext& context,
                                                                  const StartTreeJobRequest& request) {
  const TreeOperation* operation = find_tree_operation(request.kind);
  if (operation == nullptr || request.kind == TreeJobKind::kApplyRules)
    return make_error(ErrorCode::kInvalidArgument, "unknown tree job kind {}", request.kind);
  RIDGE_ASSIGN(const Inode root, load_unlocked_inode(shard_, context.transaction, request.inode_id));
  if (!root.directory) return make_error(ErrorCode::kNotDirectory, "inode {} is not a directory", root.id);
  if (operation->changes_tree && std::ranges::count(root.links, request.link) == 0)
    return make_error(ErrorCode::kConflict, "it was renamed meanwhile");
  if (request.header.lock_fences.size() > kMaxFenceCount)
    return make_error(ErrorCode::kTooLarge, "a tree job can depend on at most {} lock fences",
                      kMaxFenceCount);
  const Caller& caller = context.caller;
  if (caller.is_user_key) RIDGE_TRY(admit_job(caller.key_id, kMaxUserKeyJobCount));
  RIDGE_TRY(admit_job(std::nullopt, kMaxJobCount));
  TreeJobRecord record{.job_id = get_runtime().get_random()(),
                       .key_id = caller.key_id,
                       .kind = request.kind,
                       .root_id = root.id,
                       .link = operation->changes_tree ? request.link : Link(),
                       .credentials = caller.credentials,
                       .should_report_successes = request.should_report_successes};
  if (is_feature_enabled(Feature::kFormatVersion6, shard_.get_map().format_version) &&
      !RIDGE_IS_BUG_PLANTED("tree-job-is-not-fenced"))
    record.lock_fences = request.header.lock_fences;
  store_record(context.transaction, record);
  start_run(record);
  return StartTreeJobRequest::Reply{record.job_id};
}

Status TreeJobCoordinator::admit_job(std::optional<uint64_t> key_id, size_t max_job_count) {
  size_t running_count = 0;
  std::vector<TreeJobRun*> idle_runs;
  for (const auto& [job_id, run] : runs_) {
    if (key_id && run->record.key_id != *key_id) continue;
    if (run->is_idle())
      idle_runs.push_back(run.get());
    else
      ++running_count;
  }
  if (idle_runs.size() >= max_job_count) {
    std::ranges::min(idle_runs, {}, [](const TreeJobRun* run) {
      return std::tuple(run->is_forgotten(), run->get_poll_time(), run->record.job_id);
    })->forget();
  } else if (running_count < max_job_count) {
    return {};
  }
  return make_error(ErrorCode::kBusy, "shard {} has {} tree jobs; the limit is {}, and {} for a user key",
                    shard_.get_id(), runs_.size(), kMaxJobCount, kMaxUserKeyJobCount);
}

void TreeJobCoordinator::cancel_run(Transaction& transaction, TreeJobRun& run) {
  if (!std::exchange(run.record.is_cancelled, true)) store_record(transaction, run.record);
}

void TreeJobCoordinator::cancel_jobs_of_root(Transaction& transaction, InodeId root_id) {
  for (const auto& [job_id, run] : runs_) {
    if (run->record.root_id == root_id && find_tree_operation(run->record.kind)->changes_tree)
      cancel_run(transaction, *run);
  }
}

void TreeJobCoordinator::start_run(TreeJobRecord record) {
  const auto run = std::make_shared<TreeJobRun>(std::move(record), shard_.get_leadership().get_term(),
                                                shard_.get_options().session_timeout);
  runs_[run->record.job_id] = run;
  tasks_.spawn(complete_run(run));
}

Task<> TreeJobCoordinator::walk_while_polled(TreeJobRun& run) {
  while (!co_await run.run_while_polled(walk_job_tree(services_, run, budget_))) {
    RIDGE_RECORD_BRANCH("tree job suspended");
    run.progress.totals = {};
    run.stall_cause.reset();
    if (!co_await run.wait_for_poll(kResultRetention)) co_return;
  }
  run.record.result = run.progress;
  Leadership& leadership = shard_.get_leadership();
  store_record(leadership.begin_transaction(), run.record);
  co_await leadership.commit_transaction();
}

Task<> TreeJobCoordinator::complete_run(std::shared_ptr<TreeJobRun> run) {
  co_await yield_now();  // The caller is inside a transaction.
  Leadership& leadership = shard_.get_leadership();
  TreeJobRecord& record = run->record;
  if (!record.result) co_await walk_while_polled(*run);
  TaskGroup notifications;
  for (const ShardId shard_id : record.member_ids) notifications.spawn(end_membership(*run, shard_id));
  co_await notifications.join();
  run->mark_as_finished();
  while (co_await run->wait_for_poll(kResultRetention)) continue;
  BackgroundTransaction(leadership)->erase(make_job_key(record.job_id));
  runs_.erase(record.job_id);
}

Task<> TreeJobCoordinator::end_membership(TreeJobRun& run, ShardId shard_id) {
  for (;; co_await sleep_for(100ms)) {
    const Result<EmptyReply> reply =
        co_await shard_.get_connection().call_shard(shard_id, EndTreeJobRequest{run.record.job_id});
    if (reply) co_return;
    run.stall_cause = reply.error();
  }
}

Task<Result<StartTreeJobRequest::Reply>> TreeJobCoordinator::start_job(const Identity& identity,
                                                                       StartTreeJobRequest request) {
  co_return co_await shard_.run_mutation<StartTreeJobRequest::Reply>(
      identity, request.header, request.inode_id,
      [&](RequestContext& context) { return create_job(context, request); });
}

Task<Result<PollTreeJobReply>> TreeJobCoordinator::poll_job(const Identity& identity,
                                                            PollTreeJobRequest request) {
  const bool has_challenges = is_feature_enabled(Feature::kFormatVersion6, shard_.get_map().format_version);
  std::shared_ptr<TreeJobRun> run;
  const auto record_poll = [&](RequestContext& context) -> Result<EmptyReply> {
    const auto entry = runs_.find(request.job_id);
    if (entry == runs_.end() || entry->second->record.key_id != identity.key_id ||
        entry->second->is_forgotten()) {
      return make_error(
          ErrorCode::kNotFound,
          "tree job {} was not polled for up to {} s, or a restore or override has cancelled it",
          request.job_id, to_seconds(kResultRetention));
    }
    run = entry->second;
    if (!has_challenges) request.challenge = run->get_challenge();
    run->record_poll(request);
    if (request.should_cancel) cancel_run(context.transaction, *run);
    return EmptyReply();
  };
  ReplyBarrier barrier;
  const auto recorded = co_await shard_.run_read<EmptyReply>(identity, {}, InodeId{}, record_poll, &barrier);
  // Steps wait for the next challenge, and progress is true also if a deposed leader reports it.
  if (barrier && (!recorded || request.should_cancel)) co_await *barrier;
  RIDGE_CO_TRY(recorded);
  if (request.should_forget) co_return PollTreeJobReply();
  PollTreeJobReply reply = co_await run->wait_for_reply();
  if (!has_challenges) reply.challenge = 0;
  co_return reply;
}

Task<Result<EmptyReply>> TreeJobCoordinator::join_job(const Identity& identity, JoinTreeJobRequest request) {
  const auto found = runs_.find(request.job_id);
  const std::shared_ptr<TreeJobRun> run = found == runs_.end() ? nullptr : found->second;
  const auto has_ended = [&] {
    return !run || run->record.result || run->record.is_cancelled || run->is_forgotten();
  };
  if (!has_ended() && !RIDGE_IS_BUG_PLANTED("tree-step-ignores-requester") &&
      !co_await run->confirm_requester())
    co_return make_error(ErrorCode::kWouldBlock, "the requester of tree job {} is silent", request.job_id);
  if (request.is_member && !has_ended()) co_return EmptyReply();
  const auto add_member = [&](RequestContext& context) -> Result<EmptyReply> {
    // Also an unchanged record may be uncommitted.
    shard_.get_leadership().mark_transaction_as_write();
    if (has_ended()) {
      RIDGE_RECORD_BRANCH("step of an ended tree job refused");
      return make_error(ErrorCode::kInterrupted, "tree job {} has ended", request.job_id);
    }
    TreeJobRecord& record = run->record;
    if (std::ranges::count(record.member_ids, request.shard_id) == 0) {
      record.member_ids.push_back(request.shard_id);
      store_record(context.transaction, record);
    }
    return EmptyReply();
  };
  co_return co_await shard_.run_read<EmptyReply>(identity, {}, InodeId{}, add_member);
}

}  // namespace ridge
