#pragma once

#include <map>
#include <memory>

#include "layout/cluster_map.h"
#include "rpc/client.h"
#include "runtime/task_group.h"

namespace ridge {

// Sends requests to the threads of nodes. While this process cannot reach a metadata node that another
// metadata node can, it sends them through that one. Like RpcClient, it never retries.
class NodeRouter {
 public:
  // The arguments outlive the router. `seed_addresses` are the relays while `map` is empty.
  NodeRouter(RpcClient& client, const std::shared_ptr<const ClusterMap>& map,
             const std::vector<Address>& seed_addresses)
      : client_(client), map_(map), seed_addresses_(seed_addresses) {}

  Task<Result<ReceivedMessage>> call_node(Address address, Route route, MethodId method,
                                          EncodedMessage request, CallOptions options);

 private:
  // A metadata node whose last direct call failed.
  struct UnreachableNode {
    std::optional<Address> relay_address;  // Of thread 0.
    size_t pending_probe_count = 0;        // Calls wait for the result of a search.
    bool has_answered = false;
  };

  // Returns the address of thread 0 of the metadata node with this thread, or else `address`.
  const Address& get_node_address(const Address& address) const;
  std::vector<Address> choose_relays(const Address& node_address) const;
  void record_failure(const Address& address, const std::optional<Address>& relay_address);
  void record_direct_answer(const Address& address);
  Task<> track_node(Address node_address, Address thread_address);
  Task<> search_path(const Address& thread_address, UnreachableNode& node);
  Task<> run_search_probe(Address thread_address, std::optional<Address> relay_address,
                          UnreachableNode& node);
  Task<bool> probe_thread(Address thread_address, std::optional<Address> relay_address);
  Task<Result<ReceivedMessage>> call_relay(Address relay_address, Address address, Route route,
                                           MethodId method, EncodedMessage request, CallOptions options);

  RpcClient& client_;
  const std::shared_ptr<const ClusterMap>& map_;
  const std::vector<Address>& seed_addresses_;
  std::map<Address, UnreachableNode> unreachable_nodes_;  // By the address of thread 0.
  Condition probe_finished_;
  TaskGroup tasks_;
};

}  // namespace ridge
