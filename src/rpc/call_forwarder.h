#pragma once

#include "rpc/client.h"

namespace ridge {

// While it exists, each RpcClient that is created on its thread passes all calls to it, and opens no
// connection. A thread has at most one, and it outlives those clients.
class CallForwarder {
 public:
  CallForwarder();
  CallForwarder(const CallForwarder&) = delete;
  virtual ~CallForwarder();

  // Returns null if this thread has none.
  static CallForwarder* find_current();

  // Has the contract of RpcClient::call_encoded().
  virtual Task<Result<ReceivedMessage>> forward_call(Address address, Route route, MethodId method,
                                                     EncodedMessage request, CallOptions options) = 0;
};

}  // namespace ridge
