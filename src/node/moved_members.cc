#include "node/moved_members.h"

#include <algorithm>

#include "cluster/map_changes.h"
#include "node/server_connection.h"
#include "runtime/task_group.h"

namespace ridge {
namespace {

constexpr Duration kSearchInterval = 1s;
constexpr CallOptions kCallOptions{.timeout = 2s};

// Returns the entry of the node at `address`, if its groups have another address for it and it does not
// answer there. A node of a restored cluster may have the same id, but has not stored the former address.
Task<std::optional<MovedMember>> find_moved_member(RpcClient& client, Address address,
                                                   const std::vector<GroupMember>& voters) {
  const auto reply = co_await client.call(address, kNodeRoute, GetReplicaStatusRequest{}, kCallOptions);
  if (!reply) co_return std::nullopt;
  const auto voter = std::ranges::find_if(voters, [&](const GroupMember& member) {
    return member.id == reply->node_id && member.address != address &&
           std::ranges::any_of(reply->groups, [&](const GroupStatus& group) {
             return std::ranges::count(group.voters, member) > 0;
           });
  });
  if (voter == voters.end()) co_return std::nullopt;
  // A copy of a disk must not displace its running original.
  const auto original =
      co_await client.call(voter->address, kNodeRoute, GetReplicaStatusRequest{}, kCallOptions);
  if (original && original->node_id == voter->id) co_return std::nullopt;
  co_return MovedMember{*voter, std::move(address)};
}

Task<std::vector<MovedMember>> find_moved_members(RpcClient& client, const NodeOptions& options,
                                                  uint32_t thread_index, std::vector<GroupStatus> groups) {
  std::vector<GroupMember> voters;
  for (const GroupStatus& group : groups) {
    for (const GroupMember& voter : group.voters) {
      if (std::ranges::count(voters, voter) == 0) voters.push_back(voter);
    }
  }
  std::vector<Task<std::optional<MovedMember>>> searches;
  for (const Address& address : options.meta_addresses) {
    if (address != options.address)
      searches.push_back(find_moved_member(client, get_thread_address(address, thread_index), voters));
  }
  std::vector<MovedMember> members;
  for (std::optional<MovedMember>& member : co_await when_all(std::move(searches))) {
    if (member) members.push_back(std::move(*member));
  }
  co_return members;
}

}  // namespace

Task<> track_moved_members(const NodeOptions& options, uint32_t thread_index, ReplicaHost& host) {
  RpcClient client(derive_server_key(options), options.transport);
  for (std::vector<MovedMember> members;;) {
    co_await sleep_for(kSearchInterval);
    std::vector<GroupStatus> groups = host.get_status();
    if (members.empty() && std::ranges::count(groups, MetaNodeId{}, &GroupStatus::leader_id) == 0) continue;
    std::vector<MovedMember> found_members =
        co_await find_moved_members(client, options, thread_index, std::move(groups));
    for (const MovedMember& member : found_members) {
      if (std::ranges::count(members, member) > 0) continue;
      spdlog::info("metadata node {} has moved from {} to {}", member.stored_member.id,
                   format_address(member.stored_member.address), format_address(member.address));
    }
    members = std::move(found_members);
    host.set_moved_members(members);
  }
}

}  // namespace ridge
