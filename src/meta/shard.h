#pragma once

// The state of a shard's leader for one term, and the way that every request runs as a transaction.

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "audit/audit_log.h"
#include "cluster/connection.h"
#include "meta/acknowledgement_gate.h"
#include "meta/fence_checker.h"
#include "meta/file_read_table.h"
#include "meta/inode_table.h"
#include "meta/open_table.h"
#include "meta/permissions.h"
#include "meta/shard_options.h"
#include "protocol/receipt_authority.h"
#include "replica/transaction.h"
#include "rpc/capability.h"

namespace ridge {

class AncestorChecker;
class AuditScope;
class IntentLocks;
class LifecycleIndex;
class LockHolders;
class PathValidator;
class QuotaEnforcer;
class RequestScheduler;
class SessionTable;

// Valid inside one transaction.
struct RequestContext {
  Transaction& transaction;
  const Caller& caller;
  SessionId session_id;
  WallTime now;
};

// A request body validates first and then writes, because an error does not undo writes. It must not suspend.
template <typename Reply>
using RequestBody = absl::FunctionRef<Result<Reply>(RequestContext&)>;

// The wait until a request's result may be revealed. A handler that receives one ends without waiting, and
// its caller waits with only the encoded reply. The handler's large frames are then reused while they are in
// the CPU's cache.
using ReplyBarrier = std::optional<Task<>>;

// With a `barrier`, the methods below store their final wait in it, so their result must go only into the
// reply. `subject_id` is the inode that the request names by number, or InodeId{}. A user key gets
// kPermissionDenied if it may not search the directories above it. All arguments must outlive the task, so
// call them as `co_return co_await shard.run_mutation<Reply>(...)`.
class Shard {
 public:
  Shard(Leadership& leadership, ClusterConnection& connection, const ShardOptions& options,
        const ClusterSecret& cluster_secret);
  ~Shard();

  ShardId get_id() const { return id_; }
  Leadership& get_leadership() { return leadership_; }
  ClusterConnection& get_connection() { return connection_; }
  const ClusterMap& get_map() const { return *connection_.get_map(); }
  const ShardOptions& get_options() const { return options_; }
  InodeTable& get_inodes() { return inodes_; }
  LeaseTable& get_leases() { return leases_; }
  SessionTable& get_sessions() { return *sessions_; }
  LockHolders& get_lock_holders() { return *lock_holders_; }
  OpenTable& get_opens() { return opens_; }
  FileReadTable& get_file_reads() { return file_reads_; }
  IntentLocks& get_intent_locks() { return *intent_locks_; }
  QuotaEnforcer& get_quotas() { return *quotas_; }
  LifecycleIndex& get_lifecycle() { return *lifecycle_; }
  AuditLog& get_audit_log() { return audit_log_; }
  const CapabilityAuthority& get_capabilities() const { return capabilities_; }
  const ReceiptAuthority& get_receipts() const { return receipts_; }
  // Lets a user key read the blobs of `chunks`, so the caller has checked its read access to the file.
  // Only the file's owner gets them for earlier contents, which may date from a stricter mode.
  void add_read_capabilities(const Identity& identity, uint32_t owner_user_id,
                             std::vector<Chunk>& chunks) const;

  // Runs `body` as one transaction, unless the request already has a stored result, and returns once the
  // result is durable. It stores the result unless is_transient_error() holds. The reply has no ByteChain.
  template <typename Reply>
  Task<Result<Reply>> run_mutation(const Identity& identity, const RequestHeader& header, InodeId subject_id,
                                   RequestBody<Reply> body, ReplyBarrier* barrier = nullptr);

  // Runs `body` as one transaction, and returns once its result may be revealed. `body` may write, if running
  // it again for a retry is harmless.
  template <typename Reply>
  Task<Result<Reply>> run_read(const Identity& identity, const RequestHeader& header, InodeId subject_id,
                               RequestBody<Reply> body, ReplyBarrier* barrier = nullptr);

  // run_mutation() for a body that encodes its reply itself.
  Task<Result<std::string>> run_encoded_mutation(const Identity& identity, const RequestHeader& header,
                                                 InodeId subject_id, RequestBody<std::string> body,
                                                 ReplyBarrier* barrier = nullptr);
  // For a mutation that the leader starts itself, and that is harmless to repeat. With this very object as
  // its identity, it needs no session, and its result is not stored.
  const Identity& get_internal_identity() const { return internal_identity_; }
  // Applies `header.range_releases`. run_mutation() and run_read() call it.
  void release_range_leases(const Identity& identity, const RequestHeader& header);
  // Returns kPermissionDenied if `caller` has a user key and may not search a directory above the inode.
  Task<Status> check_reachability(const Caller& caller, InodeId inode_id);

  Task<Result<EmptyReply>> handle_recall_fences(const Identity& identity, RecallFencesRequest request);

  // While `status` is an error, run_mutation() and run_read() return it without running their bodies.
  void set_admission_status(Status status) { admission_status_ = std::move(status); }

  // True if run_mutation() would not run its body. A request that prepares asynchronously skips the
  // preparation then. Either way it ends in run_mutation(), whose body also returns the preparation's error.
  bool has_stored_result(const RequestHeader& header);

