#pragma once

#include <memory>

#include "cluster/connection.h"
#include "rpc/call_forwarder.h"
#include "vfs/queries.h"

namespace ridge {

// The connection of a command without a key to a mount, which forwards the command's requests as those of its
// user. See fuse/command_server.h.
class MountChannel final : public CallForwarder {
 public:
  // Opens a channel to the mount of `local_path`, or else of its longest prefix that is inside a mount.
  // Returns null if there is none.
  static Task<Result<std::unique_ptr<MountChannel>>> open(std::string local_path);

  // For the ClusterConnection that uses the channel. No server accepts its key.
  ConnectionOptions make_connection_options() const;

  Task<Result<ReceivedMessage>> forward_call(Address address, Route route, MethodId method,
                                             EncodedMessage request, CallOptions options) override;

 private:
  MountChannel(CommandChannel channel, std::unique_ptr<RpcClient> client)
      : channel_(std::move(channel)), client_(std::move(client)) {}

  CommandChannel channel_;
  std::unique_ptr<RpcClient> client_;
};

}  // namespace ridge
