#include "rpc/server.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/btree_map.h>
#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include <list>

#include "rpc/server_connection.h"

namespace ridge {
namespace {

// At the limit of unauthenticated connections, the oldest gives way to a new one once it is this old. With
// the default limit that drains a full listen backlog in a second, which is less than a call's silence
// timeout.
constexpr Duration kMinHandshakeTime = 500ms;
constexpr Duration kAcceptRetryDelay = 100ms;
constexpr Duration kWarningInterval = 1s;

}  // namespace

class RpcServer::Implementation {
 public:
  Implementation(std::unique_ptr<Listener> listener, ClusterSecret cluster_secret, TransportOptions options,
                 ServerLimits limits)
      : listener_(std::move(listener)),
        cluster_secret_(cluster_secret),
        options_(options),
        limits_(limits),
        dispatcher_(std::make_shared<RpcDispatcher>(limits)) {
    tasks_.spawn(accept_connections());
  }

  Address get_local_address() const { return listener_->get_local_address(); }
  const std::shared_ptr<RpcDispatcher>& get_dispatcher() const { return dispatcher_; }
  const ClusterSecret& get_cluster_secret() const { return cluster_secret_; }

  void revoke_keys(std::span<const uint64_t> key_ids) {
    if (key_ids.empty()) return;
    revoked_key_ids_.insert(key_ids.begin(), key_ids.end());
    for (const Peer& peer : peers_) peer.connection->close_if_revoked();
  }

  void require_format_version(uint32_t cluster_version) {
    cluster_version_ = std::max(cluster_version_, cluster_version);
    for (const Peer& peer : peers_) close_if_outdated(peer);
  }

  std::vector<PeerInfo> list_peers() const {
    std::vector<PeerInfo> infos;
    for (const auto& [connection, channel] : peers_) {
      const Identity& identity = connection->get_identity();
      infos.push_back({channel->socket->get_remote_address().host, identity.name, identity.role,
                       channel->client_format_version});
    }
    return infos;
  }

  Status check_key(const Identity& identity) const { return check_not_revoked(identity, revoked_key_ids_); }

  Task<Result<EncodedMessage>> dispatch_request(Identity caller, Route route, MethodId method,
                                                ReceivedMessage message) {
    RIDGE_CO_TRY(derive_claimed_secret(cluster_secret_, caller));
    RIDGE_CO_TRY(check_key(caller));
    Semaphore::Awaiter admission = dispatcher_->get_request_memory(caller.role)
                                       .acquire(message.fields.size() + message.attachments.size());
    if (!admission.await_ready())
      co_return make_error(ErrorCode::kBusy, "the requests in progress are at their memory limit");
    const auto origin = std::make_shared<LocalOrigin>(std::move(caller));
    dispatcher_->dispatch({origin, 0, route, method, std::move(message), admission.await_resume()});
    co_await origin->replied.wait();
    co_return std::move(*origin->reply);
  }

 private:
  struct PendingHandshake {
    TimePoint start_time;
    Event ended;
  };

  struct Peer {
    ServerConnection* connection = nullptr;
    const Channel* channel = nullptr;
  };

  void close_if_outdated(const Peer& peer) const {
    const Status status =
        check_format_version("the cluster", cluster_version_, peer.channel->client_format_version);
    if (!status) peer.connection->close(status.error());
  }

  Task<> accept_connections() {
    // The owner adds its services before the first request is read.
    co_await yield_now();
    while (true) {
      Result<std::unique_ptr<RawStream>> stream = co_await listener_->accept();
      if (!stream) {
        log_warning(get_local_address(), stream.error());
        co_await sleep_for(kAcceptRetryDelay);
        continue;
      }
      while (handshakes_.size() >= limits_.unauthenticated_connection_count)
        co_await evict_oldest_handshake();
      tasks_.spawn(run_connection(std::move(*stream)));
    }
  }

  Task<> evict_oldest_handshake() {
    PendingHandshake& oldest = *handshakes_.begin()->second;
    const TimePoint eviction_time = oldest.start_time + kMinHandshakeTime;
    const bool is_evicted = get_time() >= eviction_time;
    if (is_evicted) oldest.ended.set();
    co_await handshake_removed_.wait_until(is_evicted ? TimePoint::max() : eviction_time);
  }

