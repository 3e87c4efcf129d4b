#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <deque>
#include <set>

#include "client/namespace/lock_fences.h"
#include "cluster/connection.h"
#include "protocol/session_messages.h"
#include "runtime/task_group.h"

namespace ridge {

// True for the errors of a mutation that may or may not have taken effect, and that a later attempt can
// avoid.
constexpr bool is_shard_outage(ErrorCode code) {
  return code == ErrorCode::kTimeout || code == ErrorCode::kUnreachable || code == ErrorCode::kNotLeader ||
         code == ErrorCode::kBusy || code == ErrorCode::kSessionExpired;
}

// One client's session. It numbers mutations so that each takes effect once, and keeps the session alive.
// A session that expired is resumed by its next request. Cancel all calls before
// destroying it.
class ShardCaller {
 public:
  using PendingOpen = std::shared_ptr<const void>;

  explicit ShardCaller(ClusterConnection& connection);

  SessionId get_session_id() const { return session_id_; }
  ClusterConnection& get_connection() { return connection_; }
  LockFences& get_lock_fences() { return lock_fences_; }

  // Fills `request.header`, except for its credentials, and calls the shard. After cancellation, kTimeout,
  // kUnreachable or kSessionExpired the request may or may not have taken effect.
  template <RpcRequest Request>
  Task<Result<typename Request::Reply>> call_mutation(ShardId shard_id, Request request) {
    co_return co_await send_mutation(shard_id, request);
  }

  // The same for a request that the caller keeps. If `is_fenced`, it fails with kIo while a lock of
  // LockFences::list_fences() is lost. `pending_open` is the request's result of begin_open().
  template <RpcRequest Request>
  Task<Result<typename Request::Reply>> send_mutation(ShardId shard_id, Request& request,
                                                      bool is_fenced = true,
                                                      PendingOpen* pending_open = nullptr) {
    const uint64_t released_count = released_orphan_count_;
    auto reply = co_await attempt_mutation(shard_id, request, is_fenced);
    if (!reply.has_error_code(ErrorCode::kQuotaExceeded) || released_count == closed_orphan_count_)
      co_return reply;
    // A pending open would hold back the reports.
    const bool is_opening = pending_open != nullptr && std::exchange(*pending_open, nullptr) != nullptr;
    co_await wait_for_orphan_releases();
    if (is_opening) *pending_open = begin_open(shard_id);
    co_return co_await attempt_mutation(shard_id, request, is_fenced);
  }

  // The same for a request that is safe to retry, and so needs no sequence number.
  template <RpcRequest Request>
  Task<Result<typename Request::Reply>> call_read(ShardId shard_id, Request request) {
    request.header.session_id = session_id_;
    prepare_request(shard_id, request);
    return connection_.call_shard(shard_id, request);
  }

  // Returns kIo if a lock of LockFences::list_fences() is lost. It asks the shards that have not answered in
  // the last second.
  Task<Status> check_fences(uint32_t user_id, InodeId inode_id = {});

  // Each mutation notifies it. A request that a waiter then sends shares that mutation's log write.
  Condition& get_mutation_condition(ShardId shard_id) { return get_shard_session(shard_id).mutation_started; }

  // Keep the result from before a request that may open a file is sent, until add_open_reference() or its
  // failure. The shard keeps the file for that long, however late the reply is.
  [[nodiscard]] PendingOpen begin_open(ShardId shard_id) { return get_shard_session(shard_id).new_opens; }
  // Reference counts the files that the keep-alives report as open. Neither call sends anything.
  void add_open_reference(InodeId inode_id);
  void remove_open_reference(InodeId inode_id);
  // The next keep-alive reports that the file was opened or read without a request.
  void record_leased_use(InodeId inode_id) {
    get_shard_session(get_shard_id(inode_id)).leased_use_numbers[inode_id] = ++leased_use_count_;
  }
  // Sends a ReportCloseRequest, unless the file is still open. If a request in progress may open it, a later
  // call for the same shard sends it. A process can end without closing its session, as the workers of
  // Python's multiprocessing do.
  Task<Status> report_close(InodeId inode_id);
  // The requests for the opened file carry the reply's capabilities until its last reference is removed.
  void record_capabilities(const InodeReply& reply);
  // If the file is open and has no name, its close is reported at once.
  void record_orphan(const Attributes& attributes);
  // For RemoveReply::is_charged_until_close. The close is reported at once, now or when it happens.
  void record_charged_orphan(InodeId inode_id);
  // Call it after an unlink. If the cluster needs the space, the shards learn sooner which files are closed.
  void expedite_close_reports();
  bool is_open(InodeId inode_id) const { return open_reference_counts_.contains(inode_id); }
  // True if the shard's leader has answered none of the last few keep-alives, or gets none.
  bool may_lose_session(ShardId shard_id);
  // Includes the shard in keep-alives and in close(), until it has been idle for a minute. call_mutation()
  // does this itself.
  void join_shard(ShardId shard_id);
  // Rises whenever the client lets its session on the shard expire.
  uint64_t get_idle_count(ShardId shard_id) const {
    const auto session = shard_sessions_.find(shard_id);
    return session == shard_sessions_.end() ? 0 : session->second->idle_count;
  }

