#include "client/namespace/shard_caller.h"

#include <algorithm>
#include <array>
#include <bit>

#include "base/simulation_hooks.h"
#include "client/namespace/lock_coverage.h"
#include "cluster/map_changes.h"
#include "protocol/lease_messages.h"

namespace ridge {
namespace {

constexpr Duration kCloseTimeout = 3s;
constexpr Duration kCloseReportTimeout = 200ms;
// Only the keep-alives report older closes.
constexpr size_t kMaxUnreportedCloseCount = 1024;
// Far below the session timeout, which a confirmation restarts.
constexpr Duration kFenceCacheTime = 1s;
constexpr Duration kAbandonRetryDelay = 100ms;
constexpr Duration kMinKeepAliveInterval = 50ms;
// The keep-alives omit a shard after this time without a use, and the session there expires. It outlasts the
// leases, and the reports that end the opens.
constexpr Duration kIdleTimeout = (4 + RIDGE_STEP_SIZE(16)) * kKeepAliveInterval;
// A client that stops with an unsent release delays other writers of the file until its session expires.
constexpr Duration kMaxReleaseDelay = 5ms;
// With more free space on an average target, writers cannot use it up between two keep-alives.
constexpr uint64_t kLowSpaceBytes = 512 * kMiB;

SessionId generate_session_id() {
  std::array<char, sizeof(SessionId)> bytes{};
  get_runtime().fill_secure_random(bytes);
  return SessionId{std::bit_cast<uint64_t>(bytes) | 1};
}

bool has_pending_opens(const auto& session) {
  return session.new_opens.use_count() > 1 || !session.earlier_opens.expired();
}

}  // namespace

ShardCaller::PendingMutation::PendingMutation(ShardSession& session)
    : session_(session), sequence_(session.acknowledged_sequence + session.is_finished.size() + 1) {
  session_.is_finished.push_back(false);
}

ShardCaller::PendingMutation::~PendingMutation() {
  session_.is_finished[sequence_ - session_.acknowledged_sequence - 1] = true;
  if (!session_.is_finished.front()) {
    if (!is_answered_) session_.abandoned_sequences.insert(sequence_);
    return;
  }
  for (; !session_.is_finished.empty() && session_.is_finished.front(); session_.is_finished.pop_front()) {
    ++session_.acknowledged_sequence;
  }
  auto& abandoned = session_.abandoned_sequences;
  abandoned.erase(abandoned.begin(), abandoned.upper_bound(session_.acknowledged_sequence));
  session_.window_advanced.notify_all();
}

ShardCaller::ShardCaller(ClusterConnection& connection)
    : connection_(connection), session_id_(generate_session_id()) {}

ShardCaller::ShardSession& ShardCaller::get_shard_session(ShardId shard_id) {
  std::unique_ptr<ShardSession>& session = shard_sessions_[shard_id];
  if (session == nullptr) {
    session = std::make_unique<ShardSession>();
    if (tasks_.size() == 0) tasks_.spawn(send_keep_alives());
  }
  return *session;
}

void ShardCaller::join_shard(ShardId shard_id) {
  ShardSession& session = get_shard_session(shard_id);
  session.last_use_time = get_time();
  session.is_idle = false;
}

bool ShardCaller::may_lose_session(ShardId shard_id) {
  const ShardSession& session = get_shard_session(shard_id);
  return session.is_idle || session.unanswered_report_count > 2;
}

void ShardCaller::update_idle_state(const SessionReport& report, ShardSession& session) {
  if ((!report.open_inode_ids.empty() && !RIDGE_IS_BUG_PLANTED("idle-session-ignores-open-files")) ||
      !session.is_finished.empty() || session.new_opens.use_count() > 1 || !session.earlier_opens.expired() ||
      session.unanswered_report_count > 0 || lock_fences_.has_fence_on_shard(report.shard_id))
    session.last_use_time = get_time();
  if (get_time() < session.last_use_time + kIdleTimeout) return;
  RIDGE_RECORD_BRANCH("keep-alives ended on an idle shard");
  session.is_idle = true;
  ++session.idle_count;
}

void ShardCaller::fill_header(const ShardSession& session, uint64_t sequence, RequestHeader& header) const {
  header.session_id = session_id_;
  header.sequence = sequence;
  header.acknowledged_sequence = session.acknowledged_sequence;
  header.abandoned_sequences.assign(session.abandoned_sequences.begin(), session.abandoned_sequences.end());
  header.issue_time_s =
      std::max({get_wall_time_s(), connection_.get_root_wall_time_s(), session.minimum_issue_time_s});
}

void ShardCaller::abandon_commit(ShardId shard_id) {
  ShardSession& session = get_shard_session(shard_id);
  if (session.abandoned_commit_count++ == session.fenced_commit_count)
    tasks_.spawn(fence_abandoned_commits(shard_id));
}

Task<> ShardCaller::fence_abandoned_commits(ShardId shard_id) {
  ShardSession& session = get_shard_session(shard_id);
  while (session.fenced_commit_count < session.abandoned_commit_count) {
    const uint64_t commit_count = session.abandoned_commit_count;
    AbandonMutationsRequest request;
    if (co_await attempt_mutation(shard_id, request, /*is_fenced=*/false)) {
      session.fenced_commit_count = commit_count;
      session.commits_fenced.notify_all();
    } else {
      co_await sleep_for(kAbandonRetryDelay);
    }
  }
}

Task<> ShardCaller::wait_for_abandoned_commits(ShardId shard_id) {
  ShardSession& session = get_shard_session(shard_id);
  for (const uint64_t count = session.abandoned_commit_count; session.fenced_commit_count < count;)
    co_await session.commits_fenced.wait();
}

void ShardCaller::record_capabilities(const InodeReply& reply) {
  const InodeId inode_id = reply.attributes.inode_id;
  if (reply.open_capability != 0) open_capabilities_[inode_id].open_capability = reply.open_capability;
  if (reply.lookup_capability != 0) open_capabilities_[inode_id].lookup_capability = reply.lookup_capability;
  if (reply.reference_capability != 0)
    open_capabilities_[inode_id].reference_capability = reply.reference_capability;
}

void ShardCaller::add_capabilities(InodeId inode_id, RequestHeader& header) const {
  const auto entry = open_capabilities_.find(inode_id);
  if (entry == open_capabilities_.end()) return;
  header.open_capability = entry->second.open_capability;
  header.lookup_capability = entry->second.lookup_capability;
}

Task<Status> ShardCaller::check_fences(uint32_t user_id, InodeId inode_id) {
  absl::erase_if(fence_confirmation_times_,
                 [](const auto& entry) { return get_time() >= entry.second + kFenceCacheTime; });
  if (inode_id == InodeId{}) inode_id = kReadWithoutLockedFile;
  for (const SessionFence& fence : lock_fences_.list_fences(user_id, inode_id)) {
    if (fence_confirmation_times_.contains(fence)) continue;
    const TimePoint start_time = get_time();
    RIDGE_CO_TRY(co_await connection_.call_shard(fence.shard_id, ConfirmFenceRequest{session_id_, fence}));
    fence_confirmation_times_[fence] = start_time;
  }
  co_return {};
}

Task<> ShardCaller::update_minimum_issue_time(ShardId shard_id) {
  const Result<GetMinimumIssueTimeReply> reply =
      co_await connection_.call_shard(shard_id, GetMinimumIssueTimeRequest{});
  if (reply) get_shard_session(shard_id).minimum_issue_time_s = reply->issue_time_s;
}

void ShardCaller::add_open_reference(InodeId inode_id) {
  join_shard(get_shard_id(inode_id));
  ++open_reference_counts_[inode_id];
}

void ShardCaller::remove_open_reference(InodeId inode_id) {
  const auto count = open_reference_counts_.find(inode_id);
  RIDGE_ASSERT(count != open_reference_counts_.end(), "inode {} is not open", inode_id);
  if (--count->second > 0) return;
  open_reference_counts_.erase(count);
  open_capabilities_.erase(inode_id);
  lock_fences_.remove_fence(inode_id);
  if (open_orphan_ids_.erase(inode_id) > 0) record_orphan_close(inode_id);
}

void ShardCaller::record_charged_orphan(InodeId inode_id) {
  if (is_open(inode_id))
    open_orphan_ids_.insert(inode_id);
  else if (has_pending_opens(get_shard_session(get_shard_id(inode_id))))
    record_orphan_close(inode_id);  // report_close() has to wait.
}

void ShardCaller::record_orphan_close(InodeId inode_id) {
  ++get_shard_session(get_shard_id(inode_id)).closed_orphan_count;
  ++closed_orphan_count_;
  expedite_reports();
}

void ShardCaller::queue_range_release(RangeRelease release) {
  pending_releases_
      .try_emplace(get_shard_id(release.inode_id), PendingReleases{get_time() + kMaxReleaseDelay})
      .first->second.releases.push_back(release);
  if (release_timer_.size() == 0) release_timer_.spawn(send_overdue_releases());
}

std::vector<RangeRelease> ShardCaller::take_range_releases(ShardId shard_id) {
  const auto entry = pending_releases_.extract(shard_id);
  return entry ? std::move(entry.mapped().releases) : std::vector<RangeRelease>();
}

Task<> ShardCaller::send_overdue_releases() {
  while (!pending_releases_.empty()) {
    const auto& [shard_id, pending] = *std::ranges::min_element(
        pending_releases_, {}, [](const auto& entry) { return entry.second.deadline; });
    if (const Duration delay = pending.deadline - get_time(); delay > Duration::zero()) {
      co_await sleep_for(delay);
    } else {
      release_calls_.spawn(send_releases(shard_id));
    }
  }
}

Task<> ShardCaller::send_releases(ShardId shard_id) {
  std::ignore = co_await call_read(shard_id, ReleaseRangesRequest{});
}

void ShardCaller::record_orphan_change(const Attributes& attributes) {
  if (attributes.link_count > 0) open_orphan_ids_.erase(attributes.inode_id);
  record_orphan(attributes);
}

void ShardCaller::record_orphan(const Attributes& attributes) {
  if (attributes.link_count == 0 && attributes.size > 0 && is_open(attributes.inode_id))
    open_orphan_ids_.insert(attributes.inode_id);
}

Task<> ShardCaller::wait_for_orphan_releases() {
  const TimePoint deadline = get_time() + 4 * kKeepAliveInterval;
  std::vector<std::pair<const ShardSession*, uint64_t>> closed_counts;
  closed_counts.reserve(shard_sessions_.size());
  for (const auto& [shard_id, session] : shard_sessions_)
    closed_counts.emplace_back(session.get(), session->closed_orphan_count);
  for (const auto& [session, closed_count] : closed_counts) {
    while (session->released_orphan_count < closed_count) {
      if (!co_await orphans_released_.wait_until(deadline)) co_return;
    }
  }
}

void ShardCaller::expedite_close_reports() {
  if (expedited_report_count_ == 0) {
    const std::vector<TargetInfo>& targets = connection_.get_map()->targets;
    uint64_t available_bytes = 0;
    for (const TargetInfo& target : targets) {
      if (is_target_writable(target)) available_bytes += target.available_bytes;
      if (available_bytes > kLowSpaceBytes * targets.size()) return;
    }
  }
  expedite_reports();
}

void ShardCaller::expedite_reports() {
  // The first reply brings the timestamp with which the second report releases the files.
  expedited_report_count_ = 2;
  reports_expedited_.notify_all();
}

Task<Status> ShardCaller::report_close(InodeId inode_id) {
  ShardSession& session = get_shard_session(get_shard_id(inode_id));
  session.unreported_close_ids.push_back(inode_id);
  if (session.unreported_close_ids.size() > kMaxUnreportedCloseCount)
    session.unreported_close_ids.pop_front();
  if (has_pending_opens(session)) co_return {};
  std::vector<Task<Status>> reports;
  for (const InodeId closed_id : std::exchange(session.unreported_close_ids, {})) {
    if (!is_open(closed_id)) reports.push_back(send_close_report(closed_id));
  }
  const std::vector<Status> statuses = co_await when_all(std::move(reports));
  for (const Status& status : statuses) RIDGE_CO_TRY(status);
  co_return {};
}

Task<Status> ShardCaller::send_close_report(InodeId inode_id) {
  const ReportCloseRequest request{.inode_id = inode_id, .close_report_count = ++close_report_count_};
  const auto reply = co_await with_timeout(kCloseReportTimeout, call_read(get_shard_id(inode_id), request));
  if (!reply) co_return make_error(ErrorCode::kTimeout, "the close report of inode {} timed out", inode_id);
  RIDGE_CO_TRY(*reply);
  co_return {};
}

SessionReport ShardCaller::make_report(ShardId shard_id, ShardSession& session) {
  if (session.received_timestamp && session.earlier_opens.expired()) {
    session.complete_until = *std::exchange(session.received_timestamp, std::nullopt);
    session.reported_orphan_count = session.received_orphan_count;
  }
  SessionReport report{shard_id, session.acknowledged_sequence, session.complete_until};
  // The end of an open ends its range leases.
  if (session.fenced_commit_count < session.abandoned_commit_count) report.complete_until = {};
  for (auto open = open_reference_counts_.lower_bound(make_inode_id(shard_id, 0));
       open != open_reference_counts_.end() && get_shard_id(open->first) == shard_id; ++open) {
    report.open_inode_ids.push_back(open->first);
    if (const auto entry = open_capabilities_.find(open->first); entry != open_capabilities_.end()) {
      report.reference_capabilities.resize(report.open_inode_ids.size());
      report.reference_capabilities.back() = entry->second.reference_capability;
    }
  }
  if (RIDGE_IS_BUG_PLANTED("leased-use-not-reported")) return report;
  for (const auto& [inode_id, use_number] : session.leased_use_numbers)
    report.used_inode_ids.push_back(inode_id);
  return report;
}

// The map has the intended replicas, the preferred leader first. While they move, any other node can be the
// leader.
std::set<Address> ShardCaller::list_report_addresses(ShardId shard_id, const ShardSession& session) const {
  if (session.leader_address && session.unanswered_report_count == 0) return {*session.leader_address};
  const ClusterMap& map = *connection_.get_map();
  const std::vector<Address> replica_addresses = get_replica_addresses(map, shard_id);
  if (session.unanswered_report_count == 0) return {replica_addresses.front()};
  std::set<Address> addresses(replica_addresses.begin(), replica_addresses.end());
  if (session.leader_address) addresses.insert(*session.leader_address);
  for (const MetaNodeInfo& node : map.meta_nodes) {
    if (!node.is_removed || node.is_up) addresses.insert(get_replica_address(map, node, shard_id));
  }
  return addresses;
}

// One keep-alive covers all shards of a thread. It needs no search for a leader.
Task<> ShardCaller::send_keep_alives() {
  TaskGroup calls;
  while (true) {
    if (expedited_report_count_ == 0) co_await reports_expedited_.wait_for(kKeepAliveInterval);
    if (expedited_report_count_ > 0) {
      co_await sleep_for(kMinKeepAliveInterval);
      --expedited_report_count_;
    }
    const ClusterMap& map = *connection_.get_map();
    absl::btree_map<std::pair<std::string, uint16_t>, std::vector<SessionReport>> reports_by_address;
    OrphanCountsByShard orphan_counts;
    for (const auto& [shard_id, session] : shard_sessions_) {
      if (to_integer(shard_id) >= map.shards.size() || session->is_idle) continue;
      const SessionReport report = make_report(shard_id, *session);
      update_idle_state(report, *session);
      if (session->closed_orphan_count > 0)
        orphan_counts[shard_id] = {session->closed_orphan_count, session->reported_orphan_count};
      for (const Address& address : list_report_addresses(shard_id, *session))
        reports_by_address[{address.host, address.port}].push_back(report);
      ++session->unanswered_report_count;
    }
    for (auto& [address, reports] : reports_by_address) {
      calls.spawn(
          send_keep_alive({address.first, address.second}, {session_id_, std::move(reports)}, orphan_counts));
    }
  }
}

// A failure needs no handling: the session outlasts many intervals.
Task<> ShardCaller::send_keep_alive(Address address, KeepAliveRequest request,
                                    OrphanCountsByShard orphan_counts) {
  const uint64_t reported_use_count = leased_use_count_;
  const Result<KeepAliveReply> reply = co_await connection_.call_node(
      address, kSessionRoute, request,
      {.timeout = 3 * kKeepAliveInterval, .silence_timeout = 2 * kKeepAliveInterval});
  if (!reply || reply->timestamps.size() != request.reports.size()) co_return;
  for (const InodeId inode_id : reply->charged_orphan_ids) record_charged_orphan(inode_id);
  for (size_t index = 0; index < request.reports.size(); ++index) {
    ShardSession& session = *shard_sessions_.at(request.reports[index].shard_id);
    if (reply->timestamps[index].term == 0) continue;
    session.leader_address = address;
    session.unanswered_report_count = 0;
    absl::erase_if(session.leased_use_numbers,
                   [&](const auto& use) { return use.second <= reported_use_count; });
    const OrphanCounts counts = orphan_counts[request.reports[index].shard_id];
    if (reply->timestamps[index].term == request.reports[index].complete_until.term &&
        counts.reported_count > session.released_orphan_count) {
      released_orphan_count_ += counts.reported_count - session.released_orphan_count;
      session.released_orphan_count = counts.reported_count;
      orphans_released_.notify_all();
    }
    if (session.received_timestamp) continue;
    session.received_orphan_count = counts.closed_count;
    // A slow reply may have outlasted the expedited reports.
    if (session.released_orphan_count < session.closed_orphan_count && expedited_report_count_ == 0)
      expedite_reports();
    session.received_timestamp = reply->timestamps[index];
    session.earlier_opens = std::exchange(session.new_opens, std::make_shared<char>());
  }
}

Task<> ShardCaller::close() {
  tasks_.cancel_all();
  release_timer_.cancel_all();
  release_calls_.cancel_all();
  TaskGroup calls;
  for (const auto& [shard_id, session] : shard_sessions_) {
    if (!session->is_idle) calls.spawn(close_shard_session(shard_id));
  }
  calls.spawn(connection_.get_load_reporter().send_report());
  co_await calls.join();
}

// A session that is not closed expires.
Task<> ShardCaller::close_shard_session(ShardId shard_id) {
  CloseSessionRequest request;
  fill_header(*shard_sessions_.at(shard_id), 0, request.header);
  co_await with_timeout(kCloseTimeout, connection_.call_shard(shard_id, request));
}

}  // namespace ridge
