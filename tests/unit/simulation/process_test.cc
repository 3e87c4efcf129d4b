#include "support/simulation_test.h"

namespace ridge {
namespace {

Task<> echo_bytes(std::unique_ptr<Stream> stream) {
  std::array<char, 64> buffer{};
  while (const Result<size_t> size = co_await stream->read_some(buffer)) {
    if (!co_await stream->write_all(Bytes::copy_from({buffer.data(), *size}))) break;
  }
}

Task<> run_echo_server() {
  CO_ASSERT_ASSIGN(const auto listener, get_runtime().get_network().listen({"0.0.0.0", 7}));
  TaskGroup tasks;
  while (auto stream = co_await listener->accept()) tasks.spawn(echo_bytes(std::move(*stream)));
}

struct EchoServer {
  Task<> start_and_connect() {
    host.start_process(run_echo_server);
    co_await sleep_for(1ms);
    CO_ASSERT_ASSIGN(stream, co_await get_runtime().get_network().connect({"server", 7}));
  }
  Task<Status> send_byte() { return stream->write_all(Bytes::copy_from("x")); }
  // Returns nullopt if the server is silent.
  Task<std::optional<Result<size_t>>> receive_byte() { return with_timeout(10s, stream->read_some(buffer)); }

  SimulatedHost& host = get_simulator().get_host("server");
  std::unique_ptr<Stream> stream;
  std::array<char, 1> buffer{};
};

SIMULATION_TEST_F(EchoServer, PauseAndPartitionDelayTheReply) {
  co_await start_and_connect();
  host.pause();
  CO_ASSERT_OK(co_await send_byte());
  EXPECT_FALSE(co_await receive_byte());
  simulator.get_network().block("server", "test");
  host.resume();
  EXPECT_FALSE(co_await receive_byte());
  simulator.get_network().heal();
  EXPECT_OK((co_await receive_byte()).value());
  EXPECT_EQ(buffer[0], 'x');
}

SIMULATION_TEST_F(EchoServer, KillClosesConnections) {
  co_await start_and_connect();
  host.kill();
  EXPECT_ERROR((co_await receive_byte()).value(), ErrorCode::kUnreachable);
  EXPECT_ERROR(co_await get_runtime().get_network().connect({"server", 7}), ErrorCode::kUnreachable);
}

SIMULATION_TEST_F(EchoServer, CrashIsSilentUntilTheRestart) {
  co_await start_and_connect();
  host.crash();
  CO_ASSERT_OK(co_await send_byte());
  EXPECT_FALSE(co_await receive_byte());
  host.start_process(run_echo_server);
  EXPECT_ERROR((co_await receive_byte()).value(), ErrorCode::kUnreachable);
}

SIMULATION_TEST(SimulatedClock, DriftChangesTheLengthOfSleep) {
  simulator.get_host("test").get_clock().set_drift(250'000);
  co_await sleep_for(10s);
  EXPECT_NEAR(to_seconds(simulator.get_scheduler().get_time()), 8, 0.001);
}

Task<> exchange_bytes(Simulator& /*simulator*/) {
  EchoServer server;
  co_await server.start_and_connect();
  CO_ASSERT_OK(co_await server.send_byte());
  CO_ASSERT_TRUE(co_await server.receive_byte());
}

TEST(Simulator, SeedDeterminesTheTrace) {
  EXPECT_EQ(run_simulation(exchange_bytes, 1), run_simulation(exchange_bytes, 1));
  EXPECT_NE(run_simulation(exchange_bytes, 1), run_simulation(exchange_bytes, 2));
}

TEST(Simulator, ReportsDeadlock) {
  Simulator simulator(1);
  const auto process = simulator.get_host("server").start_process(run_echo_server);
  EXPECT_ERROR(simulator.run_until_exit(*process, 1h), ErrorCode::kInternal);
}

}  // namespace
}  // namespace ridge
