#pragma once

#include <absl/container/flat_hash_map.h>

#include "cluster/connection.h"
#include "node/options.h"
#include "rpc/server.h"

namespace ridge {

// Answers QueryRevocationRequest from the keys that `server` refuses.
class RevocationService {
 public:
  explicit RevocationService(RpcServer& server);

 private:
  RpcService service_;
};

// Lets a metadata thread learn of a revocation from the other nodes while the root group has no leader.
class PeerRevocations {
 public:
  // The file at `path` keeps the addresses of the nodes for the next start.
  PeerRevocations(RpcServer& server, std::string path) : server_(server), path_(std::move(path)) {}

  // Keeps the file up to date. Never returns.
  Task<> save_addresses(ClusterConnection& connection);
  // Fails with kUnauthenticated if any node that answers knows the key of `caller` to be revoked.
  Task<Status> check_key(const Identity& caller, const NodeOptions& options);

 private:
  Task<Result<std::vector<Address>>> load_addresses() const;

  RpcServer& server_;
  std::string path_;
  absl::flat_hash_map<uint64_t, TimePoint> next_query_times_;  // By key id.
};

}  // namespace ridge
