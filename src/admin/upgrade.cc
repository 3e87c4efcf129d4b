#include "admin/upgrade.h"

#include <fmt/ranges.h>

#include <set>

#include "cluster/node_versions.h"
#include "protocol/upgrade_messages.h"
#include "runtime/task_group.h"

namespace ridge {
namespace {

constexpr size_t kMaxNamedClientCount = 10;

// Every client follows the map, so it is connected to thread 0 of a node. The root group's leader may have
// just changed, so all nodes are asked.
Task<Result<std::set<PeerInfo>>> list_peers(ClusterConnection& connection, const ClusterMap& map) {
  std::vector<Task<Result<ListPeersReply>>> calls;
  for (const MetaNodeInfo& node : map.meta_nodes) {
    if (node.is_up) calls.push_back(connection.call_node(node.address, kNodeRoute, ListPeersRequest{}));
  }
  std::set<PeerInfo> peers;
  for (const Result<ListPeersReply>& reply : co_await when_all(std::move(calls))) {
    if (!reply) co_return add_context(reply.error(), "cannot list the clients of a metadata node");
    peers.insert(reply->peers.begin(), reply->peers.end());
#ifdef RIDGE_NEXT_RELEASE
    if (!reply->next_release_text.empty()) fmt::print(stderr, "{}\n", reply->next_release_text);
#endif
  }
  co_return peers;
}

}  // namespace

Task<Result<UpgradeStatus>> get_upgrade_status(ClusterConnection& connection) {
  RIDGE_CO_TRY(co_await connection.refresh_map());
  const std::shared_ptr<const ClusterMap> map = connection.get_map();
  UpgradeStatus status{map->format_version, map->format_version};
  for (const NodeVersion& node : list_node_versions(*map))
    status.newest_format_version = std::max(status.newest_format_version, node.max_format_version);
  status.older_nodes = list_older_nodes(*map, status.newest_format_version);
  RIDGE_CO_ASSIGN(const std::set<PeerInfo> peers, co_await list_peers(connection, *map));
  for (const PeerInfo& peer : peers) {
    if (peer.max_format_version >= status.newest_format_version) continue;
    // A server may have been rolled back, and not have registered yet.
    if (peer.role != Role::kServer || std::ranges::count(status.older_nodes, peer.key_name) == 0)
      status.older_clients.push_back(fmt::format("{}@{}", peer.key_name, peer.host));
  }
#ifdef RIDGE_NEXT_RELEASE
  if (is_feature_enabled(kNextReleaseFeature, map->format_version)) {
    RIDGE_CO_ASSIGN(const auto reply,
                    co_await connection.call_shard(kRootShard, CountNextReleaseCallRequest{}));
    fmt::print(stderr, "call {} of a new method\n", reply.call_count);
  }
#endif
  co_return status;
}

Task<Result<uint32_t>> finalize_upgrade(ClusterConnection& connection, bool should_disconnect_clients,
                                        uint32_t max_format_version) {
  RIDGE_CO_ASSIGN(const UpgradeStatus status, co_await get_upgrade_status(connection));
  const uint32_t version = status.newest_format_version;
  if (version == status.format_version) co_return version;
  const std::vector<std::string>& clients = status.older_clients;
  if (!clients.empty() && !should_disconnect_clients) {
    const std::span named_clients(clients.data(), std::min(clients.size(), kMaxNamedClientCount));
    co_return make_error(ErrorCode::kRefused,
                         "{} clients do not support format version {}, such as {}; restart them with the new "
                         "program, or pass --disconnect-clients",
                         clients.size(), version, fmt::join(named_clients, ", "));
  }
  // The servers close the connection of an older program as soon as the version rises, so it gets no reply.
  RIDGE_CO_TRY(check_format_version("the upgraded cluster", version, max_format_version));
  RIDGE_CO_TRY(co_await connection.call_shard(kRootShard, FinalizeUpgradeRequest{version}));
  co_return version;
}

}  // namespace ridge
