#include "cluster/connection.h"

#include <spdlog/spdlog.h>

#include "base/allocation_failure.h"
#include "cluster/leader_locator.h"
#include "cluster/map_changes.h"
#include "cluster/rate_limiter.h"
#include "cluster/reachability_reporter.h"
#include "cluster/running_clock.h"
#include "protocol/close_wait.h"
#include "protocol/lease_messages.h"
#include "protocol/mirror_messages.h"
#include "protocol/namespace_messages.h"
#include "protocol/owner_watch_messages.h"
#include "protocol/shard_admin_messages.h"

namespace ridge {
namespace {

// About the time after which the followers elect another leader.
constexpr Duration kLeaderSilenceTimeout = 1200ms;
constexpr Duration kLongPollDuration = 60s;
// Longer than for other calls, because an idle process sends pings for nothing else.
constexpr Duration kLongPollSilenceTimeout = 10s;
// The pause after a change, which bounds the requests of thousands of followers while the map changes often.
constexpr Duration kMinPollInterval = 100ms;
// After this time a search for a leader asks every metadata node, in case replicas are being moved.
constexpr Duration kWideSearchDelay = 2s;

bool is_leader_lost(const Error& error) {
  return error.code == ErrorCode::kNotLeader || error.code == ErrorCode::kUnreachable ||
         error.code == ErrorCode::kTimeout;
}

// These wait for an event, so their duration is no latency.
constexpr std::array kLongPollMethods = {PollRecallsRequest::kMethod, SetLockRequest::kMethod,
                                         TestLockRequest::kMethod,    ConfirmLocksRequest::kMethod,
                                         WaitForFileRequest::kMethod, WaitForShardRequest::kMethod,
                                         PollMailboxRequest::kMethod};

}  // namespace

class ClusterConnection::Implementation {
 public:
  explicit Implementation(ConnectionOptions options)
      : options_(std::move(options)), client_(options_.key, options_.transport) {}

  Task<Status> start() {
    RIDGE_CO_TRY(co_await fetch_map({}, options_.connect_timeout, {}));
    tasks_.spawn(follow_map());
    co_return {};
  }

  Task<Status> refresh_map() {
    // A fetch that is already in progress may have been answered before this call.
    const uint64_t required_fetch_count = finished_fetch_count_ + (is_fetching_ ? 2 : 1);
    requested_fetch_count_ = required_fetch_count;
    if (!is_fetching_) tasks_.spawn(run_requested_fetches());
    while (finished_fetch_count_ < required_fetch_count) co_await fetch_finished_.wait();
    co_return last_fetch_status_;
  }

  Task<Status> require_map_epoch(uint64_t minimum_epoch) {
    if (map_->epoch < minimum_epoch && is_fetching_) co_await fetch_finished_.wait();
    if (map_->epoch >= minimum_epoch) co_return {};
    RIDGE_CO_TRY(co_await refresh_map());
    if (map_->epoch >= minimum_epoch) co_return {};
    co_return make_error(ErrorCode::kInvalidArgument, "map epoch {} is required, but the root group is at {}",
                         minimum_epoch, map_->epoch);
  }

  Task<> wait_for_map_change(uint64_t known_epoch) {
    while (map_->epoch <= known_epoch) co_await map_changed_.wait();
  }

