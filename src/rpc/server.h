#pragma once

#include <functional>
#include <memory>

#include "rpc/client.h"
#include "rpc/message.h"
#include "runtime/network.h"
#include "runtime/task.h"

namespace ridge {

// Accepts and authenticates connections, and dispatches each request to the RpcService at its route.
// It stops reading from connections while the requests in progress hold too much memory.
class RpcServer {
 public:
  RpcServer(std::unique_ptr<Listener> listener, ClusterSecret cluster_secret, TransportOptions options = {});
  ~RpcServer();

  Address get_local_address() const;

 private:
  friend class RpcClient;
  friend class RpcService;
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

// The handlers of one route. Destroying it cancels the running handlers, whose callers get kNotLeader, so
// declare it after the state that they use. A handler is not cancelled when its caller disconnects.
class RpcService {
 public:
  using EncodedHandler = std::function<Task<Result<EncodedMessage>>(const Identity&, ReceivedMessage)>;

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
