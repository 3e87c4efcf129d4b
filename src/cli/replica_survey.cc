#include "cli/replica_survey.h"

#include <algorithm>

#include "root/format.h"
#include "runtime/task_group.h"

namespace ridge {
namespace {

Task<Result<std::vector<ReplicaReport>>> query_node(RpcClient& client, Address address) {
  std::vector<ReplicaReport> replicas;
  for (uint32_t thread_index = 0, thread_count = 1; thread_index < thread_count;
       ++thread_index, ++address.port) {
    RIDGE_CO_ASSIGN(GetReplicaStatusReply reply,
                    co_await client.call(address, kNodeRoute, GetReplicaStatusRequest{}));
    thread_count = std::min(reply.thread_count, kMaxMetaThreadCount);
    for (GroupStatus& group : reply.groups) replicas.push_back({reply.name, address, std::move(group)});
  }
  co_return replicas;
}

void add_voter_addresses(const ReplicaReport& replica, uint16_t thread_index,
                         std::vector<Address>& addresses) {
  for (const GroupMember& voter : replica.group.voters) {
    Address address = voter.address;
    address.port -= thread_index;
    if (std::ranges::count(addresses, address) == 0) addresses.push_back(std::move(address));
  }
}

}  // namespace

Task<ReplicaSurvey> survey_replicas(RpcClient& client, std::vector<Address> addresses) {
  ReplicaSurvey survey;
  for (size_t next_index = 0; next_index < addresses.size();) {
    std::vector<Task<Result<std::vector<ReplicaReport>>>> queries;
    for (const Address& address : std::span(addresses).subspan(next_index))
      queries.push_back(query_node(client, address));
    for (auto& result : co_await when_all(std::move(queries))) {
      const uint16_t first_port = addresses[next_index++].port;
      survey.has_answer |= result.has_value();
      if (!result) survey.errors.push_back(result.error());
      // The configuration may have another address of the same node.
      if (!result || result->empty() ||
          std::ranges::count(survey.replicas, result->front().node_name, &ReplicaReport::node_name) > 0)
        continue;
      for (ReplicaReport& replica : *result) {
        add_voter_addresses(replica, replica.address.port - first_port, addresses);
        survey.replicas.push_back(std::move(replica));
      }
    }
  }
  std::ranges::stable_sort(survey.replicas, {},
                           [](const ReplicaReport& replica) { return replica.group.shard_id; });
  co_return survey;
}

}  // namespace ridge