  Task<Result<ReceivedMessage>> call_shard(ShardId shard_id, MethodId method, EncodedMessage request,
                                           Duration timeout, CallOptions call_options, bool is_long_poll) {
    if (shard_id != kRootShard && to_integer(shard_id) >= map_->shards.size()) {
      co_return make_error(ErrorCode::kInvalidArgument, "shard {} does not exist: the cluster has {}",
                           shard_id, map_->get_shard_count());
    }
    LeaderLocator& locator = get_locator(shard_id);
    Duration end_time = clock_.get_running_time() + timeout;
    const auto get_remaining_time = [&] { return end_time - clock_.get_running_time(); };
    std::optional<Address> silent_leader;
    std::optional<Error> busy_error;  // Of the last attempt, if the leader was working on it.
    bool is_waiting_for_closes = false;
    const auto make_timeout_error = [&](const Error& cause) {
      return make_error(ErrorCode::kTimeout, "metadata shard {} gave no result within {} s: {}", shard_id,
                        to_seconds(timeout), cause.message);
    };
    for (Backoff backoff(1ms, 250ms);; co_await backoff.wait()) {
      // Another call's timeout starts a search, which this call has too little time to finish.
      const bool is_search_short = busy_error && get_remaining_time() < kLeaderSilenceTimeout;
      while (!locator.get_leader()) {
        const Status status = co_await locator.find_leader(get_time() + get_remaining_time());
        if (!status && (is_connection_rejected(status.error()) || get_remaining_time() <= 0s))
          co_return is_search_short ? make_timeout_error(*busy_error) : status.error();
      }
      const Address leader = *locator.get_leader();
      // A node that was silent and still leads is overloaded, not lost.
      if (std::exchange(silent_leader, std::nullopt) == leader)
        call_options.silence_timeout = extend_silence_timeout(call_options.silence_timeout);
      call_options.timeout = std::max<Duration>(get_remaining_time(), 1s);
      const TimePoint start_time = get_time();
      const Duration previous_remaining_time = get_remaining_time();
      TimePoint progress_time = start_time;
      call_options.is_extended_by_progress = !is_long_poll;
      call_options.progress_time = &progress_time;
      std::optional<Result<ReceivedMessage>> result = co_await locator.run_call(
          leader, router_.call_node(leader, get_route(shard_id), method, request, call_options),
          is_long_poll ? std::nullopt : std::optional(latencies_.get_overdue_age()));
      if (!result) {
        forget_leaders_on_node(leader);
        result = make_error(ErrorCode::kNotLeader, "{} is no longer the leader", format_address(leader));
      }
      Result<ReceivedMessage>& reply = *result;
      if (reply && !is_long_poll) latencies_.record_latency(get_time() - start_time);
      if (reply) co_return std::move(reply);
      end_time += std::min(progress_time - start_time, previous_remaining_time - get_remaining_time());
      if (reply.has_error_code(ErrorCode::kUnreachable)) {
        silent_leader = leader;
        if (locator.get_leader() == leader) forget_leaders_on_node(leader);
      }
      // After a rejection the search decides whether only this address has become another cluster's.
      if (is_leader_lost(reply.error()) || reply.has_error_code(ErrorCode::kUnauthenticated))
        locator.forget_leader(leader);
      else if (!reply.has_error_code(ErrorCode::kBusy))
        co_return std::move(reply);
      if (is_close_wait_error(reply.error()) && !std::exchange(is_waiting_for_closes, true))
        end_time += kMaxCloseReportWait;
      if (get_remaining_time() <= 0s) co_return make_timeout_error(reply.error());
      busy_error.reset();
      if (reply.has_error_code(ErrorCode::kBusy) || reply.has_error_code(ErrorCode::kTimeout))
        busy_error = reply.error();
    }
  }

  Task<Result<ReceivedMessage>> call_target(TargetId target_id, MethodId method, EncodedMessage request,
                                            CallOptions call_options) {
    if (map_->find_target(target_id) == nullptr) RIDGE_CO_TRY(co_await refresh_map());
    const TargetInfo* target = map_->find_target(target_id);
    if (target == nullptr)
      co_return make_error(ErrorCode::kUnreachable, "target {} is not in the cluster map", target_id);
    const TimePoint start_time = get_time();
    Result<ReceivedMessage> reply =
        co_await client_.call_encoded(target->address, get_route(target_id), method, request, call_options);
    // A connection from before the server's power loss is reset at its first use, though the server is back.
    const Duration elapsed_time = get_time() - start_time;
    if (reply.has_error_code(ErrorCode::kUnreachable) &&
        elapsed_time < std::min(call_options.silence_timeout, call_options.timeout)) {
      call_options.timeout -= elapsed_time;
      reply = co_await client_.call_encoded(map_->find_target(target_id)->address, get_route(target_id),
                                            method, std::move(request), call_options);
    }
    if (reply) co_return reply;
    Error error = reply.error();
    // A caller with a short timeout gives up before the silence counts as kUnreachable.
    if ((error.code == ErrorCode::kUnreachable || error.code == ErrorCode::kTimeout) && reporter_ &&
        !has_allocation_failure(error))
      reporter_->record_failure(target_id);
    if (error.code == ErrorCode::kNotLeader)
      error = make_error(ErrorCode::kUnreachable, "the server does not have target {}", target_id);
    co_return add_context(std::move(error), get_server_name(*map_, target_id));
  }

 private:
  friend class ClusterConnection;

  LeaderLocator& get_locator(ShardId shard_id) {
    const size_t index = to_integer(shard_id);
    if (index >= locators_.size()) locators_.resize(index + 1);
    if (!locators_[index]) {
      const DomainScope scope(TaskDomain::kShared);
      locators_[index] = std::make_unique<LeaderLocator>(
          router_, shard_id, std::bind_front(&Implementation::get_leader_candidates, this, shard_id),
          find_presumed_leader(shard_id));
    }
    return *locators_[index];
  }

