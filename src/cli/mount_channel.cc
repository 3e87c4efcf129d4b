#include "cli/mount_channel.h"

#include <sys/stat.h>
#include <sys/statvfs.h>

#include <filesystem>

#include "api/mount_table.h"
#include "cli/mount_query.h"
#include "config/client_config.h"
#include "fuse/system_call.h"
#include "protocol/command_messages.h"
#include "runtime/real/real_runtime.h"

namespace ridge {
namespace {

// The time for the mount's reply to arrive after the fixed timeout of a call.
constexpr Duration kForwardingTimeout = 5s;
// Like a system call, a command waits for a mount whose process is stopped.
constexpr Duration kMountSilenceTimeout = 24h;

bool is_read_only(const std::string& path) {
  struct statvfs status{};
  return ::statvfs(path.c_str(), &status) != 0 || (status.f_flag & ST_RDONLY) != 0;
}

// It blocks.
Result<std::optional<CommandChannel>> request_channel(std::filesystem::path path) {
  RIDGE_ASSIGN(const MountTable table, MountTable::load());
  struct stat status{};
  while (::stat(path.c_str(), &status) != 0 || !table.find_config_path(status.st_dev)) {
    if (path == "." || path == path.root_path()) return std::nullopt;
    path = path.has_parent_path() ? path.parent_path() : ".";
  }
  std::vector<std::string> roots;
  for (const std::string& mount_point : table.list_mount_points("/")) {
    // A stat(2) would wait for each other mount of the host that does not answer.
    if (read_device_id(mount_point + "/") == status.st_dev) roots.push_back(mount_point + "/");
  }
  if (roots.empty()) {
    return make_error(ErrorCode::kNotPermitted,
                      "only a subdirectory of the store is mounted here, so this command needs a key");
  }
  RIDGE_ASSIGN(CommandChannel channel, query_mount<CommandChannel>(roots.front(), kChannelQuery));
  if (is_read_only(path)) return channel;
  for (const std::string& root : roots) {
    const std::string& name = channel.socket_name;
    if (TEMP_FAILURE_RETRY(::setxattr(root.c_str(), kChannelQuery, name.data(), name.size(), 0)) == 0) break;
    if (errno != EROFS) return make_system_error(errno, "cannot ask the mount for write access");
  }
  return channel;
}

}  // namespace

Task<Result<std::unique_ptr<MountChannel>>> MountChannel::open(std::string local_path) {
  RIDGE_CO_ASSIGN(std::optional<CommandChannel> channel,
                  co_await run_blocking(std::bind_front(request_channel, std::move(local_path))));
  if (!channel) co_return std::unique_ptr<MountChannel>();
  auto client = std::make_unique<RpcClient>(channel->key);
  const Result<RelayedMessage> reply =
      co_await client->call({channel->socket_name}, kNodeRoute, ForwardCallRequest{},
                            {.timeout = kMountSilenceTimeout, .silence_timeout = kMountSilenceTimeout});
  if (!reply) {
    co_return make_error(ErrorCode::kNotPermitted,
                         "this command needs a key, or the network namespace of the mount process: {}",
                         reply.error().message);
  }
  co_return std::unique_ptr<MountChannel>(new MountChannel(std::move(*channel), std::move(client)));
}

ConnectionOptions MountChannel::make_connection_options() const {
  ConnectionOptions options{.meta_addresses = channel_.meta_addresses,
                            .key = channel_.key,
                            .shard_timeout = channel_.shard_timeout};
  set_load_labels(options);
  return options;
}

Task<Result<ReceivedMessage>> MountChannel::forward_call(Address address, Route route, MethodId method,
                                                         EncodedMessage request, CallOptions options) {
  const ForwardCallRequest forward_request{.destination = std::move(address),
                                           .route = route,
                                           .method = method,
                                           .message = RelayedMessage::wrap_message(std::move(request)),
                                           .timeout = options.timeout,
                                           .silence_timeout = options.silence_timeout};
  const Duration timeout = options.is_extended_by_progress ? kMountSilenceTimeout : options.timeout;
  const Result<RelayedMessage> reply = co_await client_->call(
      {channel_.socket_name}, kNodeRoute, forward_request,
      {.timeout = std::min<Duration>(timeout, kMountSilenceTimeout) + kForwardingTimeout,
       .silence_timeout = kMountSilenceTimeout});
  if (reply) co_return reply->unwrap_message();
  // A channel has only one connection, so a retry cannot succeed.
  if (reply.has_error_code(ErrorCode::kUnreachable) &&
      reply.error().message.starts_with(channel_.socket_name))
    co_return make_error(ErrorCode::kUnauthenticated, "the mount that served this command has ended");
  co_return reply.error();
}

}  // namespace ridge
