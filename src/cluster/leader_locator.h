#pragma once

#include <functional>
#include <map>

#include "cluster/node_router.h"
#include "runtime/task_group.h"

namespace ridge {

// True for an error that neither a retry nor another replica of the same cluster can resolve.
bool is_connection_rejected(const Error& error);

// Returns the silence timeout for the next attempt at a node that was silent for `silence_timeout`. It grows,
// because a fixed one would abandon every handshake with a node that is overloaded.
Duration extend_silence_timeout(Duration silence_timeout);

// Caches the leader of one shard. All calls that need a new leader share one search, which asks each
// candidate in a loop of its own, so that a silent candidate delays nothing.
class LeaderLocator {
 public:
  // Returns the addresses to ask. It is called repeatedly, with the duration of the search so far.
  using CandidateSource = std::function<std::vector<Address>(Duration)>;

  LeaderLocator(NodeRouter& router, ShardId shard_id, CandidateSource get_candidates);

  const std::optional<Address>& get_leader() const { return leader_; }
  // Does nothing if the cached leader is no longer `address`.
  void forget_leader(const Address& address);
  // Returns once get_leader() has a value. Fails with kUnreachable, naming each candidate's answer, at
  // `deadline`, and at once if the candidates that can be reached all reject the connection.
  Task<Status> find_leader(TimePoint deadline);

 private:
  struct Candidate {
    bool has_result = false;
    std::optional<Error> error;
  };

  Task<> run_search();
  void add_candidates(std::vector<Address> addresses, TaskGroup& tasks);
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
  TaskGroup search_;
};

}  // namespace ridge
