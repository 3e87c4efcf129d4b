#pragma once

#include <functional>
#include <memory>
#include <span>

#include "rpc/client.h"
#include "rpc/message.h"
#include "runtime/network.h"
#include "runtime/task.h"

namespace ridge {

class RpcDispatcher;

struct ServerLimits {
  // The memory of the requests in progress from roles below kServer. At the limit their connections are not
  // read.
  uint64_t client_request_bytes = 256 * kMiB;
  // The same for Role::kServer. Servers wait for each other, so at the limit their requests get kBusy
  // instead.
  uint64_t server_request_bytes = kGiB;
  // A connection is not read while this much of its output is unsent.
  uint64_t unsent_reply_bytes = 32 * kMiB;
  size_t unauthenticated_connection_count = 2048;
  Duration handshake_timeout = 10s;
  // A connection is closed if it stops for this long inside a large request, which holds memory.
  Duration stalled_request_timeout = 10s;
  // The reserved and unsent replies of all connections. At the limit a connection gets one large reply at a
  // time from each route, and is closed if it takes none for `stalled_request_timeout`.
  uint64_t total_reply_bytes = 256 * kMiB;
};

// The client of an authenticated connection. A struct for base/codec.h.
struct PeerInfo {
  std::string host;
  std::string key_name;
  Role role = Role::kUser;
  uint32_t max_format_version = 0;

  auto operator<=>(const PeerInfo&) const = default;
};

// Accepts and authenticates connections, and dispatches each request to the RpcService at its route.
// It stops reading from connections while the requests in progress hold too much memory.
// Construct it while its runtime is active.
class RpcServer {
 public:
  RpcServer(std::unique_ptr<Listener> listener, ClusterSecret cluster_secret, TransportOptions options = {},
            ServerLimits limits = {});
  ~RpcServer();

  Address get_local_address() const;
  const ClusterSecret& get_cluster_secret() const;
  // Closes the connections of these keys, and refuses their handshakes from now on.
  void revoke_keys(std::span<const uint64_t> key_ids);
  // Fails with kUnauthenticated if revoke_keys() has named the key of `identity`.
  Status check_key(const Identity& identity) const;
  // Closes the connections of programs that do not support the version, now and from now on.
  void require_format_version(uint32_t cluster_version);
  std::vector<PeerInfo> list_peers() const;
  // Runs a request as if `caller`, whom another server has authenticated, had sent it to this one. Fails with
  // kBusy at the memory limit of the caller's role.
  Task<Result<EncodedMessage>> dispatch_request(Identity caller, Route route, MethodId method,
                                                ReceivedMessage message);

 private:
  friend class RpcClient;
  friend class RpcService;

  const std::shared_ptr<RpcDispatcher>& get_dispatcher() const;

  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

// Returns kPermissionDenied if the role of `identity` is below `minimum_role`.
Status check_role(const Identity& identity, MethodId method, Role minimum_role);

// The handlers of one route. Destroying it cancels the running handlers, whose callers get kNotLeader, so
// declare it after the state that they use. A handler is not cancelled when its caller disconnects.
class RpcService {
 public:
  using EncodedHandler = std::function<Task<Result<EncodedMessage>>(const Identity&, ReceivedMessage)>;
  using RequestGate = std::function<std::optional<Task<>>(const Identity&, MethodId, const ReceivedMessage&)>;
  using ReplyEstimator = uint64_t (*)(const ReceivedMessage& request);

  // Takes `route` over from any service that has it.
  RpcService(RpcServer& server, Route route);
  ~RpcService();

  // `handler` has the signature Task<Result<Request::Reply>>(const Identity& caller, Request request).
  // `caller` stays valid until the task ends. Requests of one connection start in the order of sending.
  template <RpcRequest Request, typename Handler>
  void add_handler(Handler handler) {
    add_encoded_handler(Request::kMethod, Request::kMinimumRole,
                        [handler = std::move(handler)](const Identity& caller, ReceivedMessage message) {
                          return run_handler<Request>(handler, caller, std::move(message));
                        });
  }

  template <RpcRequest Request, typename Object>
  void add_handler(Object* object,
                   Task<Result<typename Request::Reply>> (Object::*method)(const Identity&, Request)) {
    add_handler<Request>(std::bind_front(method, object));
  }

  void add_encoded_handler(MethodId method, Role minimum_role, EncodedHandler handler);
  // Makes the handler of `method` wait until its connection has memory for a reply of the estimated size.
  // Its requests may then start out of order.
  void set_reply_estimator(MethodId method, ReplyEstimator estimator);
  // Starts each handler after the task, if any, that `gate` returns for its request. That task must suspend.
  // Requests may then start out of order.
  void set_request_gate(RequestGate gate);
  // Counts the success of a request as progress of all later ones, from any client. It suits a service whose
  // requests queue for one resource, and that has no long poll. See CallOptions::is_extended_by_progress.
  void enable_progress_reports();

 private:
  template <RpcRequest Request, typename Handler>
  static Task<Result<EncodedMessage>> run_handler(const Handler& handler, const Identity& caller,
                                                  ReceivedMessage message) {
    RIDGE_CO_ASSIGN(Request request, decode<Request>(message.fields.view(), std::move(message.attachments)));
    message = {};
    RIDGE_CO_ASSIGN(const typename Request::Reply reply, co_await handler(caller, std::move(request)));
    co_return encode_message(reply);
  }

  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace ridge
