#pragma once

#include <optional>

#include "replica/transaction.h"
#include "root/format.h"
#include "root/options.h"
#include "rpc/server.h"

namespace ridge {

// Returns the root group's service for one term, which serves protocol/root_messages.h on `server` and probes
// nodes through `client`. Peers reach `server` at `address`. `format` is that of an initial node, and is used
// only in the cluster's first term.
std::unique_ptr<LeaderService> create_root_service(Leadership& leadership, RpcServer& server,
                                                   RpcClient& client, const Address& address,
                                                   const std::optional<ClusterFormat>& format,
                                                   uint64_t cluster_id, const RootOptions& options);

}  // namespace ridge
