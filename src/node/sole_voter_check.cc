#include "node/sole_voter_check.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "cluster/map_changes.h"
#include "node/server_connection.h"
#include "replica/messages.h"
#include "runtime/task_group.h"

namespace ridge {
namespace {

constexpr Duration kRetryInterval = 100ms;
constexpr Duration kWarningInterval = 10s;
constexpr CallOptions kCallOptions{.timeout = 2s};

std::vector<Address> list_added_addresses(const MetaNodeOptions& options, const MetaIdentity& identity) {
  if (!identity.format || identity.format->meta_nodes.size() != 1 || identity.format->replica_count == 1)
    return {};
  std::vector<Address> addresses = options.node.meta_addresses;
  std::erase(addresses, options.node.address);
  std::erase(addresses, identity.format->meta_nodes.front().address);
  return addresses;
}

// Returns the sole voters that do not lead.
std::vector<ShardId> list_waiting_groups(const ReplicaHost& host, MetaNodeId node_id) {
  std::vector<ShardId> shard_ids;
  for (const GroupStatus& group : host.get_status()) {
    if (group.voters.size() == 1 && group.voters.front().id == node_id && group.role != ReplicaRole::kLeader)
      shard_ids.push_back(group.shard_id);
  }
  return shard_ids;
}

// Returns the replicas of one thread of the node at `address`. A node that waits to join has none, and
// answers only handshakes.
Task<Result<std::vector<GroupStatus>>> fetch_groups(RpcClient& client, Address address,
                                                    uint32_t thread_index) {
  const RaftMessagesRequest handshake{.messages = {{kRootShard, {.type = raft::MessageType::kHandshake}}}};
  RIDGE_CO_TRY(co_await client.call(address, kReplicaRoute, handshake, kCallOptions));
  const auto reply = co_await client.call(address, kNodeRoute, GetReplicaStatusRequest{}, kCallOptions);
  if (reply.has_error_code(ErrorCode::kNotLeader)) co_return std::vector<GroupStatus>();
  RIDGE_CO_TRY(reply);
  RIDGE_CO_ASSIGN(GetReplicaStatusReply thread_reply,
                  co_await client.call(get_thread_address(address, thread_index), kNodeRoute,
                                       GetReplicaStatusRequest{}, kCallOptions));
  co_return std::move(thread_reply.groups);
}

Task<> resume_sole_voters(const MetaNodeOptions& options, MetaNodeId node_id, uint32_t thread_index,
                          ReplicaHost& host, std::vector<Address> addresses) {
  RpcClient client(derive_server_key(options.node), options.node.transport);
  for (TimePoint warning_time = get_time() + kWarningInterval;
       !addresses.empty() && !list_waiting_groups(host, node_id).empty();
       co_await sleep_for(kRetryInterval)) {
    std::vector<Task<Result<std::vector<GroupStatus>>>> calls;
    calls.reserve(addresses.size());
    for (const Address& address : addresses) calls.push_back(fetch_groups(client, address, thread_index));
    const auto replies = co_await when_all(std::move(calls));
    std::vector<ShardId> shard_ids = list_waiting_groups(host, node_id);
    std::vector<std::string> silent_addresses;
    for (size_t index = 0; index < replies.size(); ++index) {
      if (!replies[index]) {
        silent_addresses.push_back(format_address(addresses[index]));
        continue;
      }
      for (const GroupStatus& group : *replies[index]) {
        if (std::ranges::any_of(group.voters, [&](const GroupMember& voter) { return voter.id != node_id; }))
          std::erase(shard_ids, group.shard_id);
      }
    }
    if (2 * silent_addresses.size() <= addresses.size()) {
      for (const ShardId shard_id : shard_ids) host.confirm_log(shard_id, 0, 0);
    } else if (get_time() >= warning_time) {
      warning_time = get_time() + kWarningInterval;
      spdlog::warn(
          "metadata thread {} waits for the metadata nodes at {}, to prove that its disk is not from before "
          "they joined; start them, or remove them from `meta` if they never have joined",
          thread_index, fmt::join(silent_addresses, ", "));
    }
  }
}

}  // namespace

Task<> check_sole_voters(const MetaNodeOptions& options, const MetaIdentity& identity, uint32_t thread_index,
                         ReplicaHost& host) {
  std::vector<Address> addresses = list_added_addresses(options, identity);
  if (!addresses.empty()) {
    for (const ShardId shard_id : list_waiting_groups(host, identity.node_id))
      host.confirm_log(shard_id, UINT64_MAX, 0);
  }
  return resume_sole_voters(options, identity.node_id, thread_index, host, std::move(addresses));
}

}  // namespace ridge