  Task<> run_connection(std::unique_ptr<RawStream> stream) {
    Channel channel(std::move(stream));
    Result<Identity> identity = co_await authenticate(channel);
    if (!identity) co_return log_closure(channel, identity.error());
    const auto connection = std::make_shared<ServerConnection>(std::move(*identity), *dispatcher_, limits_,
                                                               revoked_key_ids_, cluster_version_);
    const auto position = peers_.insert(peers_.end(), Peer{connection.get(), &channel});
    const absl::Cleanup remove_peer = [this, position] { peers_.erase(position); };
    close_if_outdated(*position);
    log_closure(channel, co_await connection->serve(channel));
  }

  Task<Result<Identity>> authenticate(Channel& channel) {
    PendingHandshake handshake{.start_time = get_time()};
    const uint64_t handshake_id = next_handshake_id_++;
    handshakes_[handshake_id] = &handshake;
    const absl::Cleanup remove_handshake = [this, handshake_id] {
      handshakes_.erase(handshake_id);
      handshake_removed_.notify_all();
    };
    std::optional<Result<Identity>> identity;
    TaskGroup group;
    group.spawn(store_result(run_server_handshake(channel, cluster_secret_, revoked_key_ids_, options_),
                             identity, &handshake.ended));
    co_await handshake.ended.wait_until(handshake.start_time + limits_.handshake_timeout);
    if (identity) co_return std::move(*identity);
    co_return make_error(ErrorCode::kTimeout, "the handshake did not finish in {:.1f} s",
                         to_seconds(get_time() - handshake.start_time));
  }

  void log_closure(const Channel& channel, const Error& reason) {
    if (reason.code == ErrorCode::kUnreachable) return;
    log_warning(channel.socket->get_remote_address(), add_context(reason, "connection closed"));
  }

  // Rate-limited and escaped, because unauthenticated peers cause these messages.
  void log_warning(const Address& address, const Error& error) {
    if (get_time() < next_warning_time_) return;
    next_warning_time_ = get_time() + kWarningInterval;
    spdlog::warn("{}: {}", format_address(address), absl::Utf8SafeCEscape(error.message));
  }

  std::unique_ptr<Listener> listener_;
  ClusterSecret cluster_secret_;
  TransportOptions options_;
  ServerLimits limits_;
  absl::flat_hash_set<uint64_t> revoked_key_ids_;
  std::shared_ptr<RpcDispatcher> dispatcher_;
  absl::btree_map<uint64_t, PendingHandshake*> handshakes_;
  std::list<Peer> peers_;
  uint32_t cluster_version_ = 0;
  uint64_t next_handshake_id_ = 0;
  Condition handshake_removed_;
  TimePoint next_warning_time_ = TimePoint::min();
  TaskGroup tasks_;
};

RpcServer::RpcServer(std::unique_ptr<Listener> listener, ClusterSecret cluster_secret,
                     TransportOptions options, ServerLimits limits)
    : implementation_(
          std::make_unique<Implementation>(std::move(listener), cluster_secret, options, limits)) {}

RpcServer::~RpcServer() = default;

Address RpcServer::get_local_address() const { return implementation_->get_local_address(); }

const ClusterSecret& RpcServer::get_cluster_secret() const { return implementation_->get_cluster_secret(); }

void RpcServer::revoke_keys(std::span<const uint64_t> key_ids) { implementation_->revoke_keys(key_ids); }

void RpcServer::require_format_version(uint32_t cluster_version) {
  implementation_->require_format_version(cluster_version);
}

std::vector<PeerInfo> RpcServer::list_peers() const { return implementation_->list_peers(); }

Status RpcServer::check_key(const Identity& identity) const { return implementation_->check_key(identity); }

Task<Result<EncodedMessage>> RpcServer::dispatch_request(Identity caller, Route route, MethodId method,
                                                         ReceivedMessage message) {
  return implementation_->dispatch_request(std::move(caller), route, method, std::move(message));
}

const std::shared_ptr<RpcDispatcher>& RpcServer::get_dispatcher() const {
  return implementation_->get_dispatcher();
}

}  // namespace ridge
