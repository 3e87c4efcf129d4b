#include "meta/namespace/participant.h"

#include <ranges>

#include "base/simulation_hooks.h"
#include "meta/intent_locks.h"
#include "meta/namespace/changes.h"
#include "meta/namespace/namespace.h"
#include "meta/records.h"

namespace ridge {
namespace {

constexpr Duration kQueryInterval = 500ms;
// The store takes values of just under 16 MiB. Only the entries of a directory partition come near this.
constexpr size_t kMaxRecordBytes = 15 * kMiB;

std::string make_prepared_key(const TransactionId& id) {
  return make_key(KeyPrefix::kPreparedTransaction, id.coordinator_id, id.term, id.sequence);
}

}  // namespace

Participant::Participant(Namespace& services) : services_(services) {
  {
    const BackgroundTransaction transaction(services_.shard.get_leadership());
    scan_prefix(*transaction, make_key(KeyPrefix::kPreparedTransaction),
                [&](std::string_view, std::string_view value) {
                  insert_prepared(decode_record<PreparedRecord>(value), get_time());
                });
  }
  tasks_.spawn(resolve_transactions());
}

void Participant::insert_prepared(PreparedRecord record, TimePoint first_query_time) {
  set_intent_locks(services_.shard, record.changes, true);
  const TransactionId transaction_id = record.transaction_id;
  prepared_[transaction_id] = {std::move(record), first_query_time};
  prepared_added_.notify_all();
}

Task<Result<PrepareReply>> Participant::handle_prepare(const Identity& identity, PrepareRequest request) {
  const auto prepare = [&](RequestContext& server_context) -> Result<PrepareReply> {
    TrashTable& trash = services_.lifetime.get_trash();
    if (const auto found = prepared_.find(request.transaction_id); found != prepared_.end()) {
      services_.shard.get_leadership().mark_transaction_as_write();
      recall_leases(services_.shard, found->second.record.changes);
      return PrepareReply{found->second.record.token, trash.get_shared_removal_time()};
    }
    RequestContext context{server_context.transaction, request.caller, SessionId{}, server_context.now};
    for (const EntryChange& change : request.changes.entry_changes) {
      if (services_.shard.get_intent_locks().has_waiting_listing(change.link.directory_id))
        return make_error(ErrorCode::kConflict, "directory inode {} is being listed",
                          change.link.directory_id);
    }
    RIDGE_TRY(check_changes(services_, context, request.changes));
    const uint64_t token = get_runtime().get_random()() | 1;
    PreparedRecord record{request.transaction_id, token, std::move(request.changes)};
    std::string value = encode(record);
    if (value.size() > kMaxRecordBytes) {
      return make_error(ErrorCode::kTooLarge, "the changes for shard {} have {} bytes; the limit is {}",
                        services_.shard.get_id(), value.size(), kMaxRecordBytes);
    }
    recall_leases(services_.shard, record.changes);
    context.transaction.put(make_prepared_key(request.transaction_id), std::move(value));
    insert_prepared(std::move(record), get_time() + kQueryInterval);
    trash.merge_removal_time(request.removal_time);
    return PrepareReply{token, trash.get_shared_removal_time()};
  };
  Shard& shard = services_.shard;
  if (const AcknowledgementGate* gate = shard.get_acknowledgement_gate())
    RIDGE_CO_TRY(gate->check_admission());
  // The directory move lock is the first that an operation takes, so waiting for it cannot deadlock.
  Semaphore::Permit permit;
  const bool is_exclusive = request.changes.locks_directory_moves;
  if ((is_exclusive || request.changes.shares_directory_moves) &&
      !prepared_.contains(request.transaction_id)) {
    permit = co_await shard.get_intent_locks().wait_for_directory_move_lock(is_exclusive);
    // The shared holders share a log write too.
    if (!is_exclusive) permit = {};
  }
  // The DemandTable recognizes a repeated preparation by this number.
  const TransactionId& id = request.transaction_id;
  const RequestHeader header{.sequence = id.sequence * (kMaxShardCount + 1) + to_integer(id.coordinator_id)};
  RIDGE_CO_ASSIGN(const PrepareReply reply,
                  co_await shard.run_read<PrepareReply>(identity, header, InodeId{}, prepare));
  if (AcknowledgementGate* gate = shard.get_acknowledgement_gate()) co_await gate->wait_before_vote();
  co_return reply;
}

void Participant::finish(Transaction& transaction, const TransactionId& transaction_id,
                         uint64_t committed_token) {
  const auto found = prepared_.find(transaction_id);
  if (found == prepared_.end()) return;
  const PreparedRecord record = std::move(found->second.record);
  prepared_.erase(found);
  transaction.erase(make_prepared_key(transaction_id));
  set_intent_locks(services_.shard, record.changes, false);
  if (committed_token != record.token) return;
  const Caller caller;
  RequestContext context{transaction, caller, SessionId{}, get_runtime().get_wall_time()};
  apply_changes(services_, context, record.changes);
}

Task<Result<EmptyReply>> Participant::handle_finish(const Identity& identity, FinishRequest request) {
  co_return co_await services_.shard.run_read<EmptyReply>(
      identity, {}, InodeId{}, [&](RequestContext& context) {
        // The coordinator forgets its decision after the reply, so an earlier finish must be durable too.
        services_.shard.get_leadership().mark_transaction_as_write();
        finish(context.transaction, request.transaction_id, request.committed_token);
        return EmptyReply{};
      });
}

Task<> Participant::wait_for_prepared_transactions() {
  const auto keys = std::views::keys(prepared_);
  for (const TransactionId& transaction_id : std::vector(keys.begin(), keys.end())) {
    for (Backoff backoff(1ms, kQueryInterval); prepared_.contains(transaction_id);) co_await backoff.wait();
  }
}

Task<> Participant::resolve_transactions() {
  while (true) {
    while (prepared_.empty()) co_await prepared_added_.wait();
    co_await sleep_for(kQueryInterval / 2);
    std::vector<std::pair<TransactionId, uint64_t>> due_transactions;
    for (auto& [transaction_id, prepared] : prepared_) {
      if (prepared.next_query_time > get_time()) continue;
      prepared.next_query_time = TimePoint::max();
      due_transactions.emplace_back(transaction_id, prepared.record.token);
    }
    for (const auto& [transaction_id, token] : due_transactions) {
      tasks_.spawn(resolve_transaction(transaction_id, token));
    }
  }
}

Task<> Participant::resolve_transaction(TransactionId transaction_id, uint64_t token) {
  const Result<GetOutcomeReply> outcome = co_await services_.shard.get_connection().call_shard(
      transaction_id.coordinator_id, GetOutcomeRequest{transaction_id, services_.shard.get_id()});
  const auto found = prepared_.find(transaction_id);
  if (found == prepared_.end() || found->second.record.token != token) co_return;
  if (outcome && (outcome->is_decided || RIDGE_IS_BUG_PLANTED("participant-aborts-alone"))) {
    RIDGE_RECORD_BRANCH("prepared transaction resolved by a query");
    const BackgroundTransaction transaction(services_.shard.get_leadership());
    finish(*transaction, transaction_id, outcome->committed_token);
  } else {
    found->second.next_query_time = get_time() + kQueryInterval;
  }
}

}  // namespace ridge
