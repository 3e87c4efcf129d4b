#include "node/sole_voter_check.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "cluster/map_changes.h"
#include "node/server_connection.h"
#include "raft/incarnation.h"
#include "replica/messages.h"
#include "runtime/task_group.h"

namespace ridge {
namespace {

constexpr Duration kRetryInterval = 100ms;
constexpr Duration kWarningInterval = 10s;
constexpr CallOptions kCallOptions{.timeout = 2s};

std::vector<Address> list_other_addresses(const MetaNodeOptions& options, const MetaIdentity& identity) {
  if (identity.format && identity.format->replica_count == 1) return {};
  std::vector<Address> addresses = options.node.meta_addresses;
  std::erase(addresses, options.node.address);
  if (identity.format && identity.format->meta_nodes.size() == 1)
    std::erase(addresses, identity.format->meta_nodes.front().address);
  return addresses;
}

// Returns the sole voters that do not lead.
std::vector<GroupStatus> list_waiting_groups(const ReplicaHost& host, MetaNodeId node_id) {
  std::vector<GroupStatus> groups = host.get_status();
  std::erase_if(groups, [&](const GroupStatus& group) {
    return group.voters.size() != 1 || group.voters.front().id != node_id ||
           group.role == ReplicaRole::kLeader;
  });
  return groups;
}

// True if the replica `other` may have seen the group of the sole voter `own` grow. One that an override has
// left behind has other voters too, but an earlier incarnation.
bool may_be_newer(const GroupStatus& other, const GroupStatus& own) {
  const auto is_other_node = [&](const GroupMember& voter) { return voter.id != own.voters.front().id; };
  return other.shard_id == own.shard_id && std::ranges::any_of(other.voters, is_other_node) &&
         std::pair(raft::get_incarnation(other.term), other.last_index) >
             std::pair(raft::get_incarnation(own.term), own.commit_index);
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

// `groups` are the suspended replicas as they were at the start, before they could adopt another term.
Task<> resume_sole_voters(const MetaNodeOptions& options, MetaNodeId node_id, uint32_t thread_index,
                          ReplicaHost& host, std::vector<Address> addresses,
                          std::vector<GroupStatus> groups) {
  RpcClient client(derive_server_key(options.node), options.node.transport);
  for (TimePoint warning_time = get_time() + kWarningInterval; !groups.empty();
       co_await sleep_for(kRetryInterval)) {
    std::vector<Task<Result<std::vector<GroupStatus>>>> calls;
    calls.reserve(addresses.size());
    for (const Address& address : addresses) calls.push_back(fetch_groups(client, address, thread_index));
    const auto replies = co_await when_all(std::move(calls));
    std::vector<std::string> silent_addresses;
    std::vector<GroupStatus> other_groups;
    for (size_t index = 0; index < replies.size(); ++index) {
      if (replies[index])
        std::ranges::copy(*replies[index], std::back_inserter(other_groups));
      else
        silent_addresses.push_back(format_address(addresses[index]));
    }
    const bool has_majority = 2 * silent_addresses.size() <= addresses.size();
    const std::vector<GroupStatus> waiting_groups = list_waiting_groups(host, node_id);
    std::erase_if(groups, [&](const GroupStatus& own) {
      if (std::ranges::count(waiting_groups, own.shard_id, &GroupStatus::shard_id) == 0) return true;
      const auto is_newer = [&](const GroupStatus& other) { return may_be_newer(other, own); };
      if (!has_majority || std::ranges::any_of(other_groups, is_newer)) return false;
      host.confirm_log(own.shard_id, 0, 0);
      return true;
    });
    if (groups.empty() || get_time() < warning_time) continue;
    warning_time = get_time() + kWarningInterval;
    if (has_majority) {
      spdlog::warn(
          "metadata thread {} does not lead group {} alone, because another node may have a newer replica",
          thread_index, groups.front().shard_id);
    } else {
      spdlog::warn(
          "metadata thread {} waits for the metadata nodes at {}, to prove that its disk is not from before "
          "they joined; start them, or remove them from `meta` if they are destroyed or never have joined",
          thread_index, fmt::join(silent_addresses, ", "));
    }
  }
}

}  // namespace

Task<> check_sole_voters(const MetaNodeOptions& options, const MetaIdentity& identity, uint32_t thread_index,
                         ReplicaHost& host) {
  std::vector<Address> addresses = list_other_addresses(options, identity);
  std::vector<GroupStatus> groups;
  if (!addresses.empty()) groups = list_waiting_groups(host, identity.node_id);
  for (const GroupStatus& group : groups) host.confirm_log(group.shard_id, UINT64_MAX, 0);
  return resume_sole_voters(options, identity.node_id, thread_index, host, std::move(addresses),
                            std::move(groups));
}

}  // namespace ridge
