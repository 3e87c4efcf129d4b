#include "cluster/leader_locator.h"

#include "base/simulation_hooks.h"

namespace ridge {
namespace {

constexpr size_t kMaxSourceCandidateCount = 64;
// Higher, so that a long list from the CandidateSource cannot exclude the addresses in replies.
constexpr size_t kMaxCandidateCount = 2 * kMaxSourceCandidateCount;
constexpr Duration kMinPollInterval = 5ms;
constexpr Duration kMaxPollInterval = 250ms;
constexpr Duration kMaxSilenceTimeout = 8s;
constexpr Duration kMinOverdueAge = 250ms;
constexpr int kOverdueLatencyFactor = 4;
// Each call moves the estimate by one part in this many. From its minimum, 60 slow calls raise the overdue
// age.
constexpr int kLatencyStepDivisor = 32;
constexpr Duration kMinMedianLatency = 10ms;
constexpr Duration kMaxMedianLatency = 500ms;

}  // namespace

bool is_connection_rejected(const Error& error) {
  return error.code == ErrorCode::kUnauthenticated || error.code == ErrorCode::kProtocol;
}

Duration extend_silence_timeout(Duration silence_timeout) {
  return std::max(silence_timeout, std::min(2 * silence_timeout, kMaxSilenceTimeout));
}

void add_unique_address(std::vector<Address>& addresses, Address address) {
  if (std::ranges::count(addresses, address) == 0) addresses.push_back(std::move(address));
}

void LatencyEstimator::record_latency(Duration latency) {
  const Duration step = median_latency_ / kLatencyStepDivisor;
  median_latency_ = std::clamp(median_latency_ + (latency > median_latency_ ? step : -step),
                               kMinMedianLatency, kMaxMedianLatency);
}

Duration LatencyEstimator::get_overdue_age() const {
  return std::max(kMinOverdueAge, kOverdueLatencyFactor * median_latency_);
}

LeaderLocator::LeaderLocator(NodeRouter& router, ShardId shard_id, CandidateSource get_candidates,
                             std::optional<Address> presumed_leader)
    : router_(router),
      shard_id_(shard_id),
      get_candidates_(std::move(get_candidates)),
      leader_(std::move(presumed_leader)) {}

void LeaderLocator::forget_leader(const Address& address) {
  if (leader_ == address) leader_.reset();
}

Task<Status> LeaderLocator::find_leader(TimePoint deadline) {
  while (!leader_) {
    if (search_.size() == 0) search_.spawn(run_search());
    if (std::optional<Error> rejection = find_rejection()) co_return *rejection;
    if (!co_await result_changed_.wait_until(deadline)) co_return make_timeout_error();
  }
  co_return {};
}

void LeaderLocator::set_leader(const Address& address) {
  leader_ = address;
  for (Condition* condition : {&leader_found_, &result_changed_, &overdue_calls_, &long_polls_})
    condition->notify_all();
}

Task<Result<FindLeaderReply>> LeaderLocator::query_candidate(const Address& address,
                                                             const FindLeaderRequest& request,
                                                             CallOptions options) {
  return RpcClient::decode_reply<FindLeaderReply>(
      router_.call_node(address, kNodeRoute, FindLeaderRequest::kMethod, encode_message(request), options));
}

Task<std::optional<Result<ReceivedMessage>>> LeaderLocator::run_call(const Address& leader,
                                                                     Task<Result<ReceivedMessage>> call,
                                                                     std::optional<Duration> overdue_age) {
  std::optional<Result<ReceivedMessage>> reply;
  Event finished;
  TaskGroup tasks;
  tasks.spawn(store_result(std::move(call), reply, &finished));
  if (overdue_age) co_await finished.wait_until(get_time() + *overdue_age);
  if (!finished.is_set()) tasks.spawn(wait_for_successor(leader, overdue_age.has_value(), finished));
  co_await finished.wait();
  co_return reply;
}

Task<> LeaderLocator::wait_for_successor(const Address& leader, bool is_overdue, Event& finished) {
  while (!leader_ || leader_ == leader) {
    if (is_overdue) overdue_leader_ = leader;
    if (is_overdue && watch_.size() == 0 && !RIDGE_IS_BUG_PLANTED("overdue-call-starts-no-watch"))
      watch_.spawn(watch_for_successor());
    co_await (is_overdue ? overdue_calls_ : long_polls_).wait();
  }
  RIDGE_RECORD_BRANCH("call left a replaced leader");
  finished.set();
}

// A follower's answer only says whom to ask next, so it cannot move a call to a node that does not serve.
Task<> LeaderLocator::watch_for_successor() {
  std::optional<Address> address;
  FindLeaderRequest request{shard_id_};
  for (co_await yield_now(); overdue_calls_.has_waiters();
       co_await sleep_for(address ? kMinPollInterval : kMaxPollInterval)) {
    if (!address || address == overdue_leader_) {
      std::vector<Address> addresses = get_candidates_({});
      std::erase(addresses, overdue_leader_);
      if (addresses.empty()) co_return;
      address = addresses[get_random_index(addresses.size())];
      request.known_candidates = {overdue_leader_};
    }
    Result<FindLeaderReply> reply = co_await query_candidate(*address, request, {});
    if (reply && reply->is_leader) co_return set_leader(*address);
    request.known_candidates = reply ? std::move(reply->candidates) : std::vector<Address>();
    if (request.known_candidates.empty())
      address.reset();
    else if (request.known_candidates.size() == 1 && request.known_candidates.front() != overdue_leader_)
      address = request.known_candidates.front();
  }
}

Task<> LeaderLocator::run_search() {
  const TimePoint start_time = get_time();
  candidates_.clear();
  TaskGroup tasks;
  do {
    add_candidates(get_candidates_(get_time() - start_time), kMaxSourceCandidateCount, tasks);
    if (!leader_) co_await leader_found_.wait_for(kMaxPollInterval);
  } while (!leader_ && result_changed_.has_waiters());
}

void LeaderLocator::add_candidates(std::vector<Address> addresses, size_t max_candidate_count,
                                   TaskGroup& tasks) {
  for (Address& address : addresses) {
    if (candidates_.size() < max_candidate_count && candidates_.try_emplace(address).second)
      tasks.spawn(poll_candidate(std::move(address), tasks));
  }
}

Task<> LeaderLocator::poll_candidate(Address address, TaskGroup& tasks) {
  // Lets add_candidates() list all candidates before the first result.
  co_await yield_now();
  CallOptions options;
  FindLeaderRequest request{shard_id_};
  for (Backoff backoff(kMinPollInterval, kMaxPollInterval);; co_await backoff.wait()) {
    Result<FindLeaderReply> reply = co_await query_candidate(address, request, options);
    if (!reply) options.silence_timeout = extend_silence_timeout(options.silence_timeout);
    candidates_[address] = {true, reply ? std::nullopt : std::optional(reply.error())};
    request.known_candidates = reply ? std::move(reply->candidates) : std::vector<Address>();
    if (reply && reply->is_leader && !leader_) set_leader(address);
    add_candidates(request.known_candidates, kMaxCandidateCount, tasks);
    if (find_rejection()) result_changed_.notify_all();
  }
}

std::optional<Error> LeaderLocator::find_rejection() const {
  std::optional<Error> rejection;
  for (const auto& [address, candidate] : candidates_) {
    if (!candidate.has_result || !candidate.error) return std::nullopt;
    if (is_connection_rejected(*candidate.error)) rejection = candidate.error;
  }
  return rejection;
}

Error LeaderLocator::make_timeout_error() const {
  std::string message = shard_id_ == kRootShard
                            ? "found no leader of the root group"
                            : fmt::format("found no leader of metadata shard {}", shard_id_);
  for (const auto& [address, candidate] : candidates_) {
    std::string answer = candidate.has_result ? "running, but not the leader" : "no answer";
    if (candidate.error) answer = candidate.error->message;
    const std::string name = format_address(address);
    message += answer.find(name) == std::string::npos ? fmt::format("; {}: {}", name, answer) : "; " + answer;
  }
  return {ErrorCode::kUnreachable, std::move(message)};
}

}  // namespace ridge
