// Silence detection, backpressure and the connection pool, in virtual time.

#include "unit/rpc/echo_service.h"

namespace ridge {
namespace {

const Address kServerAddress{"server", 7000};

Task<> serve_echo(ServerLimits limits) {
  const EchoServer echo({}, limits, kServerAddress);
  co_await sleep_until(TimePoint::max());
}

Task<> start_server(Simulator& simulator, ServerLimits limits = {}) {
  simulator.get_host("server").start_process([limits] { return serve_echo(limits); });
  co_await sleep_for(1ms);
}

Task<Result<EchoReply>> call_server(RpcClient& client, const EchoRequest& request, CallOptions options = {}) {
  return client.call(kServerAddress, kEchoRoute, request, options);
}

Task<> expect_success(RpcClient& client, EchoRequest request) {
  EXPECT_OK(co_await call_server(client, request, {.timeout = 1h, .silence_timeout = 500ms}));
}

Task<> call_from_new_client(Role role, EchoRequest request) {
  RpcClient client(make_test_key(role));
  co_await expect_success(client, std::move(request));
}

SIMULATION_TEST(RpcSilence, WaitsForABusyServer) {
  co_await start_server(simulator);
  co_await call_from_new_client(Role::kUser, {.delay = 10min});
}

SIMULATION_TEST(RpcSilence, DetectsAPausedServerAndRecovers) {
  co_await start_server(simulator);
  RpcClient client(make_test_key());
  co_await expect_success(client, {});
  simulator.get_host("server").pause();
  // The first call has an open connection, and the second waits for a handshake.
  for (int attempt = 0; attempt < 2; ++attempt) {
    const TimePoint start_time = get_time();
    EXPECT_ERROR(co_await call_server(client, {}), ErrorCode::kUnreachable);
    EXPECT_NEAR(to_seconds(get_time() - start_time), to_seconds(CallOptions().silence_timeout), 0.1);
  }
  simulator.get_host("server").resume();
  co_await expect_success(client, {});
  EXPECT_EQ(client.get_connection_count(), 1U);
}

SIMULATION_TEST(RpcSilence, FailsOnlyTheCallWhoseTimeoutHasPassed) {
  co_await start_server(simulator);
  RpcClient client(make_test_key());
  co_await expect_success(client, {});
  simulator.get_network().block("server", "test");
  std::optional<Result<EchoReply>> reply;
  TaskGroup group;
  group.spawn(store_result(call_server(client, {}, {.silence_timeout = 20s}), reply));
  EXPECT_ERROR(co_await call_server(client, {}), ErrorCode::kUnreachable);
  simulator.get_network().heal();
  co_await group.join();
  EXPECT_OK(*reply);
}

SIMULATION_TEST(RpcSilence, DoesNotCountPausesOfTheCaller) {
  co_await start_server(simulator);
  SimulatedHost& host = simulator.get_host("client");
  const auto process = host.start_process([] { return call_from_new_client(Role::kUser, {.delay = 20min}); });
  co_await sleep_for(100ms);
  while (process->is_running()) {
    host.pause();
    co_await sleep_for(get_random_duration(0s, 5s));
    host.resume();
    co_await sleep_for(get_random_duration(1ms, 300ms));
  }
}

SIMULATION_TEST(RpcBackpressure, DelaysClientsWithoutErrorsAndPassesServers) {
  co_await start_server(simulator, {.client_request_bytes = kMiB});
  RpcClient client(make_test_key(Role::kMount));
  const TimePoint start_time = get_time();
  TaskGroup group;
  for (int index = 0; index < 3; ++index) {
    group.spawn(expect_success(client, {.data = make_zeros(600 * kKiB), .delay = 60s}));
  }
  co_await sleep_for(1s);
  group.spawn(call_from_new_client(Role::kUser, {}));
  co_await call_from_new_client(Role::kServer, {.data = make_zeros(4 * kMiB)});
  EXPECT_EQ(group.size(), 4U);
  co_await group.join();
  EXPECT_GE(get_time() - start_time, 180s);
}

SIMULATION_TEST(RpcBackpressure, RefusesServersAtTheirLimit) {
  co_await start_server(simulator, {.server_request_bytes = kMiB});
  RpcClient client(make_test_key());
  TaskGroup group;
  group.spawn(expect_success(client, {.data = make_zeros(600 * kKiB), .delay = 60s}));
  EXPECT_ERROR(co_await call_server(client, {.data = make_zeros(600 * kKiB)}), ErrorCode::kBusy);
  co_await expect_success(client, {});
  co_await group.join();
  co_await expect_success(client, {.data = make_zeros(600 * kKiB)});
}

SIMULATION_TEST(RpcPool, ClosesOnlyIdleConnections) {
  co_await start_server(simulator);
  RpcClient client(make_test_key());
  // This call outlasts the idle timeout of 100 minutes.
  EXPECT_OK(co_await call_server(client, {.delay = 110min + 30s}, {.timeout = 2h, .silence_timeout = 500ms}));
  co_await sleep_for(1s);
  EXPECT_EQ(client.get_connection_count(), 1U);
}

SIMULATION_TEST(RpcPool, ClosesAConnectionAtItsIdleTimeout) {
  co_await start_server(simulator);
  RpcClient client(make_test_key());
  co_await expect_success(client, {});
  co_await sleep_for(99min);
  EXPECT_EQ(client.get_connection_count(), 1U);
  co_await sleep_for(121s);
  EXPECT_EQ(client.get_connection_count(), 0U);
  co_await expect_success(client, {});
}

SIMULATION_TEST(RpcPool, BoundsItsConnections) {
  RpcClient client(make_test_key());
  std::deque<EchoServer> servers(1100);
  for (const EchoServer& echo : servers) EXPECT_OK(co_await echo.call(client, {}));
  EXPECT_EQ(client.get_connection_count(), 1024U);
}

SIMULATION_TEST(RpcPool, CallsWaitAtTheLimitInsteadOfExceedingIt) {
  RpcClient client(make_test_key());
  std::deque<EchoServer> servers(1100);
  std::vector<Task<Result<EchoReply>>> calls;
  calls.reserve(servers.size());
  for (const EchoServer& echo : servers) calls.push_back(echo.call(client, {.delay = 5s}));
  std::optional<std::vector<Result<EchoReply>>> replies;
  TaskGroup group;
  group.spawn(store_result(when_all(std::move(calls)), replies));
  for (; !replies; co_await sleep_for(100ms)) EXPECT_LE(client.get_connection_count(), 1024U);
  for (const Result<EchoReply>& reply : *replies) EXPECT_OK(reply);
}

}  // namespace
}  // namespace ridge
