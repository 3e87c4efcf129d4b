#pragma once

#include <memory>
#include <vector>

#include "cluster/load_reporter.h"
#include "layout/cluster_map.h"
#include "layout/write_shape.h"
#include "protocol/root_messages.h"
#include "rpc/client.h"
#include "runtime/task.h"

namespace ridge {

class RateLimiter;

struct ConnectionOptions {
  std::vector<Address> meta_addresses;  // Of thread 0 of some metadata nodes.
  Key key;
  TransportOptions transport;
  // How long connect() waits for the root group. Neither timeout counts a stall of the calling process.
  Duration connect_timeout = 10s;
  // How long call_shard() waits for a shard's leader.
  Duration shard_timeout = 60s;
  WriteShapeOptions write_shape;
  std::string client_name;  // For load reports.
  // If set, the requests for names and contents are reported as its load, and its rate limits apply.
  std::optional<LoadOwner> load_owner;
};

// Routes requests to shard leaders and targets, and keeps a copy of the cluster map up to date. Clients,
// storage servers and metadata threads each have one. Cancel all calls before destroying it.
class ClusterConnection {
 public:
  // Returns once it has a map, or an error that names the addresses and the cause.
  static Task<Result<std::unique_ptr<ClusterConnection>>> connect(ConnectionOptions options);
  ~ClusterConnection();

  // Never null. Copy the pointer to use one version across a suspension.
  const std::shared_ptr<const ClusterMap>& get_map() const;
  // As of the map's epoch.
  const ClusterSettings& get_settings() const;
  // For servers. It only grows at its end, and may have duplicates.
  const std::vector<uint64_t>& get_revoked_key_ids() const;
  // False from a failed call to the root group until its leader answers again.
  bool has_root_leader() const;
  // Returns the Unix time of the root group's leader when it last sent the map, plus the time since.
  uint64_t get_root_wall_time_s() const;
  // Returns once the map is at least at `minimum_epoch`. Concurrent calls share one request.
  Task<Status> require_map_epoch(uint64_t minimum_epoch);
  // Returns once the map is as new as the root group's was at the time of the call.
  Task<Status> refresh_map();
  // Returns once the map is newer than `known_epoch`.
  Task<> wait_for_map_change(uint64_t known_epoch);

  // Sends the request to the shard's leader. After kNotLeader, kBusy or a transport error it sends the same
  // bytes again, until `shard_timeout` has passed, so the request must be idempotent or carry a sequence
  // number. The wait behind requests that make progress does not count.
  template <RpcRequest Request>
  Task<Result<typename Request::Reply>> call_shard(ShardId shard_id, const Request& request) {
    return RpcClient::decode_reply<typename Request::Reply>(
        call_shard_encoded(shard_id, Request::kMethod, encode_message(request)));
  }

  // Sends the request, and once more only if its connection is closed or refused; every request to a target
  // is safe to retry. The message of an error names the server. A target that its server does not have is
  // kUnreachable.
  template <RpcRequest Request>
  Task<Result<typename Request::Reply>> call_target(TargetId target_id, const Request& request,
                                                    CallOptions options = {.is_extended_by_progress = true}) {
    return RpcClient::decode_reply<typename Request::Reply>(
        call_target_encoded(target_id, Request::kMethod, encode_message(request), options));
  }

  // Sends the request once to a thread of a node, through a relay if only that reaches the node.
  template <RpcRequest Request>
  Task<Result<typename Request::Reply>> call_node(const Address& address, Route route, const Request& request,
                                                  CallOptions options = {}) {
    return RpcClient::decode_reply<typename Request::Reply>(
        call_node_encoded(address, route, Request::kMethod, encode_message(request), options));
  }

  RpcClient& get_rpc_client();
  LoadReporter& get_load_reporter() { return load_reporter_; }
  RateLimiter& get_rate_limiter() { return *rate_limiter_; }

 private:
  class Implementation;
  explicit ClusterConnection(std::unique_ptr<Implementation> implementation);

  Task<Result<ReceivedMessage>> measure_call(Task<Result<ReceivedMessage>> call, uint64_t written_bytes);
  Task<Result<ReceivedMessage>> call_shard_encoded(ShardId shard_id, MethodId method, EncodedMessage request);
  Task<Result<ReceivedMessage>> call_target_encoded(TargetId target_id, MethodId method,
                                                    EncodedMessage request, CallOptions options);
  Task<Result<ReceivedMessage>> call_node_encoded(const Address& address, Route route, MethodId method,
                                                  EncodedMessage request, CallOptions options);

  std::unique_ptr<Implementation> implementation_;
  LoadReporter load_reporter_;
  std::unique_ptr<RateLimiter> rate_limiter_;
};

}  // namespace ridge