  // A search would connect to each replica, although the preferred one leads whenever it can.
  std::optional<Address> find_presumed_leader(ShardId shard_id) const {
    if (shard_id == kRootShard) return std::nullopt;
    const MetaNodeInfo& node = *find_meta_node(*map_, map_->shards.at(to_integer(shard_id)).replicas.front());
    return node.is_up ? std::optional(get_replica_address(*map_, node, shard_id)) : std::nullopt;
  }

  // Spares the calls to the node's other shards a silence timeout each.
  void forget_leaders_on_node(const Address& thread_address) {
    const MetaNodeInfo* node = find_meta_node(*map_, thread_address);
    // The root group is exempt, because has_root_leader() must not be false while no search runs.
    for (const std::unique_ptr<LeaderLocator>& locator : std::span(locators_).subspan(1)) {
      if (locator && locator->get_leader() && find_meta_node(*map_, *locator->get_leader()) == node)
        locator->forget_leader(*locator->get_leader());
    }
  }

  std::vector<Address> get_leader_candidates(ShardId shard_id, Duration search_duration) const {
    if (map_->epoch == 0) return options_.meta_addresses;
    std::vector<Address> addresses = get_replica_addresses(*map_, shard_id);
    if (search_duration < kWideSearchDelay) return addresses;
    if (shard_id == kRootShard)
      addresses.insert(addresses.end(), options_.meta_addresses.begin(), options_.meta_addresses.end());
    for (const MetaNodeInfo& node : map_->meta_nodes) {
      if (!node.is_removed || node.is_up) addresses.push_back(get_replica_address(*map_, node, shard_id));
    }
    return addresses;
  }

  Task<Status> fetch_map(Duration max_wait, Duration timeout, CallOptions call_options) {
    const GetMapRequest request{.known_epoch = map_->epoch, .max_wait = max_wait};
    RIDGE_CO_ASSIGN(GetMapReply reply, decode_message<GetMapReply>(co_await call_shard(
                                           kRootShard, GetMapRequest::kMethod, encode_message(request),
                                           max_wait + timeout, call_options, max_wait > 0s)));
    root_wall_time_s_ = reply.wall_time_s;
    root_reply_time_ = get_time();
    // The changes since an older epoch also apply to a map that another fetch has advanced meanwhile.
    if (reply.changes.epoch <= map_->epoch && map_->epoch > 0) co_return {};
    RIDGE_CO_ASSIGN(ClusterMap map, apply_map_changes(*map_, std::move(reply.changes)));
    const auto previous_map = std::exchange(map_, std::make_shared<const ClusterMap>(std::move(map)));
    // Callers with short timeouts cancel their calls before the node's silence is noticed.
    for (const MetaNodeInfo& previous_node : previous_map->meta_nodes) {
      const MetaNodeInfo* node = find_meta_node(*map_, previous_node.address);
      if (previous_node.is_up && node != nullptr && !node->is_up) forget_leaders_on_node(node->address);
    }
    settings_ = reply.settings;
    revoked_key_ids_.insert(revoked_key_ids_.end(), reply.revoked_key_ids.begin(),
                            reply.revoked_key_ids.end());
    map_changed_.notify_all();
    co_return {};
  }

  Task<> run_requested_fetches() {
    is_fetching_ = true;
    while (finished_fetch_count_ < requested_fetch_count_) {
      last_fetch_status_ = co_await fetch_map({}, options_.shard_timeout, {});
      ++finished_fetch_count_;
      fetch_finished_.notify_all();
    }
    is_fetching_ = false;
  }

  Task<> follow_map() {
    for (;;) {
      co_await sleep_for(get_random_duration(kMinPollInterval, 2 * kMinPollInterval));
      const Status status = co_await fetch_map(kLongPollDuration, options_.shard_timeout,
                                               {.silence_timeout = kLongPollSilenceTimeout});
      if (status) continue;
      spdlog::warn("cannot update the cluster map: {}", status.error().message);
      co_await sleep_for(5s);
    }
  }

  ConnectionOptions options_;
  RpcClient client_;
  std::shared_ptr<const ClusterMap> map_ = std::make_shared<const ClusterMap>();
  NodeRouter router_{client_, map_, options_.meta_addresses};
  RunningClock clock_;
  LatencyEstimator latencies_;
  ClusterSettings settings_;
  std::vector<uint64_t> revoked_key_ids_;
  uint64_t root_wall_time_s_ = 0;
  TimePoint root_reply_time_ = get_time();  // When `root_wall_time_s_` arrived.
  Condition map_changed_;
  std::vector<std::unique_ptr<LeaderLocator>> locators_;

