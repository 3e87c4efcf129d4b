#include "meta/shard.h"

#include "base/simulation_hooks.h"
#include "layout/earlier_contents.h"
#include "meta/ancestor_checker.h"
#include "meta/audit_scope.h"
#include "meta/intent_locks.h"
#include "meta/lifecycle/lifecycle_index.h"
#include "meta/lock_holders.h"
#include "meta/path_validator.h"
#include "meta/quota/quota_enforcer.h"
#include "meta/records.h"
#include "meta/request_scheduler.h"
#include "meta/session_table.h"
#include "protocol/close_wait.h"
#include "replica/consistency_monitor.h"

namespace ridge {
namespace {

// After these times the request goes back to its sender as kBusy.
constexpr Duration kMaxIntentLockWait = 2s;
constexpr Duration kMaxQuotaWait = 10s;

// Tree jobs and lifecycle rules store them, and each of their steps sends them.
Status check_credentials_size(const Credentials& credentials) {
  const size_t group_count = credentials.supplementary_group_ids.size();
  const LinuxCapabilities& capabilities = credentials.linux_capabilities;
  const size_t range_count = std::max(capabilities.user_ids.size(), capabilities.group_ids.size());
  if (group_count <= kMaxSupplementaryGroupCount && range_count <= kMaxMappedIdRangeCount) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the credentials have {} groups and {} mapped id ranges; the limits are {} and {}",
                    group_count, range_count, kMaxSupplementaryGroupCount, kMaxMappedIdRangeCount);
}

}  // namespace

Shard::Shard(Leadership& leadership, ClusterConnection& connection, const ShardOptions& options,
             const ClusterSecret& cluster_secret)
    : id_(leadership.get_shard_id()),
      leadership_(leadership),
      connection_(connection),
      options_(options),
      intent_locks_(std::make_unique<IntentLocks>()),
      ancestor_checker_(std::make_unique<AncestorChecker>(*this)),
      sessions_(std::make_unique<SessionTable>(leadership, connection, options_)),
      lock_holders_(std::make_unique<LockHolders>(*this)),
      capabilities_(cluster_secret),
      receipts_(cluster_secret),
      audit_log_(leadership) {
  leases_.set_release_hook([this] { intent_locks_->wake_waiters(); });
  add_session_end_hook([this](Transaction&, SessionId session_id) { leases_.end_session(session_id); });
  quotas_ = std::make_unique<QuotaEnforcer>(*this);
  lifecycle_ = std::make_unique<LifecycleIndex>(*this);
}

Shard::~Shard() = default;

void Shard::add_read_capabilities(const Identity& identity, uint32_t owner_user_id,
                                  std::vector<Chunk>& chunks) const {
  if (identity.role != Role::kUser) return;
  const auto issue_capability = [&](BlobId id) { return capabilities_.issue_read_capability(identity, id); };
  for (Chunk& chunk : chunks) {
    if (identity.user_id != owner_user_id && identity.user_id != 0) {
      redact_earlier_contents(chunk, issue_capability, [&](const MaskedLayer& mask) {
        return capabilities_.issue_token(identity, encode(mask));
      });
      continue;
    }
    for (const ChunkCopy& copy : chunk.copies) {
      visit_blobs(copy, [&](const BlobRef& blob) {
        chunk.capabilities.push_back({blob.blob_id, issue_capability(blob.blob_id)});
      });
    }
    std::ranges::sort(chunk.capabilities, {}, &ReadCapability::blob_id);
  }
}

Task<> Shard::wait_for_scan_turn() {
  co_await leadership_.yield_to_requests();
  if (scheduler_ != nullptr) co_await scheduler_->wait_for_scan_turn();
}

Task<Status> Shard::check_reachability(const Caller& caller, InodeId inode_id) {
  return ancestor_checker_->check_reachability(caller, inode_id);
}

