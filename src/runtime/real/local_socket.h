#pragma once

// Stream sockets in the abstract namespace of unix(7). They need a RealRuntime.

#include <vector>

#include "runtime/network.h"
#include "runtime/real/unique_descriptor.h"
#include "runtime/synchronization.h"

namespace ridge {

// RealNetwork::connect() takes a host that begins with it for the name of such a socket.
inline constexpr char kLocalSocketPrefix = '@';

// The effective ids of a socket's peer when it connected, in this process's user namespace.
struct PeerCredentials {
  uint32_t user_id = 0;
  std::vector<uint32_t> group_ids;  // The first is the primary group.
};

// Both return a socket that does not block. `name` begins with kLocalSocketPrefix.
Result<UniqueDescriptor> listen_on_local_socket(const std::string& name);
Result<UniqueDescriptor> connect_to_local_socket(const std::string& name);

Result<PeerCredentials> get_peer_credentials(const UniqueDescriptor& socket);

// Sets `closed`, if that is given, when the stream is destroyed. It is defined in real_network.cc.
Result<std::unique_ptr<RawStream>> make_local_stream(UniqueDescriptor socket, Event* closed = nullptr);

}  // namespace ridge
