#pragma once

#include "node/options.h"

namespace ridge {

// These serve HTTP at `address` beside a node, on its main loop, until they are cancelled. They get the
// node's state through its own RPC ports, so they share no memory with its other threads. A node keeps
// running without them if the address is unavailable. See docs/monitoring.md.
Task<> monitor_meta_node(NodeOptions node, Address address);
Task<> monitor_storage_server(NodeOptions node, uint32_t thread_count, size_t target_count, Address address);

// Returns the default HTTP address of a node: its own port plus 2000, on loopback.
Address get_default_http_address(const Address& node_address);

}  // namespace ridge
