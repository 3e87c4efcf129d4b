#include "rpc/send_gate.h"

#include "unit/rpc/echo_service.h"

namespace ridge {
namespace {

constexpr Duration kMaxDelay = 20ms;

class ClosedGate final : public SendGate {
  Duration get_max_delay() const override { return kMaxDelay; }
  TimePoint get_open_time() override { return TimePoint::max(); }
};

// The durations are virtual time.
SIMULATION_TEST(SendGating, DelaysCallsUntilItsDeadlineOrDestruction) {
  EchoServer echo;
  RpcClient client(make_test_key(), {});
  CO_ASSERT_OK(co_await echo.call(client, {}));
  std::optional<ClosedGate> gate(std::in_place);
  const TimePoint start_time = get_time();
  CO_ASSERT_OK(co_await echo.call(client, {}));
  EXPECT_GE(get_time() - start_time, kMaxDelay);

  std::optional<Result<EchoReply>> reply;
  TaskGroup calls;
  calls.spawn(store_result(echo.call(client, {}), reply));
  co_await sleep_for(kMaxDelay / 2);
  EXPECT_EQ(echo.finished_count, 2U);
  gate.reset();
  co_await calls.join();
  EXPECT_OK(*reply);
}

}  // namespace
}  // namespace ridge
