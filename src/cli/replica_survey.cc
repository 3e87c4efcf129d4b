#include "cli/replica_survey.h"

#include <algorithm>

#include "cluster/leader_locator.h"
#include "cluster/map_changes.h"
#include "root/format.h"
#include "runtime/task_group.h"

namespace ridge {
namespace {

struct NodeReport {
  std::vector<ReplicaReport> replicas;
  std::vector<Address> peer_addresses;  // Of thread 0.
};

void add_peer_address(NodeReport& report, Address thread_address, uint32_t thread_index) {
  thread_address.port -= thread_index;
  add_unique_address(report.peer_addresses, std::move(thread_address));
}

// Finds the groups that have no member in common with the groups of the node at `address`.
Task<> add_leader_candidates(RpcClient& client, Address address, uint32_t thread_count, NodeReport& report) {
  for (uint32_t id = 0; id <= kMaxShardCount; ++id) {
    const auto reply = co_await client.call(address, kNodeRoute, FindLeaderRequest{ShardId{id}});
    if (!reply || (!reply->is_leader && reply->candidates.empty())) co_return;
    for (const Address& candidate : reply->candidates) add_peer_address(report, candidate, id % thread_count);
  }
}

Task<Result<NodeReport>> query_node(RpcClient& client, Address node_address, bool should_add_candidates) {
  NodeReport report;
  uint32_t thread_count = 1;
  for (uint32_t thread_index = 0; thread_index < thread_count; ++thread_index) {
    const Address address = get_thread_address(node_address, thread_index);
    RIDGE_CO_ASSIGN(GetReplicaStatusReply reply,
                    co_await client.call(address, kNodeRoute, GetReplicaStatusRequest{}));
    thread_count = std::clamp(reply.thread_count, 1U, kMaxMetaThreadCount);
    for (GroupStatus& group : reply.groups) {
      for (const GroupMember& voter : group.voters) add_peer_address(report, voter.address, thread_index);
      const bool is_serving = std::ranges::count(reply.served_shards, group.shard_id) > 0;
      report.replicas.push_back({reply.name, address, std::move(group), is_serving});
    }
  }
  if (should_add_candidates) co_await add_leader_candidates(client, node_address, thread_count, report);
  co_return report;
}

}  // namespace

Task<ReplicaSurvey> survey_replicas(RpcClient& client, std::vector<Address> addresses) {
  ReplicaSurvey survey;
  for (size_t next_index = 0; next_index < addresses.size();) {
    std::vector<Task<Result<NodeReport>>> queries;
    for (const Address& address : std::span(addresses).subspan(next_index))
      queries.push_back(query_node(client, address, next_index == 0));
    next_index = addresses.size();
    for (auto& result : co_await when_all(std::move(queries))) {
      survey.has_answer |= result.has_value();
      if (!result) {
        survey.errors.push_back(result.error());
        continue;
      }
      for (Address& address : result->peer_addresses) add_unique_address(addresses, std::move(address));
      std::vector<ReplicaReport>& replicas = result->replicas;
      // The configuration may have another address of the same node.
      if (!replicas.empty() &&
          std::ranges::count(survey.replicas, replicas.front().node_name, &ReplicaReport::node_name) == 0)
        std::ranges::move(replicas, std::back_inserter(survey.replicas));
    }
  }
  std::ranges::stable_sort(survey.replicas, {},
                           [](const ReplicaReport& replica) { return replica.group.shard_id; });
  co_return survey;
}

}  // namespace ridge
