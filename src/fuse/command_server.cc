#include "fuse/command_server.h"

#include <absl/cleanup/cleanup.h>
#include <linux/capability.h>
#include <sys/socket.h>

#include <algorithm>

#include "cluster/map_changes.h"
#include "fuse/fenced_requests.h"
#include "fuse/read_only_requests.h"
#include "protocol/storage_messages.h"
#include "rpc/server.h"
#include "runtime/real/real_runtime.h"

namespace ridge {
namespace {

constexpr size_t kMaxUserChannelCount = 512;
constexpr size_t kMaxChannelCount = 2048;
constexpr Duration kConnectTimeout = 60s;
constexpr Duration kMaxCallTimeout = 1h;
// A call that reaches its silence timeout closes a connection that all commands share.
constexpr Duration kMinSilenceTimeout = 1s;
// With the estimates, these admit the 4,096 concurrent calls of a command on files, and its long polls.
constexpr ServerLimits kChannelLimits{
    .client_request_bytes = 32 * kMiB, .unsent_reply_bytes = 128 * kMiB, .total_reply_bytes = 256 * kMiB};
constexpr uint64_t kEstimatedReplyBytes = 16 * kKiB;

uint64_t estimate_reply_size(const ReceivedMessage& message) {
  const auto request = decode_message<ForwardCallRequest>(message);
  if (!request || request->method != ReadBlobRequest::kMethod) return kEstimatedReplyBytes;
  const auto read = decode_message<ReadBlobRequest>(request->message.unwrap_message());
  return kEstimatedReplyBytes + (read ? std::min<uint64_t>(read->length, kChunkSize) : 0);
}

// The servers check no permission for uid 0.
bool has_rights_of_root(const LinuxCapabilities& capabilities) {
  constexpr uint32_t kRequiredMask = CAP_TO_MASK(CAP_CHOWN) | CAP_TO_MASK(CAP_DAC_OVERRIDE) |
                                     CAP_TO_MASK(CAP_FOWNER) | CAP_TO_MASK(CAP_FSETID);
  const auto maps_all_ids = [](const std::vector<MappedIdRange>& ranges) {
    return std::ranges::count(ranges, UINT32_MAX, &MappedIdRange::count) > 0;
  };
  return (capabilities.mask & kRequiredMask) == kRequiredMask && maps_all_ids(capabilities.user_ids) &&
         maps_all_ids(capabilities.group_ids);
}

// Returns the first connection of `peer.user_id`, and sets the groups of `peer`.
Task<Result<UniqueDescriptor>> accept_command(UniqueDescriptor listening_socket, PeerCredentials& peer) {
  RIDGE_CO_ASSIGN(DescriptorWatcher watcher, DescriptorWatcher::create(listening_socket.get()));
  while (true) {
    co_await watcher.wait_readable();
    UniqueDescriptor socket(
        ::accept4(listening_socket.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (!socket.is_valid() && errno == EAGAIN) continue;
    if (!socket.is_valid()) co_return make_system_error(errno, "cannot accept a command's connection");
    RIDGE_CO_ASSIGN(PeerCredentials credentials, get_peer_credentials(socket));
    if (credentials.user_id != peer.user_id) continue;
    peer = std::move(credentials);
    co_return socket;
  }
}

// Gives an RpcServer one connection.
class SingleStreamListener final : public Listener {
 public:
  explicit SingleStreamListener(std::unique_ptr<RawStream> stream) : stream_(std::move(stream)) {}

  Task<Result<std::unique_ptr<RawStream>>> accept() override {
    while (stream_ == nullptr) co_await stream_added_.wait();
    co_return std::move(stream_);
  }
  Address get_local_address() const override { return {}; }

 private:
  std::unique_ptr<RawStream> stream_;
  Condition stream_added_;
};

}  // namespace

Status CommandServer::check_admission(uint32_t user_id, pid_t thread_id) const {
  if (user_id == 0 && options_.key.identity.role != Role::kUser &&
      !has_rights_of_root(inspector_.read_linux_capabilities(thread_id))) {
    return make_error(ErrorCode::kNotPermitted,
                      "the mount cannot confirm that this process of uid 0 has the capabilities of root");
  }
  const auto has_user = [user_id](const auto& entry) { return entry.second->peer.user_id == user_id; };
  if (channels_.size() < kMaxChannelCount &&
      std::cmp_less(std::ranges::count_if(channels_, has_user), kMaxUserChannelCount))
    return {};
  return make_error(ErrorCode::kBusy, "the mount serves {} commands; the limit is {}, and {} for one user",
                    channels_.size(), kMaxChannelCount, kMaxUserChannelCount);
}

Result<CommandChannel> CommandServer::open_channel(uint32_t user_id, pid_t thread_id) {
  RIDGE_TRY(check_admission(user_id, thread_id));
  RIDGE_ASSIGN(StoreView view, evaluate_store_view(read_mount_entries(thread_id), device_id_));
  const Identity& mount_identity = options_.key.identity;
  const ClusterSecret secret = generate_cluster_secret();
  const Identity identity{.user_id = mount_identity.role == Role::kUser ? mount_identity.user_id : user_id};
  CommandChannel channel{.socket_name = fmt::format("{}ridge-{:016x}", kLocalSocketPrefix, secret.cluster_id),
                         .key = derive_key(secret, identity),
                         .meta_addresses = options_.meta_addresses,
                         .shard_timeout = options_.shard_timeout};
  RIDGE_ASSIGN(UniqueDescriptor socket, listen_on_local_socket(channel.socket_name));
  tasks_.spawn(serve_channel(channel.socket_name, std::move(socket), secret,
                             {.peer = {.user_id = user_id}, .view = std::move(view)}));
  return channel;
}

Status CommandServer::allow_changes(uint32_t user_id, const std::string& socket_name) {
  const auto entry = channels_.find(socket_name);
  if (entry == channels_.end() || entry->second->peer.user_id != user_id)
    return make_error(ErrorCode::kInvalidArgument, "uid {} has no channel {}", user_id,
                      quote_name(socket_name));
  entry->second->has_writable_mount = true;
  return {};
}

Task<> CommandServer::serve_channel(std::string socket_name, UniqueDescriptor socket, ClusterSecret secret,
                                    ChannelState channel) {
  channels_[socket_name] = &channel;
  const absl::Cleanup remove_channel = [&] { channels_.erase(socket_name); };
  auto connection = co_await with_timeout(kConnectTimeout, accept_command(std::move(socket), channel.peer));
  if (!connection || !*connection) co_return;
  Event closed;
  auto stream = make_local_stream(std::move(**connection), &closed);
  if (!stream) co_return;
  RpcServer server(std::make_unique<SingleStreamListener>(std::move(*stream)), secret, {}, kChannelLimits);
  // The servers see only the version of the mount, but the command decodes their replies.
  server.require_format_version(connection_.get_map()->format_version);
  // Its destruction cancels the calls of a command that was killed.
  RpcService service(server, kNodeRoute);
  service.add_handler<ForwardCallRequest>(
      std::bind_front(&CommandServer::forward_call, this, std::cref(channel)));
  service.set_reply_estimator(ForwardCallRequest::kMethod, estimate_reply_size);
  co_await closed.wait();
}

bool CommandServer::is_server_address(const Address& address, Route route) const {
  const ClusterMap& map = *connection_.get_map();
  const TargetInfo* target = map.find_target(TargetId{to_integer(route)});
  return (target != nullptr && target->address == address) || find_meta_node(map, address) != nullptr ||
         std::ranges::count(options_.meta_addresses, address) > 0;
}

// A command may act for the holder of any lock of its user, so it is fenced like a system call.
Task<Status> CommandServer::apply_restrictions(const ChannelState& channel, ForwardCallRequest& request) {
  if (request.method == ReadBlobRequest::kMethod)
    co_return co_await mount_caller_.check_fences(channel.peer.user_id);
  if (is_read_only_request(request.method, request.message.unwrap_message())) co_return {};
  if (channel.view.read_only_path) {
    co_return make_error(ErrorCode::kNotPermitted,
                         "a change needs a key, because the mount on {} is read-only",
                         *channel.view.read_only_path);
  }
  if (!channel.has_writable_mount) {
    co_return make_error(ErrorCode::kNotPermitted, "the mount is read-only, and method {} may make a change",
                         request.method);
  }
  LockFences& fences = mount_caller_.get_lock_fences();
  RIDGE_CO_TRY(
      co_await fences.wait_for_inherited_holders(std::clamp(request.timeout, Duration{}, kMaxCallTimeout)));
  co_return set_lock_fences(request.method, fences.list_fences(channel.peer.user_id), request.message);
}

Task<Result<RelayedMessage>> CommandServer::forward_call(const ChannelState& channel,
                                                         const Identity& /*identity*/,
                                                         ForwardCallRequest request) {
  if (request.destination.host.empty()) co_return RelayedMessage();
  if (!is_server_address(request.destination, request.route))
    co_return make_error(ErrorCode::kUnreachable, "the mount's map has no server at this address");
  RIDGE_CO_TRY(co_await apply_restrictions(channel, request));
  const CallOptions options{
      .timeout = std::clamp(request.timeout, Duration{}, kMaxCallTimeout),
      .silence_timeout = std::clamp(request.silence_timeout, kMinSilenceTimeout, kMaxCallTimeout),
      .is_extended_by_progress = true};
  if (options_.key.identity.role != Role::kUser) {
    co_return co_await client_.call(
        request.destination, kNodeRoute,
        CallAsUserRequest{channel.peer.user_id, channel.peer.group_ids, request.route, request.method,
                          std::move(request.message)},
        options);
  }
  // Only the user of the key can access such a mount.
  RIDGE_CO_ASSIGN(ReceivedMessage reply,
                  co_await client_.call_encoded(
                      request.destination, request.route, request.method,
                      {request.message.fields.to_string(), request.message.attachments}, options));
  co_return RelayedMessage{std::move(reply.fields), std::move(reply.attachments)};
}

}  // namespace ridge