  // From then on each open with write access asks for a range lease.
  void enable_range_leases() { uses_range_leases_ = true; }
  bool uses_range_leases() const { return uses_range_leases_; }
  // Returns a higher value for LeaseRangeRequest::open_number or RangeRelease::open_number.
  uint64_t take_open_number() { return ++last_open_number_; }
  // The next request to the file's shard carries `release`, within a few milliseconds. If that request is
  // lost, the leases end with a recall, or with the file's entry in the shard's OpenTable.
  void queue_range_release(RangeRelease release);

  // A commit under a range lease that has failed with an unknown outcome may still be in flight. This returns
  // once the shard refuses all such commits. Call it before a range lease ends.
  Task<> wait_for_abandoned_commits(ShardId shard_id);

  // Returns the number of calls of each method. Keep-alives, renewals and polls are not counted.
  const absl::btree_map<MethodId, uint64_t>& get_request_counts() const { return request_counts_; }

  // Releases the session on every shard that it used, waiting at most a few seconds. No call may be running.
  Task<> close();

 private:
  static constexpr Duration kInheritanceTimeout = 60s;

  struct ShardSession {
    bool is_window_full() const { return is_finished.size() + 1 >= kSequenceWindow; }

    uint64_t acknowledged_sequence = 0;
    std::deque<bool> is_finished;                   // For each later sequence number that was issued.
    absl::btree_set<uint64_t> abandoned_sequences;  // For the RequestHeader.
    // The commits of wait_for_abandoned_commits(), and those of them that can no longer take effect.
    uint64_t abandoned_commit_count = 0;
    uint64_t fenced_commit_count = 0;
    Condition commits_fenced;
    uint64_t minimum_issue_time_s = 0;
    Condition window_advanced;
    Condition mutation_started;
    // The last thread that answered a keep-alive as the shard's leader, and the keep-alives sent since.
    std::optional<Address> leader_address;
    uint64_t unanswered_report_count = 0;
    TimePoint last_use_time = get_time();
    bool is_idle = false;
    uint64_t idle_count = 0;

    // `received_timestamp` becomes `complete_until` once the opens that began before its arrival have ended.
    LeaderTimestamp complete_until;
    std::optional<LeaderTimestamp> received_timestamp;
    std::weak_ptr<const void> earlier_opens;
    PendingOpen new_opens = std::make_shared<char>();
    std::deque<InodeId> unreported_close_ids;
    absl::btree_map<InodeId, uint64_t> leased_use_numbers;  // Of the last use of each file.

    // Orphans are the files that this client saw without a name. They count in quotas until the shard
    // learns of their close.
    uint64_t closed_orphan_count = 0;
    uint64_t received_orphan_count = 0;  // Closed before `received_timestamp`.
    uint64_t reported_orphan_count = 0;  // Closed before `complete_until`.
    uint64_t released_orphan_count = 0;
  };

  struct FileCapabilities {
    uint64_t open_capability = 0;
    uint64_t lookup_capability = 0;
    uint64_t reference_capability = 0;
  };

  // Those of ShardSession when a report was made.
  struct OrphanCounts {
    uint64_t closed_count = 0;
    uint64_t reported_count = 0;
  };
  using OrphanCountsByShard = absl::btree_map<ShardId, OrphanCounts>;

  // Holds a sequence number, and acknowledges it when it is destroyed.
  class PendingMutation {
   public:
    explicit PendingMutation(ShardSession& session);
    PendingMutation(const PendingMutation&) = delete;
    ~PendingMutation();
    uint64_t get_sequence() const { return sequence_; }
    // Without this call the mutation counts as abandoned.
    void mark_as_answered() { is_answered_ = true; }

   private:
    ShardSession& session_;
    uint64_t sequence_;
    bool is_answered_ = false;
  };

  struct PendingReleases {
    TimePoint deadline;
    std::vector<RangeRelease> releases;
  };

  template <RpcRequest Request>
  void prepare_request(ShardId shard_id, Request& request) {
    ++request_counts_[Request::kMethod];
    if (shard_sessions_.contains(shard_id)) join_shard(shard_id);
    if constexpr (!requires { request.directory_id; }) request.header.credentials.assumed_path.clear();
    request.header.range_releases = take_range_releases(shard_id);
    if constexpr (requires { request.open; }) {
      request.open.close_report_count = close_report_count_;
      if (request.open.should_lease_whole_file) request.open.open_number = take_open_number();
    }
    if constexpr (requires { request.inode_id; }) add_capabilities(request.inode_id, request.header);
  }