Result<std::string> Shard::execute_mutation(RequestContext& context, const RequestHeader& header,
                                            RequestBody<std::string> body, bool& is_replay) {
  is_replay = true;
  RIDGE_ASSIGN(SessionTable::Session * session,
               sessions_->activate(context.transaction, context.caller, header.session_id));
  if (std::optional<Result<std::string>> stored = sessions_->find_result(*session, header)) {
    leadership_.mark_transaction_as_write();
    return std::move(*stored);
  }
  is_replay = false;
  sessions_->refuse_abandoned_requests(*session, header);
  Result<std::string> result = body(context);
  if (result || !is_transient_error(result.error().code)) {
    sessions_->store_result(*session, header, result);
    if (const auto scope = audit_scopes_.find(&header); scope != audit_scopes_.end()) {
      scope->second->append_record(context.transaction, result);
    }
    leadership_.mark_transaction_as_write();
  }
  return result;
}

Task<std::optional<Result<std::string>>> Shard::run_encoded(const Identity& identity,
                                                            const RequestHeader& header, InodeId subject_id,
                                                            bool is_mutation, RequestBody<std::string> body,
                                                            ReplyBarrier* barrier) {
  release_range_leases(identity, header);
  if (!admission_status_) co_return admission_status_.error();
  if (const Status status = check_credentials_size(header.credentials); !status) co_return status.error();
  Caller caller = make_caller(identity, header.credentials);
  Status precondition;
  if (caller.is_user_key && subject_id != InodeId{}) {
    if (header.open_capability == capabilities_.issue_open_capability(identity, subject_id))
      caller.writable_inode_id = subject_id;
    if (header.lookup_capability == capabilities_.issue_lookup_capability(identity, subject_id))
      caller.readable_inode_id = subject_id;
    if (caller.writable_inode_id != subject_id && caller.readable_inode_id != subject_id)
      precondition = co_await check_reachability(caller, subject_id);
  }
  const std::vector<PathStep>& path = header.credentials.assumed_path;
  Status fence_status;
  Status check_status;
  const auto is_lost = [this](const SessionFence& fence) {
    return fence.shard_id == id_ && !lock_holders_->check_fence(fence) &&
           !RIDGE_IS_BUG_PLANTED("no-lock-fence");
  };
  const auto run_body = [&](RequestContext& context) -> Result<std::string> {
    if (is_mutation && std::ranges::any_of(header.lock_fences, is_lost)) return make_lost_lock_error();
    RIDGE_TRY(fence_status);
    if (!path.empty()) RIDGE_TRY(path_validator_->validate_path(context, path));
    RIDGE_TRY(precondition);
    Result<std::string> result;
    check_status = run_checked([&] { result = body(context); });
    RIDGE_TRY(check_status);
    return result;
  };
  if (is_mutation && acknowledgement_gate_ != nullptr) {
    if (const Status admission = acknowledgement_gate_->check_admission(); !admission)
      co_return admission.error();
  }
  if (!path.empty() && !path_validator_->is_path_loaded(path)) co_await path_validator_->load_path(path);
  if (is_mutation) co_await leadership_.wait_for_capacity();

  for (std::optional<TimePoint> deadline;;) {
    if (is_mutation && !header.lock_fences.empty())
      fence_status = co_await fence_checker_.confirm_fences(header);
    inodes_.trim_cache();
    RequestContext context{leadership_.begin_transaction(), caller, header.session_id,
                           get_runtime().get_wall_time()};
    bool is_replay = false;
    leases_.begin_request(header);
    const bool is_internal = is_mutation && &identity == &internal_identity_;
    if (is_internal) leadership_.mark_transaction_as_write();
    Result<std::string> result = is_mutation && !is_internal
                                     ? execute_mutation(context, header, run_body, is_replay)
                                     : run_body(context);
    LeaseTable::Dependencies dependencies = leases_.finish_request(is_replay);
    // The term is over, so no commit would finish, and the client would repeat the request on the next
    // leader.
    if (!check_status) co_return result;
    const bool should_wait = intent_locks_->take_wait_request();
    const std::optional<QuotaEnforcer::Demand> demand = quotas_->take_demand();
    if (result.has_error_code(ErrorCode::kBusy)) {
      leadership_.commit_transaction_without_waiting();
      if (!deadline) deadline = get_time() + kMaxIntentLockWait;
      if (should_wait && co_await intent_locks_->wait_for_release(*deadline)) continue;
      // The body may have consumed its request, so it can run again only to store a refusal.
      if (demand)
        precondition = (co_await with_timeout(kMaxQuotaWait, quotas_->satisfy_demand(header, *demand)))
                           .value_or(Status());
      if (demand && precondition.has_error_code(ErrorCode::kQuotaExceeded)) continue;
      if (demand && !precondition && is_close_wait_error(precondition.error()))
        co_return precondition.error();
      co_return result;
    }
    quotas_->get_demands().remove_request(header);
    if (header.defers_invalidation_wait) dependencies.invalidated_inode_ids.clear();
    Task<> wait = wait_until_revealable(
        leases_.has_holder(header.valid_holder_id) ? leadership_.commit_transaction_unconfirmed()
                                                   : leadership_.commit_transaction(),
        {std::move(dependencies), header.session_id, inodes_.get_version(), is_mutation, result.has_value()});
    if (barrier != nullptr)
      barrier->emplace(std::move(wait));
    else
      co_await wait;
    if (is_replay || !result) co_return result;
    co_return std::nullopt;
  }
}

