#include "rpc/client.h"

#include <absl/container/flat_hash_map.h>

#include <list>

#include "rpc/call_forwarder.h"
#include "rpc/client_connection.h"
#include "rpc/dispatcher.h"

namespace ridge {
namespace {

// Longer than the interval between checkpoints, so that a burst finds its connections open.
constexpr Duration kIdleTimeout = 100min;
constexpr Duration kIdleCheckInterval = 60s;
// At the connection limit, one more connection is retired for each such interval in which none closes.
constexpr Duration kRetirementInterval = 20ms;

TimePoint get_deadline(Duration timeout) {
  const TimePoint now = get_time();
  return now + std::min(timeout, TimePoint::max() - std::max(now, TimePoint()));
}

ReceivedMessage convert_to_received(EncodedMessage message) {
  return {Bytes::take_string(std::move(message.fields)), message.attachments.flatten()};
}

}  // namespace

class RpcClient::Implementation {
 public:
  Implementation(Key key, TransportOptions options) : key_(std::move(key)), options_(options) {}

  Task<Result<ReceivedMessage>> call(Address address, Route route, MethodId method, EncodedMessage request,
                                     CallOptions options) {
    RIDGE_CO_TRY(check_message_size("request", request.fields.size(), request.attachments.size()));
    if (forwarder_ != nullptr)
      co_return co_await forwarder_->forward_call(std::move(address), route, method, std::move(request),
                                                  options);
    if (const auto entry = local_dispatchers_.find(address); entry != local_dispatchers_.end()) {
      co_return co_await call_local(entry->second, route, method, std::move(request), options.timeout);
    }
    std::shared_ptr<ClientConnection> connection = find_connection(address);
    if (!connection && connections_.size() >= get_connection_limit()) {
      // A retired connection closes once its calls have ended, and each of those has a timeout.
      const Duration timeout = options.is_extended_by_progress ? Duration::max() : options.timeout;
      if (!co_await wait_for_capacity(address, get_deadline(timeout))) {
        co_return make_error(ErrorCode::kTimeout,
                             "{}: all {} connections stayed busy for {:g} s; raise the descriptor limit",
                             format_address(address), connections_.size(), to_seconds(options.timeout));
      }
      connection = find_connection(address);
    }
    if (!connection) connection = open_connection(address);
    co_return co_await ClientConnection::call(std::move(connection), route, method, std::move(request),
                                              options);
  }

  void set_local_dispatcher(const Address& address, std::shared_ptr<RpcDispatcher> dispatcher) {
    local_dispatchers_[address] = std::move(dispatcher);
  }

  size_t get_connection_count() const { return connections_.size(); }

 private:
  Task<Result<ReceivedMessage>> call_local(std::shared_ptr<RpcDispatcher> dispatcher, Route route,
                                           MethodId method, EncodedMessage request, Duration timeout) {
    // As with a remote call, the handler never runs inside the caller.
    co_await yield_now();
    const auto origin = std::make_shared<LocalOrigin>(key_.identity);
    dispatcher->dispatch({origin, 0, route, method, convert_to_received(std::move(request))});
    co_await origin->replied.wait_until(get_deadline(timeout));
    if (!origin->reply) {
      co_return make_error(ErrorCode::kTimeout, "local method {} timed out after {:g} s", method,
                           to_seconds(timeout));
    }
    RIDGE_CO_ASSIGN(EncodedMessage reply, std::move(*origin->reply));
    co_return convert_to_received(std::move(reply));
  }

  static size_t get_connection_limit() { return get_runtime().get_network().get_connection_limit(); }

  std::shared_ptr<ClientConnection> find_connection(const Address& address) {
    const auto entry = connections_by_address_.find(address);
    return entry != connections_by_address_.end() && entry->second->is_usable() ? entry->second : nullptr;
  }

  // Returns false at `deadline`. Otherwise `address` has a connection, or the pool has room for one.
  Task<bool> wait_for_capacity(const Address& address, TimePoint deadline) {
    const Semaphore::Permit turn = co_await capacity_waiters_.acquire();
    while (!find_connection(address) && connections_.size() >= get_connection_limit()) {
      if (get_time() >= deadline) co_return false;
      retire_least_recently_used_connection();
      co_await connection_closed_.wait_for(kRetirementInterval);
    }
    co_return true;
  }

  std::shared_ptr<ClientConnection> open_connection(const Address& address) {
    auto connection = std::make_shared<ClientConnection>(address);
    connections_by_address_[address] = connection;
    tasks_.spawn(run_connection(connection));
    if (idle_timer_.size() == 0) idle_timer_.spawn(retire_idle_connections());
    return connection;
  }

  Task<> run_connection(std::shared_ptr<ClientConnection> connection) {
    const auto position = connections_.insert(connections_.end(), connection.get());
    co_await connection->run(key_, options_);
    connections_.erase(position);
    connection_closed_.notify_all();
    const auto entry = connections_by_address_.find(connection->get_address());
    if (entry != connections_by_address_.end() && entry->second == connection)
      connections_by_address_.erase(entry);
  }

  // Prefers an idle one. A busy one closes when its calls have ended.
  void retire_least_recently_used_connection() {
    std::ranges::min(connections_, {}, [](const ClientConnection* connection) {
      return std::tuple(!connection->is_usable(), !connection->is_idle(), connection->get_last_call_time());
    })->retire();
  }

  // The limit falls when the process starts more runtimes.
  Task<> retire_idle_connections() {
    while (!connections_.empty()) {
      co_await sleep_for(kIdleCheckInterval);
      for (size_t count = connections_.size(); count > get_connection_limit(); --count)
        retire_least_recently_used_connection();
      for (ClientConnection* connection : connections_) {
        if (connection->is_idle() && get_time() - connection->get_last_call_time() >= kIdleTimeout)
          connection->retire();
      }
    }
  }

  Key key_;
  TransportOptions options_;
  CallForwarder* const forwarder_ = CallForwarder::find_current();
  absl::flat_hash_map<Address, std::shared_ptr<RpcDispatcher>> local_dispatchers_;
  absl::flat_hash_map<Address, std::shared_ptr<ClientConnection>> connections_by_address_;
  // Every open connection, retired ones included, in a deterministic order.
  std::list<ClientConnection*> connections_;
  Semaphore capacity_waiters_{1};
  Condition connection_closed_;
  TaskGroup tasks_;
  TaskGroup idle_timer_;
};

RpcClient::RpcClient(Key key, TransportOptions options)
    : implementation_(std::make_unique<Implementation>(std::move(key), options)) {}

RpcClient::~RpcClient() = default;

Task<Result<ReceivedMessage>> RpcClient::call_encoded(Address address, Route route, MethodId method,
                                                      EncodedMessage request, CallOptions options) {
  return implementation_->call(std::move(address), route, method, std::move(request), options);
}

void RpcClient::set_local_server(const Address& address, RpcServer& server) {
  implementation_->set_local_dispatcher(address, server.get_dispatcher());
}

size_t RpcClient::get_connection_count() const { return implementation_->get_connection_count(); }

}  // namespace ridge