  template <RpcRequest Request>
  Task<Result<typename Request::Reply>> attempt_mutation(ShardId shard_id, Request& request, bool is_fenced) {
    if (is_fenced && lock_fences_.has_unknown_holders())
      RIDGE_CO_TRY(co_await lock_fences_.wait_for_inherited_holders(kInheritanceTimeout));
    InodeId inode_id{};
    if constexpr (requires { request.inode_id; }) inode_id = request.inode_id;
    request.header.lock_fences = is_fenced
                                     ? lock_fences_.list_fences(request.header.credentials.user_id, inode_id)
                                     : std::vector<SessionFence>();
    ShardSession& session = get_shard_session(shard_id);
    while (session.is_window_full()) co_await session.window_advanced.wait();
    session.mutation_started.notify_all();
    std::optional<PendingMutation> pending(std::in_place, session);
    fill_header(session, pending->get_sequence(), request.header);
    prepare_request(shard_id, request);
    auto reply = co_await connection_.call_shard(shard_id, request);
    if constexpr (requires { reply->is_pending; }) {
      while (reply && reply->is_pending) reply = co_await connection_.call_shard(shard_id, request);
    }
    const bool is_answered = reply || !is_shard_outage(reply.error().code);
    if (is_answered) pending->mark_as_answered();
    pending.reset();
    if (reply) {
      for (const uint64_t sequence : request.header.abandoned_sequences)
        session.abandoned_sequences.erase(sequence);
    }
    if constexpr (requires { request.lease_incarnation; }) {
      if (!is_answered && request.lease_incarnation != 0) abandon_commit(shard_id);
    }
    if constexpr (requires { reply->attributes; }) {
      if (reply) record_orphan_change(reply->attributes);
    }
    if (reply.has_error_code(ErrorCode::kSessionExpired)) co_await update_minimum_issue_time(shard_id);
    co_return reply;
  }

  void abandon_commit(ShardId shard_id);
  Task<> fence_abandoned_commits(ShardId shard_id);
  std::vector<RangeRelease> take_range_releases(ShardId shard_id);
  Task<> send_overdue_releases();
  Task<> send_releases(ShardId shard_id);
  void record_orphan_change(const Attributes& attributes);
  void record_orphan_close(InodeId inode_id);
  // Waits, for a few keep-alive intervals at most, until the shards know of the earlier closes of orphans.
  Task<> wait_for_orphan_releases();
  void expedite_reports();
  ShardSession& get_shard_session(ShardId shard_id);
  void fill_header(const ShardSession& session, uint64_t sequence, RequestHeader& header) const;
  void add_capabilities(InodeId inode_id, RequestHeader& header) const;
  Task<> update_minimum_issue_time(ShardId shard_id);
  Task<Status> send_close_report(InodeId inode_id);
  Task<> close_shard_session(ShardId shard_id);
  SessionReport make_report(ShardId shard_id, ShardSession& session);
  void update_idle_state(const SessionReport& report, ShardSession& session);
  std::set<Address> list_report_addresses(ShardId shard_id, const ShardSession& session) const;
  Task<> send_keep_alives();
  Task<> send_keep_alive(Address address, KeepAliveRequest request, OrphanCountsByShard orphan_counts);

  ClusterConnection& connection_;
  SessionId session_id_;
  absl::btree_map<ShardId, std::unique_ptr<ShardSession>> shard_sessions_;
  absl::btree_map<InodeId, uint32_t> open_reference_counts_;
  absl::btree_map<InodeId, FileCapabilities> open_capabilities_;
  std::set<InodeId> open_orphan_ids_;
  uint64_t close_report_count_ = 0;
  uint64_t leased_use_count_ = 0;
  // The sums over all shards.
  uint64_t closed_orphan_count_ = 0;
  uint64_t released_orphan_count_ = 0;
  Condition orphans_released_;
  LockFences lock_fences_{connection_};
  absl::btree_map<SessionFence, TimePoint> fence_confirmation_times_;
  int expedited_report_count_ = 0;
  Condition reports_expedited_;
  bool uses_range_leases_ = false;
  uint64_t last_open_number_ = 0;
  absl::btree_map<ShardId, PendingReleases> pending_releases_;
  absl::btree_map<MethodId, uint64_t> request_counts_;
  TaskGroup release_calls_;
  TaskGroup release_timer_;
  TaskGroup tasks_;
};

}  // namespace ridge
