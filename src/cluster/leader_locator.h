#pragma once

#include <functional>
#include <map>

#include "cluster/node_router.h"
#include "protocol/root_messages.h"
#include "runtime/task_group.h"

namespace ridge {

// True for an error that neither a retry nor another replica of the same cluster can resolve.
bool is_connection_rejected(const Error& error);

// Returns the silence timeout for the next attempt at a node that was silent for `silence_timeout`. It grows,
// because a fixed one would abandon every handshake with a node that is overloaded.
Duration extend_silence_timeout(Duration silence_timeout);

// Appends `address` unless `addresses` contains it.
void add_unique_address(std::vector<Address>& addresses, Address address);

// Estimates the median latency of a process's calls to leaders. A failover's few slow calls hardly change it.
class LatencyEstimator {
 public:
  void record_latency(Duration latency);
  // Returns the age at which a call is overdue. It rises under overload, when a watch would only add load.
  Duration get_overdue_age() const;

 private:
  Duration median_latency_{};
};

// Caches the leader of one shard. All calls that need a new leader share one search, which asks each
// candidate in a loop of its own, so that a silent candidate delays nothing. While a call is overdue, one
// other replica is watched for a successor. No timeout ends that call, so a slow leader keeps its requests.
class LeaderLocator {
 public:
  // Returns the addresses to ask. It is called repeatedly, with the duration of the search so far.
  using CandidateSource = std::function<std::vector<Address>(Duration)>;

  // The first call goes to `presumed_leader` without a search.
  LeaderLocator(NodeRouter& router, ShardId shard_id, CandidateSource get_candidates,
                std::optional<Address> presumed_leader = std::nullopt);

  const std::optional<Address>& get_leader() const { return leader_; }
  // Does nothing if the cached leader is no longer `address`.
  void forget_leader(const Address& address);
  // Returns once get_leader() has a value. Fails with kUnreachable, naming each candidate's answer, at
  // `deadline`, and at once if the candidates that can be reached all reject the connection.
  Task<Status> find_leader(TimePoint deadline);
  // Returns the result of `call`, which goes to `leader`, or cancels it once another node serves the shard.
  // A call without `overdue_age` is a long poll, and starts no watch.
  Task<std::optional<Result<ReceivedMessage>>> run_call(const Address& leader,
                                                        Task<Result<ReceivedMessage>> call,
                                                        std::optional<Duration> overdue_age);

 private:
  struct Candidate {
    bool has_result = false;
    std::optional<Error> error;
  };

  void set_leader(const Address& address);
  Task<Result<FindLeaderReply>> query_candidate(const Address& address, const FindLeaderRequest& request,
                                                CallOptions options);
  Task<> wait_for_successor(const Address& leader, bool is_overdue, Event& finished);
  Task<> watch_for_successor();
  Task<> run_search();
  void add_candidates(std::vector<Address> addresses, size_t max_candidate_count, TaskGroup& tasks);
  Task<> poll_candidate(Address address, TaskGroup& tasks);
  std::optional<Error> find_rejection() const;
  Error make_timeout_error() const;

  NodeRouter& router_;
  ShardId shard_id_;
  CandidateSource get_candidates_;
  std::optional<Address> leader_;
  std::map<Address, Candidate> candidates_;
  // The search ends when this has no waiters.
  Condition result_changed_;
  Condition leader_found_;
  Address overdue_leader_;
  Condition overdue_calls_;  // The watch ends when this has no waiters.
  Condition long_polls_;
  TaskGroup search_;
  TaskGroup watch_;
};

}  // namespace ridge
