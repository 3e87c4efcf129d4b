#include "rpc/dispatcher.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include "rpc/frame.h"

namespace ridge {
namespace {

Result<const HandlerTable::Entry*> find_handler(const HandlerTable& table, const IncomingRequest& request) {
  const auto entry = table.entries.find(request.method);
  if (entry == table.entries.end()) {
    return make_error(ErrorCode::kUnsupported, "the service at route {} has no method {}",
                      to_integer(request.route), request.method);
  }
  RIDGE_TRY(check_role(request.origin->get_identity(), request.method, entry->second.minimum_role));
  return &entry->second;
}

Task<> run_request(HandlerTable& table, const HandlerTable::Entry& entry, IncomingRequest request) {
  absl::Cleanup report_cancellation = [&request] {
    request.origin->send_reply(
        request.call_id,
        make_error(ErrorCode::kNotLeader, "the service at route {} stopped", to_integer(request.route)));
  };
  RunningRequest running{.call_id = request.call_id, .sequence = table.next_sequence++};
  if (table.progress_log) {
    running.progress_log = &*table.progress_log;
    request.origin->add_running_request(running);
  }
  const uint64_t reply_bytes = entry.reply_estimator != nullptr ? entry.reply_estimator(request.message) : 0;
  if (reply_bytes > 0) {
    const bool is_reserved = co_await request.origin->reserve_reply(request.route, reply_bytes);
    if (!is_reserved) co_return;
  }
  const absl::Cleanup release_reply = [&] {
    if (reply_bytes > 0) request.origin->release_reply(request.route, reply_bytes);
  };
  // A handler that may block leaves the stack of its connection first.
  if (std::optional<Task<>> turn =
          table.gate ? table.gate(request.origin->get_identity(), request.method, request.message)
                     : std::nullopt)
    co_await *turn;
  else if (get_current_domain() != TaskDomain::kShared)
    co_await yield_now();
  Result<EncodedMessage> reply =
      co_await entry.handler(request.origin->get_identity(), std::move(request.message));
  std::move(report_cancellation).Cancel();
  if (reply) {
    if (table.progress_log) table.progress_log->record_progress(running.sequence);
    const Status status = check_message_size("reply", reply->fields.size(), reply->attachments.size());
    if (!status) reply = status.error();
  }
  request.origin->send_reply(request.call_id, std::move(reply));
}

}  // namespace

std::optional<uint64_t> RequestOrigin::find_advancing_call(TimePoint start_time) const {
  for (const RunningRequest& request : running_requests_) {
    if (request.progress_log->get_last_time(request.sequence) + ProgressLog::kResolution > start_time)
      return request.call_id;
  }
  return std::nullopt;
}

Status check_role(const Identity& identity, MethodId method, Role minimum_role) {
  if (identity.role >= minimum_role) return {};
  return make_error(ErrorCode::kPermissionDenied,
                    "this operation needs a key of role {1}, but key '{2}' has role {3} (method {0})", method,
                    get_role_name(minimum_role), identity.name, get_role_name(identity.role));
}

void RpcDispatcher::remove_route(Route route, const HandlerTable& table) {
  const auto entry = tables_.find(route);
  if (entry != tables_.end() && entry->second == &table) tables_.erase(entry);
}

void RpcDispatcher::dispatch(IncomingRequest request) {
  const auto entry = tables_.find(request.route);
  if (entry == tables_.end()) {
    request.origin->send_reply(
        request.call_id,
        make_error(ErrorCode::kNotLeader, "there is no service at route {}", to_integer(request.route)));
    return;
  }
  HandlerTable& table = *entry->second;
  if (const auto handler = find_handler(table, request)) {
    table.running_handlers.spawn(run_request(table, **handler, std::move(request)));
  } else {
    if (handler.has_error_code(ErrorCode::kPermissionDenied) && get_time() >= next_warning_time_) {
      next_warning_time_ = get_time() + 1s;
      spdlog::warn("refused key {:016x}: {}", request.origin->get_identity().key_id,
                   absl::Utf8SafeCEscape(handler.error().message));
    }
    request.origin->send_reply(request.call_id, handler.error());
  }
}

class RpcService::Implementation {
 public:
  Implementation(std::shared_ptr<RpcDispatcher> dispatcher, Route route)
      : dispatcher_(std::move(dispatcher)), route_(route) {
    dispatcher_->add_route(route_, table_);
  }
  ~Implementation() { dispatcher_->remove_route(route_, table_); }

  void add_handler(MethodId method, HandlerTable::Entry entry) {
    const bool is_new = table_.entries.emplace(method, std::move(entry)).second;
    RIDGE_ASSERT(is_new, "method {} already has a handler", method);
  }

  HandlerTable::Entry& get_entry(MethodId method) { return table_.entries.at(method); }
  void set_request_gate(RequestGate gate) { table_.gate = std::move(gate); }
  void enable_progress_reports() { table_.progress_log.emplace(); }

 private:
  std::shared_ptr<RpcDispatcher> dispatcher_;
  Route route_;
  HandlerTable table_;
};

RpcService::RpcService(RpcServer& server, Route route)
    : implementation_(std::make_unique<Implementation>(server.get_dispatcher(), route)) {}

RpcService::~RpcService() = default;

void RpcService::add_encoded_handler(MethodId method, Role minimum_role, EncodedHandler handler) {
  implementation_->add_handler(method, {minimum_role, std::move(handler)});
}

void RpcService::set_request_gate(RequestGate gate) { implementation_->set_request_gate(std::move(gate)); }

void RpcService::enable_progress_reports() { implementation_->enable_progress_reports(); }

void RpcService::set_reply_estimator(MethodId method, ReplyEstimator estimator) {
  implementation_->get_entry(method).reply_estimator = estimator;
}

}  // namespace ridge
