#include "admin/key_admin.h"

#include <map>
#include <set>

#include "cluster/map_changes.h"
#include "runtime/task_group.h"

namespace ridge {
namespace {

constexpr size_t kMaxConcurrentCallCount = 256;

// Returns the address of every server thread, with the name of its node.
std::map<Address, std::string> list_server_threads(const ClusterMap& map,
                                                   const std::set<TargetId>& removed_ids) {
  std::map<Address, std::string> threads;
  for (const MetaNodeInfo& node : map.meta_nodes) {
    if (node.is_removed && !node.is_up) continue;
    for (uint32_t index = 0; index < map.meta_thread_count; ++index)
      threads[get_thread_address(node.address, index)] = node.name;
  }
  for (const TargetInfo& target : map.targets) {
    // A failed server may only be paused, and another server may have taken over its address.
    if (target.state != TargetState::kFailed ||
        (!removed_ids.contains(target.id) && !threads.contains(target.address)))
      threads[target.address] = get_server_name(map, target.id);
  }
  return threads;
}

Task<> confirm_revocations(ClusterConnection& connection, Address address, std::string name,
                           uint64_t map_epoch, std::set<std::string>& unconfirmed_names) {
  if (!co_await connection.call_node(address, kNodeRoute, ApplyRevocationsRequest{map_epoch},
                                     {.timeout = 10s}))
    unconfirmed_names.insert(std::move(name));
}

}  // namespace

Task<Result<std::vector<KeyInfo>>> list_keys(ClusterConnection& connection) {
  std::vector<KeyInfo> keys;
  ListKeysRequest request;
  do {
    RIDGE_CO_ASSIGN(ListKeysReply reply, co_await connection.call_shard(kRootShard, request));
    if (reply.keys.empty()) break;
    std::ranges::move(reply.keys, std::back_inserter(keys));
    request.first_key_id = keys.back().identity.key_id + 1;
  } while (request.first_key_id != 0);
  co_return keys;
}

Task<Result<std::vector<std::string>>> revoke_key(ClusterConnection& connection, RevokeKeyRequest request) {
  RIDGE_CO_ASSIGN(const MapEpochReply reply, co_await connection.call_shard(kRootShard, request));
  RIDGE_CO_TRY(co_await connection.require_map_epoch(reply.epoch));
  std::set<TargetId> removed_ids;
  if (const auto status = co_await connection.call_shard(kRootShard, GetClusterStatusRequest{})) {
    for (const TargetReport& target : status->targets) {
      if (target.is_removed) removed_ids.insert(target.id);
    }
  }
  std::set<std::string> unconfirmed_names;
  TaskGroup calls;
  for (const auto& [address, name] : list_server_threads(*connection.get_map(), removed_ids)) {
    calls.spawn(confirm_revocations(connection, address, name, reply.epoch, unconfirmed_names));
    co_await calls.join(kMaxConcurrentCallCount - 1);
  }
  co_await calls.join();
  co_return std::vector(unconfirmed_names.begin(), unconfirmed_names.end());
}

}  // namespace ridge
