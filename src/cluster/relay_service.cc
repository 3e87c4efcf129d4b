#include "cluster/relay_service.h"

#include <algorithm>

#include "cluster/map_changes.h"
#include "protocol/command_messages.h"

namespace ridge {
namespace {

constexpr Duration kMaxTimeout = 2min;
// A call that reaches its silence timeout closes a connection that the relay's own calls share.
constexpr Duration kMinSilenceTimeout = 1s;

Task<Result<RelayedMessage>> relay_request(const std::unique_ptr<ClusterConnection>& connection,
                                           const Identity& caller, RelayRequest request) {
  if (request.method == RelayRequest::kMethod)
    co_return make_error(ErrorCode::kInvalidArgument, "a request cannot pass through two relays");
  if (connection == nullptr)
    co_return make_error(ErrorCode::kUnreachable, "the relay has no cluster map yet");
  if (find_meta_node(*connection->get_map(), request.destination) == nullptr) {
    co_return make_error(ErrorCode::kUnreachable, "{} is not a metadata node in the relay's map of epoch {}",
                         format_address(request.destination), connection->get_map()->epoch);
  }
  co_return co_await connection->get_rpc_client().call(
      request.destination, kNodeRoute,
      DelegatedRequest{caller, request.route, request.method, std::move(request.message)},
      {.timeout = std::clamp(request.timeout, Duration{}, kMaxTimeout),
       .silence_timeout = std::clamp(request.silence_timeout, kMinSilenceTimeout, kMaxTimeout),
       .is_extended_by_progress = request.is_extended_by_progress});
}

Task<Result<RelayedMessage>> run_delegated_request(RpcServer* server, const Identity& /*relay*/,
                                                   DelegatedRequest request) {
  RIDGE_CO_ASSIGN(EncodedMessage reply,
                  co_await server->dispatch_request(std::move(request.caller), request.route, request.method,
                                                    request.message.unwrap_message()));
  co_return RelayedMessage::wrap_message(std::move(reply));
}

Task<Result<RelayedMessage>> run_request_as_user(RpcServer* server, const Identity& mount,
                                                 CallAsUserRequest request) {
  Identity user = mount;
  user.key_id = convert_user_call_key_id(mount.key_id, request.user_id);
  user.role = Role::kUser;
  user.user_id = request.user_id;
  user.group_ids = std::move(request.group_ids);
  user.name = fmt::format("{} (for uid {} without a key)", mount.name, user.user_id);
  return run_delegated_request(server, mount,
                               {std::move(user), request.route, request.method, std::move(request.message)});
}

}  // namespace

void add_user_call_handler(RpcService& node_service, RpcServer& server) {
  node_service.add_handler<CallAsUserRequest>(std::bind_front(run_request_as_user, &server));
}

void add_relay_handlers(RpcService& node_service, RpcServer& server,
                        const std::unique_ptr<ClusterConnection>& connection) {
  node_service.add_handler<RelayRequest>(std::bind_front(relay_request, std::cref(connection)));
  node_service.add_handler<DelegatedRequest>(std::bind_front(run_delegated_request, &server));
  add_user_call_handler(node_service, server);
}

}  // namespace ridge
