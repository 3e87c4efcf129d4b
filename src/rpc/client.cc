#include "rpc/client.h"

#include <absl/container/flat_hash_map.h>

#include <list>

#include "rpc/client_connection.h"
#include "rpc/dispatcher.h"

namespace ridge {
namespace {

// Past this count, a new connection replaces the one that has been idle longest.
constexpr size_t kMaxConnectionCount = 1024;
// A connection closes when it has had no new call for one to two of these intervals.
constexpr Duration kIdleInterval = 60s;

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
    if (const auto entry = local_dispatchers_.find(address); entry != local_dispatchers_.end()) {
      co_return co_await call_local(entry->second, route, method, std::move(request), options.timeout);
    }
    co_return co_await ClientConnection::call(get_connection(address), route, method, std::move(request),
                                              options);
  }

  void set_local_dispatcher(const Address& address, std::shared_ptr<Dispatcher> dispatcher) {
    local_dispatchers_[address] = std::move(dispatcher);
  }

  size_t get_connection_count() const { return connections_.size(); }

 private:
  Task<Result<ReceivedMessage>> call_local(std::shared_ptr<Dispatcher> dispatcher, Route route,
                                           MethodId method, EncodedMessage request, Duration timeout) {
    // As with a remote call, the handler never runs inside the caller.
    co_await yield_now();
    const auto origin = std::make_shared<LocalOrigin>(key_.identity);
    dispatcher->dispatch({origin, 0, route, method, convert_to_received(std::move(request))});
    const TimePoint now = get_time();
    co_await origin->replied.wait_until(now +
                                        std::min(timeout, TimePoint::max() - std::max(now, TimePoint())));
    if (!origin->reply) {
      co_return make_error(ErrorCode::kTimeout, "local method {} timed out after {:g} s", method,
                           to_seconds(timeout));
    }
    RIDGE_CO_ASSIGN(EncodedMessage reply, std::move(*origin->reply));
    co_return convert_to_received(std::move(reply));
  }

  std::shared_ptr<ClientConnection> get_connection(const Address& address) {
    const auto entry = connections_by_address_.find(address);
    if (entry != connections_by_address_.end() && entry->second->is_usable()) return entry->second;
    if (connections_.size() >= kMaxConnectionCount) retire_longest_idle_connection();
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
    const auto entry = connections_by_address_.find(connection->get_address());
    if (entry != connections_by_address_.end() && entry->second == connection)
      connections_by_address_.erase(entry);
  }

  void retire_longest_idle_connection() {
    ClientConnection* oldest = nullptr;
    for (ClientConnection* connection : connections_) {
      if (!connection->is_usable() || !connection->is_idle()) continue;
      if (oldest == nullptr || connection->get_last_call_time() < oldest->get_last_call_time())
        oldest = connection;
    }
    if (oldest != nullptr) oldest->retire();
  }

  Task<> retire_idle_connections() {
    while (!connections_.empty()) {
      const TimePoint start_time = get_time();
      co_await sleep_for(kIdleInterval);
      for (ClientConnection* connection : connections_) {
        if (connection->is_idle() && connection->get_last_call_time() < start_time) connection->retire();
      }
    }
  }

  Key key_;
  TransportOptions options_;
  absl::flat_hash_map<Address, std::shared_ptr<Dispatcher>> local_dispatchers_;
  absl::flat_hash_map<Address, std::shared_ptr<ClientConnection>> connections_by_address_;
  // Every open connection, retired ones included, in a deterministic order.
  std::list<ClientConnection*> connections_;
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
