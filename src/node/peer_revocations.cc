#include "node/peer_revocations.h"

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "node/server_connection.h"
#include "protocol/key_messages.h"
#include "runtime/file_system.h"
#include "runtime/task_group.h"

namespace ridge {
namespace {

constexpr Duration kMinSaveInterval = 100ms;
constexpr CallOptions kQueryOptions{.timeout = 5s};
// One command overrides many groups, and should wait for the silent nodes only once.
constexpr Duration kMinQueryInterval = 30s;

struct AddressRecord {
  std::vector<Address> addresses;
};

// Returns the address of one thread of each node.
std::vector<Address> list_node_addresses(const ClusterMap& map) {
  std::vector<Address> addresses;
  for (const MetaNodeInfo& node : map.meta_nodes) {
    if (!node.is_removed) addresses.push_back(node.address);
  }
  absl::btree_map<ServerId, Address> server_addresses;
  for (const TargetInfo& target : map.targets) {
    if (!target.is_declared_lost) server_addresses.try_emplace(target.server_id, target.address);
  }
  for (auto& [server_id, address] : server_addresses) addresses.push_back(std::move(address));
  return addresses;
}

Task<Result<QueryRevocationRequest::Reply>> query_revocation(const RpcServer* server,
                                                             const Identity& /*caller*/,
                                                             QueryRevocationRequest request) {
  co_return QueryRevocationRequest::Reply{!server->check_key({.key_id = request.key_id})};
}

}  // namespace

RevocationService::RevocationService(RpcServer& server) : service_(server, kRevocationRoute) {
  service_.add_handler<QueryRevocationRequest>(std::bind_front(query_revocation, &server));
}

Task<Result<std::vector<Address>>> PeerRevocations::load_addresses() const {
  RIDGE_CO_ASSIGN(const std::string contents, co_await read_whole_file(path_));
  RIDGE_CO_ASSIGN(AddressRecord record, decode<AddressRecord>(contents));
  co_return std::move(record.addresses);
}

Task<> PeerRevocations::save_addresses(ClusterConnection& connection) {
  for (Result<std::vector<Address>> saved = co_await load_addresses();;
       co_await sleep_for(kMinSaveInterval)) {
    const uint64_t epoch = connection.get_map()->epoch;
    const AddressRecord record{list_node_addresses(*connection.get_map())};
    if (!saved || *saved != record.addresses) {
      if (const Status status = co_await replace_file(path_, encode(record)))
        saved = record.addresses;
      else
        spdlog::warn("cannot save the addresses of the nodes: {}", status.error().message);
    }
    co_await connection.wait_for_map_change(epoch);
  }
}

Task<Status> PeerRevocations::check_key(const Identity& caller, const NodeOptions& options) {
  const auto next_query = next_query_times_.find(caller.key_id);
  if (next_query != next_query_times_.end() && get_time() < next_query->second) co_return {};
  absl::btree_set<Address> addresses(options.meta_addresses.begin(), options.meta_addresses.end());
  if (const Result<std::vector<Address>> saved = co_await load_addresses())
    addresses.insert(saved->begin(), saved->end());
  else
    spdlog::warn("only the configured nodes are asked for revocations: {}", saved.error().message);
  RpcClient client(derive_server_key(options), options.transport);
  std::vector<Task<Result<QueryRevocationRequest::Reply>>> calls;
  for (const Address& address : addresses)
    calls.push_back(
        client.call(address, kRevocationRoute, QueryRevocationRequest{caller.key_id}, kQueryOptions));
  for (const auto& reply : co_await when_all(std::move(calls))) {
    if (reply && reply->is_revoked) server_.revoke_keys({&caller.key_id, 1});
  }
  RIDGE_CO_TRY(server_.check_key(caller));
  next_query_times_[caller.key_id] = get_time() + kMinQueryInterval;
  co_return {};
}

}  // namespace ridge
