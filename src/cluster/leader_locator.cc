#include "cluster/leader_locator.h"

#include "protocol/root_messages.h"

namespace ridge {
namespace {

constexpr size_t kMaxCandidateCount = 64;
constexpr Duration kMinPollInterval = 5ms;
constexpr Duration kMaxPollInterval = 250ms;
constexpr Duration kMaxSilenceTimeout = 8s;

}  // namespace

bool is_connection_rejected(const Error& error) {
  return error.code == ErrorCode::kUnauthenticated || error.code == ErrorCode::kProtocol;
}

Duration extend_silence_timeout(Duration silence_timeout) {
  return std::max(silence_timeout, std::min(2 * silence_timeout, kMaxSilenceTimeout));
}

LeaderLocator::LeaderLocator(NodeRouter& router, ShardId shard_id, CandidateSource get_candidates)
    : router_(router), shard_id_(shard_id), get_candidates_(std::move(get_candidates)) {}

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

Task<> LeaderLocator::run_search() {
  const TimePoint start_time = get_time();
  candidates_.clear();
  TaskGroup tasks;
  do {
    add_candidates(get_candidates_(get_time() - start_time), tasks);
    if (!leader_) co_await leader_found_.wait_for(kMaxPollInterval);
  } while (!leader_ && result_changed_.has_waiters());
}

void LeaderLocator::add_candidates(std::vector<Address> addresses, TaskGroup& tasks) {
  for (Address& address : addresses) {
    if (candidates_.size() < kMaxCandidateCount && candidates_.try_emplace(address).second)
      tasks.spawn(poll_candidate(std::move(address), tasks));
  }
}

Task<> LeaderLocator::poll_candidate(Address address, TaskGroup& tasks) {
  // Lets add_candidates() list all candidates before the first result.
  co_await yield_now();
  CallOptions options;
  for (Backoff backoff(kMinPollInterval, kMaxPollInterval);; co_await backoff.wait()) {
    Result<FindLeaderReply> reply = decode_message<FindLeaderReply>(
        co_await router_.call_node(address, kNodeRoute, FindLeaderRequest::kMethod,
                                   encode_message(FindLeaderRequest{shard_id_}), options));
    if (!reply) options.silence_timeout = extend_silence_timeout(options.silence_timeout);
    candidates_[address] = {true, reply ? std::nullopt : std::optional(reply.error())};
    if (reply && reply->is_leader) {
      leader_ = address;
      leader_found_.notify_all();
    } else if (reply) {
      add_candidates(std::move(reply->candidates), tasks);
    }
    if (leader_ || find_rejection()) result_changed_.notify_all();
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
