#pragma once

#include "cluster/connection.h"
#include "rpc/server.h"

namespace ridge {

// Makes a metadata thread a relay, and a destination of other relays. `server` and `connection` outlive
// `node_service`.
void add_relay_handlers(RpcService& node_service, RpcServer& server, ClusterConnection& connection);

}  // namespace ridge