  // These count the fetches of refresh_map().
  uint64_t requested_fetch_count_ = 0;
  uint64_t finished_fetch_count_ = 0;
  bool is_fetching_ = false;
  Status last_fetch_status_;
  Condition fetch_finished_;

  std::optional<ReachabilityReporter> reporter_;
  TaskGroup tasks_;
};

Task<Result<std::unique_ptr<ClusterConnection>>> ClusterConnection::connect(ConnectionOptions options) {
  if (options.meta_addresses.empty())
    co_return make_error(ErrorCode::kInvalidArgument, "no address of a metadata node is configured");
  if (options.load_owner && options.key.identity.role == Role::kUser)
    options.load_owner->user_id = options.key.identity.user_id;
  auto implementation = std::make_unique<Implementation>(std::move(options));
  if (const Status status = co_await implementation->start(); !status)
    co_return add_context(status.error(), "cannot connect to the cluster");
  co_return std::unique_ptr<ClusterConnection>(new ClusterConnection(std::move(implementation)));
}

ClusterConnection::ClusterConnection(std::unique_ptr<Implementation> implementation)
    : implementation_(std::move(implementation)),
      load_reporter_(*this, implementation_->options_.client_name,
                     implementation_->options_.load_owner.value_or(LoadOwner()).user_id),
      rate_limiter_(std::make_unique<RateLimiter>(*this, implementation_->options_.load_owner)) {
  if (implementation_->options_.key.identity.role >= ReportUnreachableRequest::kMinimumRole)
    implementation_->reporter_.emplace(*this);
}

ClusterConnection::~ClusterConnection() = default;

const std::shared_ptr<const ClusterMap>& ClusterConnection::get_map() const { return implementation_->map_; }
const ClusterSettings& ClusterConnection::get_settings() const { return implementation_->settings_; }
const std::vector<uint64_t>& ClusterConnection::get_revoked_key_ids() const {
  return implementation_->revoked_key_ids_;
}
bool ClusterConnection::has_root_leader() const {
  return implementation_->get_locator(kRootShard).get_leader().has_value();
}
uint64_t ClusterConnection::get_root_wall_time_s() const {
  return implementation_->root_wall_time_s_ +
         static_cast<uint64_t>((get_time() - implementation_->root_reply_time_) / 1s);
}
RpcClient& ClusterConnection::get_rpc_client() { return implementation_->client_; }
Task<Status> ClusterConnection::refresh_map() { return implementation_->refresh_map(); }

Task<Status> ClusterConnection::require_map_epoch(uint64_t minimum_epoch) {
  return implementation_->require_map_epoch(minimum_epoch);
}

Task<> ClusterConnection::wait_for_map_change(uint64_t known_epoch) {
  return implementation_->wait_for_map_change(known_epoch);
}

Task<Result<ReceivedMessage>> ClusterConnection::measure_call(Task<Result<ReceivedMessage>> call,
                                                              uint64_t written_bytes) {
  const TimePoint start_time = get_time();
  Result<ReceivedMessage> reply = co_await call;
  load_reporter_.add_load(*implementation_->options_.load_owner,
                          measure_request(start_time, reply ? reply->attachments.size() : 0, written_bytes));
  co_return reply;
}

Task<Result<ReceivedMessage>> ClusterConnection::call_shard_encoded(ShardId shard_id, MethodId method,
                                                                    EncodedMessage request) {
  const bool is_long_poll = std::ranges::count(kLongPollMethods, method) > 0;
  auto call = implementation_->call_shard(shard_id, method, std::move(request),
                                          implementation_->options_.shard_timeout,
                                          {.silence_timeout = kLeaderSilenceTimeout}, is_long_poll);
  if (!implementation_->options_.load_owner || shard_id == kRootShard || is_long_poll) return call;
  return measure_call(std::move(call), 0);
}

Task<Result<ReceivedMessage>> ClusterConnection::call_target_encoded(TargetId target_id, MethodId method,
                                                                     EncodedMessage request,
                                                                     CallOptions options) {
  const uint64_t written_bytes = request.attachments.size();
  auto call = implementation_->call_target(target_id, method, std::move(request), options);
  if (!implementation_->options_.load_owner) return call;
  return measure_call(std::move(call), written_bytes);
}

Task<Result<ReceivedMessage>> ClusterConnection::call_node_encoded(const Address& address, Route route,
                                                                   MethodId method, EncodedMessage request,
                                                                   CallOptions options) {
  return implementation_->router_.call_node(address, route, method, std::move(request), options);
}

}  // namespace ridge
