#pragma once

#include "rpc/server.h"
#include "unit/runtime/both_runtimes_test.h"

namespace ridge {

inline constexpr Route kEchoRoute{7};
inline const ClusterSecret kTestSecret{.cluster_id = 42, .secret = {1, 2, 3}};

inline Key make_test_key(Role role = Role::kServer) {
  return derive_key(kTestSecret, {.key_id = 5, .role = role, .user_id = 1000, .name = "test"});
}

struct EchoReply {
  std::string text;
  ByteChain data;
  uint32_t caller_user_id = 0;
};

struct EchoRequest {
  static constexpr MethodId kMethod = 90;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = EchoReply;

  std::string text;
  ByteChain data;
  Duration delay{};
  uint64_t extra_reply_size = 0;
  bool should_fail = false;
};

struct AdminRequest {
  static constexpr MethodId kMethod = 91;
  static constexpr Role kMinimumRole = Role::kAdmin;
  using Reply = EmptyReply;
};

// A server on a free port of the calling process.
struct EchoServer {
  explicit EchoServer(TransportOptions options = {}, ServerLimits limits = {},
                      const Address& address = {"127.0.0.1", 0})
      : server(*get_runtime().get_network().listen(address), kTestSecret, options, limits) {
    service->add_handler<EchoRequest>(this, &EchoServer::handle_echo);
    service->add_handler<AdminRequest>(this, &EchoServer::handle_admin);
  }

  Task<Result<EchoReply>> handle_echo(const Identity& caller, EchoRequest request) {
    started_texts.push_back(request.text);
    if (request.delay > Duration()) co_await sleep_for(request.delay);
    ++finished_count;
    if (request.should_fail) co_return make_error(ErrorCode::kNotFound, "no {}", request.text);
    request.data.append_zeros(request.extra_reply_size);
    co_return EchoReply{request.text, request.data, caller.user_id};
  }
  Task<Result<EmptyReply>> handle_admin(const Identity& /*caller*/, AdminRequest /*request*/) {
    co_return EmptyReply();
  }

  Task<Result<EchoReply>> call(RpcClient& client, const EchoRequest& request,
                               CallOptions options = {}) const {
    return client.call(server.get_local_address(), kEchoRoute, request, options);
  }

  std::vector<std::string> started_texts;
  size_t finished_count = 0;
  RpcServer server;
  std::optional<RpcService> service{std::in_place, server, kEchoRoute};
};

inline std::string make_random_text(size_t size) {
  std::string text(size, '\0');
  for (char& byte : text) byte = static_cast<char>(get_runtime().get_random()());
  return text;
}

inline ByteChain make_zeros(size_t size) {
  ByteChain zeros;
  zeros.append_zeros(size);
  return zeros;
}

}  // namespace ridge
