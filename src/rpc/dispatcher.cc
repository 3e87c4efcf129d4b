#include "rpc/dispatcher.h"

#include <absl/cleanup/cleanup.h>

#include <array>

#include "rpc/frame.h"

namespace ridge {
namespace {

std::string_view get_role_description(Role role) {
  constexpr auto kNames = std::to_array<std::string_view>({"user", "mount", "admin", "server"});
  return to_integer(role) < kNames.size() ? kNames[to_integer(role)] : "unknown";
}

Result<const RpcService::EncodedHandler*> find_handler(const HandlerTable& table,
                                                       const IncomingRequest& request) {
  const auto entry = table.entries.find(request.method);
  if (entry == table.entries.end()) {
    return make_error(ErrorCode::kUnsupported, "the service at route {} has no method {}",
                      to_integer(request.route), request.method);
  }
  const Identity& identity = request.origin->get_identity();
  if (identity.role < entry->second.minimum_role) {
    return make_error(ErrorCode::kPermissionDenied,
                      "method {} needs a key of role {}, but key '{}' has role {}", request.method,
                      get_role_description(entry->second.minimum_role), identity.name,
                      get_role_description(identity.role));
  }
  return &entry->second.handler;
}

Task<> run_request(const RpcService::EncodedHandler& handler, IncomingRequest request) {
  absl::Cleanup report_cancellation = [&request] {
    request.origin->send_reply(
        request.call_id,
        make_error(ErrorCode::kNotLeader, "the service at route {} stopped", to_integer(request.route)));
  };
  Result<EncodedMessage> reply = co_await handler(request.origin->get_identity(), std::move(request.message));
  std::move(report_cancellation).Cancel();
  if (reply) {
    const Status status = check_message_size("reply", reply->fields.size(), reply->attachments.size());
    if (!status) reply = status.error();
  }
  request.origin->send_reply(request.call_id, std::move(reply));
}

}  // namespace

void Dispatcher::remove_route(Route route, const HandlerTable& table) {
  const auto entry = tables_.find(route);
  if (entry != tables_.end() && entry->second == &table) tables_.erase(entry);
}

void Dispatcher::dispatch(IncomingRequest request) {
  const auto entry = tables_.find(request.route);
  if (entry == tables_.end()) {
    request.origin->send_reply(
        request.call_id,
        make_error(ErrorCode::kNotLeader, "there is no service at route {}", to_integer(request.route)));
    return;
  }
  HandlerTable& table = *entry->second;
  if (const auto handler = find_handler(table, request)) {
    table.running_handlers.spawn(run_request(**handler, std::move(request)));
  } else {
    request.origin->send_reply(request.call_id, handler.error());
  }
}

class RpcService::Implementation {
 public:
  Implementation(std::shared_ptr<Dispatcher> dispatcher, Route route)
      : dispatcher_(std::move(dispatcher)), route_(route) {
    dispatcher_->add_route(route_, table_);
  }
  ~Implementation() { dispatcher_->remove_route(route_, table_); }

  void add_handler(MethodId method, HandlerTable::Entry entry) {
    const bool is_new = table_.entries.emplace(method, std::move(entry)).second;
    RIDGE_ASSERT(is_new, "method {} already has a handler", method);
  }

 private:
  std::shared_ptr<Dispatcher> dispatcher_;
  Route route_;
  HandlerTable table_;
};

RpcService::RpcService(RpcServer& server, Route route)
    : implementation_(std::make_unique<Implementation>(server.get_dispatcher(), route)) {}

RpcService::~RpcService() = default;

void RpcService::add_encoded_handler(MethodId method, Role minimum_role, EncodedHandler handler) {
  implementation_->add_handler(method, {minimum_role, std::move(handler)});
}

}  // namespace ridge
