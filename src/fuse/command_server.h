#pragma once

#include <absl/container/btree_map.h>

#include "client/client.h"
#include "fuse/store_view.h"
#include "protocol/command_messages.h"
#include "runtime/real/local_socket.h"
#include "runtime/task_group.h"
#include "vfs/caller_inspector.h"
#include "vfs/query_service.h"

namespace ridge {

// Forwards the requests of commands without a key to the servers, as those of the commands' users. Each
// command has a channel: one connection to a local socket, with its own key. See docs/security.md.
class CommandServer final : public CommandChannels {
 public:
  // `mount_client` was made with `options`.
  CommandServer(const ConnectionOptions& options, Client& mount_client, CallerInspector& inspector)
      : options_(options),
        connection_(mount_client.get_connection()),
        mount_caller_(mount_client.get_shard_caller()),
        inspector_(inspector),
        client_(options.key, options.transport) {}

  // Call it once the file system is mounted.
  void set_device_id(dev_t device_id) { device_id_ = device_id; }

  Result<CommandChannel> open_channel(uint32_t user_id, pid_t thread_id) override;
  Status allow_changes(uint32_t user_id, const std::string& socket_name) override;

 private:
  struct ChannelState {
    PeerCredentials peer;  // It has no groups until the command has connected.
    StoreView view;
    bool has_writable_mount = false;  // The kernel has passed on its setxattr(2).
  };

  Status check_admission(uint32_t user_id, pid_t thread_id) const;
  Task<> serve_channel(std::string socket_name, UniqueDescriptor socket, ClusterSecret secret,
                       ChannelState channel);
  Task<Status> apply_restrictions(const ChannelState& channel, ForwardCallRequest& request);
  bool is_server_address(const Address& address, Route route) const;
  Task<Result<RelayedMessage>> forward_call(const ChannelState& channel, const Identity& identity,
                                            ForwardCallRequest request);

  const ConnectionOptions& options_;
  ClusterConnection& connection_;
  ShardCaller& mount_caller_;
  CallerInspector& inspector_;
  dev_t device_id_ = 0;
  // Not the mount's own, whose requests would wait behind those of commands.
  RpcClient client_;
  absl::btree_map<std::string, ChannelState*> channels_;  // By the name of the socket.
  TaskGroup tasks_;
};

}  // namespace ridge