Task<> Shard::wait_until_revealable(Task<> commit, PendingResult result) {
  co_await commit;
  // A successful mutation is a write, so every earlier transaction is committed with it.
  if (result.is_mutation && result.is_success) inodes_.mark_committed(result.inode_version);
  const LeaseTable::Dependencies& dependencies = result.dependencies;
  if (!leases_.has_passed(dependencies.barrier)) co_await leases_.wait_for_barrier(dependencies.barrier);
  for (const InodeId inode_id : dependencies.invalidated_inode_ids)
    co_await leases_.wait_for_invalidation(inode_id, result.session_id);
  if (result.is_mutation && acknowledgement_gate_ != nullptr)
    co_await acknowledgement_gate_->wait_before_acknowledgement();
}

Task<Result<EmptyReply>> Shard::handle_recall_fences(const Identity& /*identity*/,
                                                     RecallFencesRequest request) {
  fence_checker_.erase_confirmations(request);
  // The commit shows that no later leader has confirmations.
  leadership_.begin_transaction();
  // As for a replay, it is unknown which inodes have changed.
  const LeaseTable::Dependencies dependencies = leases_.finish_request(/*is_replay=*/true);
  co_await leadership_.commit_transaction();
  TaskGroup waits;
  waits.spawn(leases_.wait_for_barrier(dependencies.barrier));
  for (const InodeId inode_id : dependencies.invalidated_inode_ids)
    waits.spawn(leases_.wait_for_invalidation(inode_id, SessionId{}));
  co_await waits.join();
  co_return EmptyReply{};
}

Task<Result<std::string>> Shard::run_encoded_mutation(const Identity& identity, const RequestHeader& header,
                                                      InodeId subject_id, RequestBody<std::string> body,
                                                      ReplyBarrier* barrier) {
  Result<std::string> result;
  const auto keep_result = [&](RequestContext& context) { return result = body(context); };
  auto stored = co_await run_encoded(identity, header, subject_id, true, keep_result, barrier);
  co_return stored ? std::move(*stored) : std::move(result);
}

void Shard::release_range_leases(const Identity& identity, const RequestHeader& header) {
  if (header.range_releases.empty()) return;
  const SessionTable::Session* session = sessions_->find_active(header.session_id);
  if (session == nullptr || session->key_id != identity.key_id) return;
  for (const RangeRelease& release : header.range_releases)
    leases_.get_ranges().remove_writer(release.inode_id, header.session_id, release.open_number);
}

bool Shard::has_stored_result(const RequestHeader& header) {
  const BackgroundTransaction transaction(leadership_);
  return sessions_->has_stored_result(*transaction, header);
}

bool Shard::is_session_alive(SessionId session_id) const {
  return sessions_->find_active(session_id) != nullptr;
}

Status Shard::activate_session(RequestContext& context) {
  RIDGE_TRY(sessions_->activate(context.transaction, context.caller, context.session_id));
  return {};
}

void Shard::add_session_end_hook(std::function<void(Transaction&, SessionId)> hook) {
  sessions_->add_end_hook(std::move(hook));
}

void Shard::flush_deferred_writes(Transaction& transaction) {
  for (const auto& hook : flush_hooks_) hook(transaction);
  inodes_.flush_deferred_writes(transaction);
  sessions_->flush_deferred_writes(transaction);
  audit_log_.flush(transaction, get_map().format_version);
}

}  // namespace ridge
