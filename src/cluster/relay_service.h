#pragma once

#include "cluster/connection.h"
#include "rpc/server.h"

namespace ridge {

// Makes a metadata thread a relay, and a destination of other relays. `server` and `connection` outlive
// `node_service`.
// While `connection` is null, because the thread is starting, a RelayRequest fails with kUnreachable.
void add_relay_handlers(RpcService& node_service, RpcServer& server,
                        const std::unique_ptr<ClusterConnection>& connection);

// Handles CallAsUserRequest. add_relay_handlers() includes it.
void add_user_call_handler(RpcService& node_service, RpcServer& server);

}  // namespace ridge
