#pragma once

#include <memory>

#include "base/format_version.h"
#include "rpc/message.h"
#include "runtime/network.h"
#include "runtime/task.h"

namespace ridge {

class RpcServer;

struct TransportOptions {
  // Uses TLS 1.3 on connections that leave the host.
  // A connection uses it if either end asks for it.
  bool is_tls_enabled = true;
  // Also uses it on loopback. That protects against nobody but root and costs throughput, so it is off. Turn
  // it on to test or measure TLS on one host (journal/022-tls.md).
  bool is_tls_on_loopback_enabled = false;
  uint32_t max_format_version = kMaxFormatVersion;  // Tests raise it to act as a later release.
};

struct CallOptions {
  // The call fails with kTimeout after this time.
  Duration timeout = 30s;
  // The call fails with kUnreachable once the peer has sent nothing, not even a reply to a ping, for this
  // time. So a paused or partitioned peer is detected quickly, and a busy one is waited for.
  Duration silence_timeout = 2s;
  // Makes `timeout` count only the time since the last progress of the call, or of the requests that it waits
  // behind (docs/formats/wire.md). Leave it off for a long poll, and if a late result is useless.
  bool is_extended_by_progress = false;
  // If set, such a call stores the time of that progress here, unless there was none.
  TimePoint* progress_time = nullptr;
};

// Sends requests over pooled, authenticated connections, one for each address. All requests that are issued
// in one iteration of the event loop leave in one write, so concurrent calls are batched without any delay.
// It never retries. A cancelled call may or may not have been sent. Cancel all calls before destroying it.
class RpcClient {
 public:
  explicit RpcClient(Key key, TransportOptions options = {});
  ~RpcClient();

  // Returns the handler's result, kNotLeader if the peer has no service at `route`, or a transport error:
  // kUnreachable, kTimeout, kUnauthenticated, kProtocol, or kTooLarge for an oversized request or reply.
  template <RpcRequest Request>
  Task<Result<typename Request::Reply>> call(const Address& address, Route route, const Request& request,
                                             CallOptions options = {}) {
    return decode_reply<typename Request::Reply>(
        call_encoded(address, route, Request::kMethod, encode_message(request), options));
  }

  Task<Result<ReceivedMessage>> call_encoded(Address address, Route route, MethodId method,
                                             EncodedMessage request, CallOptions options);

  // Delivers calls to `address` directly to `server`, which runs on the same runtime and outlives the calls.
  void set_local_server(const Address& address, RpcServer& server);

  size_t get_connection_count() const;

  template <typename Reply>
  static Task<Result<Reply>> decode_reply(Task<Result<ReceivedMessage>> call) {
    co_return decode_message<Reply>(co_await call);
  }

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace ridge