  // True from the session's first mutation until it is closed or expires. Correct from the start of the term.
  bool is_session_alive(SessionId session_id) const;
  // Makes the session alive from inside a run_read() body.
  Status activate_session(RequestContext& context);
  // `hook` runs in the transaction that closes or expires a session. An expired session may come back.
  void add_session_end_hook(std::function<void(Transaction&, SessionId)> hook);

  // `hook` runs when a log entry is sealed, as LeaderService::flush_deferred_writes() does.
  void add_flush_hook(std::function<void(Transaction&)> hook) { flush_hooks_.push_back(std::move(hook)); }
  void flush_deferred_writes(Transaction& transaction);
  // Null before the first backup.
  AcknowledgementGate* get_acknowledgement_gate() { return acknowledgement_gate_; }
  void set_acknowledgement_gate(AcknowledgementGate& gate) { acknowledgement_gate_ = &gate; }
  void set_path_validator(PathValidator& validator) { path_validator_ = &validator; }
  void set_scheduler(RequestScheduler& scheduler) { scheduler_ = &scheduler; }
  // Only for handlers of requests.
  RequestScheduler& get_scheduler() { return *scheduler_; }
  // Suspends before a short step of a scan that no repair waits for. Such scans yield to clients.
  Task<> wait_for_scan_turn();

 private:
  friend class AuditScope;

  struct PendingResult {
    LeaseTable::Dependencies dependencies;
    SessionId session_id{};
    uint64_t inode_version = 0;
    bool is_mutation = false;
    bool is_success = false;
  };

  template <typename Reply>
  static Result<Reply> decode_result(const Result<std::string>& stored);

  // Runs `body` for a request that is new, and again after it waited for an intent lock. `body` returns the
  // encoded reply. Returns the stored result, if there is one, or the error that stopped `body` from running.
  Task<std::optional<Result<std::string>>> run_encoded(const Identity& identity, const RequestHeader& header,
                                                       InodeId subject_id, bool is_mutation,
                                                       RequestBody<std::string> body, ReplyBarrier* barrier);
  Task<> wait_until_revealable(Task<> commit, PendingResult result);

  // The transaction of run_encoded(). Sets `is_replay` if it returns a stored result or a refusal.
  Result<std::string> execute_mutation(RequestContext& context, const RequestHeader& header,
                                       RequestBody<std::string> body, bool& is_replay);

  ShardId id_;
  Leadership& leadership_;
  ClusterConnection& connection_;
  ShardOptions options_;
  const Identity internal_identity_{.role = Role::kServer};
  FenceChecker fence_checker_{id_, connection_, options_.session_timeout};
  OpenTable opens_;
  FileReadTable file_reads_;
  LeaseTable leases_{leadership_, connection_, options_, opens_};
  InodeTable inodes_{leases_};
  std::unique_ptr<IntentLocks> intent_locks_;
  std::unique_ptr<AncestorChecker> ancestor_checker_;
  std::vector<std::function<void(Transaction&)>> flush_hooks_;
  AcknowledgementGate* acknowledgement_gate_ = nullptr;
  PathValidator* path_validator_ = nullptr;
  RequestScheduler* scheduler_ = nullptr;
  Status admission_status_;
  std::unique_ptr<SessionTable> sessions_;
  std::unique_ptr<LockHolders> lock_holders_;
  CapabilityAuthority capabilities_;
  ReceiptAuthority receipts_;
  AuditLog audit_log_;
  absl::flat_hash_map<const RequestHeader*, const AuditScope*> audit_scopes_;
  std::unique_ptr<QuotaEnforcer> quotas_;
  std::unique_ptr<LifecycleIndex> lifecycle_;
};

template <typename Reply>
Result<Reply> Shard::decode_result(const Result<std::string>& stored) {
  if (!stored) return stored.error();
  return decode<Reply>(*stored);
}

template <typename Reply>
Task<Result<Reply>> Shard::run_mutation(const Identity& identity, const RequestHeader& header,
                                        InodeId subject_id, RequestBody<Reply> body, ReplyBarrier* barrier) {
  std::optional<Result<Reply>> result;
  const auto encode_reply = [&](RequestContext& context) -> Result<std::string> {
    if (!result.emplace(body(context))) return result->error();
    return encode(**result);
  };
  const auto stored = co_await run_encoded(identity, header, subject_id, true, encode_reply, barrier);
  Result<Reply> reply = stored ? decode_result<Reply>(*stored) : std::move(*result);
  if constexpr (requires { reply->is_invalidation_pending; }) {
    if (reply && header.defers_invalidation_wait)
      reply->is_invalidation_pending =
          leases_.is_invalidation_pending(reply->attributes.inode_id, header.session_id);
  }
  co_return reply;
}

template <typename Reply>
Task<Result<Reply>> Shard::run_read(const Identity& identity, const RequestHeader& header, InodeId subject_id,
                                    RequestBody<Reply> body, ReplyBarrier* barrier) {
  std::optional<Result<Reply>> result;
  const auto keep_reply = [&](RequestContext& context) -> Result<std::string> {
    if (!result.emplace(body(context))) return result->error();
    return std::string();
  };
  const auto refusal = co_await run_encoded(identity, header, subject_id, false, keep_reply, barrier);
  co_return refusal ? decode_result<Reply>(*refusal) : std::move(*result);
}

}  // namespace ridge
