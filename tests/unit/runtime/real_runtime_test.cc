#include "runtime/real/real_runtime.h"

#include <fcntl.h>

#include <csignal>
#include <future>

#include "runtime/network.h"
#include "runtime/real/unique_descriptor.h"
#include "support/assertions.h"

namespace ridge {
namespace {

Task<> wait_for_event(Event& event) { co_await event.wait(); }

TEST(RealRuntime, RunsPostedFunctionsInOrderOnTheLoopThread) {
  constexpr int kPostCount = 10'000;
  RealRuntime runtime;
  Event finished;
  int next_index = 0;
  const std::jthread poster([&] {
    for (int index = 0; index < kPostCount; ++index) {
      runtime.post([&, index] {
        EXPECT_EQ(&get_runtime(), &runtime);
        EXPECT_EQ(next_index++, index);
      });
    }
    runtime.post([&] { finished.set(); });
  });
  runtime.run(wait_for_event(finished));
  EXPECT_EQ(next_index, kPostCount);
}

Task<> check_cancelled_blocking_call() {
  std::promise<void> unblocked;
  const auto finished = std::make_shared<std::promise<void>>();
  const auto result = co_await with_timeout(5ms, run_blocking([future = unblocked.get_future(), finished] {
                                              future.wait();
                                              finished->set_value();
                                              return 1;
                                            }));
  EXPECT_EQ(result, std::nullopt);
  // The second thread of the pool runs while the first is blocked.
  EXPECT_EQ(*co_await run_blocking([] { return std::make_unique<int>(2); }), 2);
  unblocked.set_value();
  co_await run_blocking([finished] { finished->get_future().wait(); });
}

TEST(RealRuntime, FinishesACancelledBlockingCall) { RealRuntime().run(check_cancelled_blocking_call()); }

Task<bool> wait_until_readable(DescriptorWatcher& watcher) { co_return co_await watcher.wait_readable(); }

Task<> check_pipe() {
  std::array<int, 2> descriptors{};
  CO_ASSERT_EQ(::pipe2(descriptors.data(), O_CLOEXEC), 0);
  const UniqueDescriptor input(descriptors[0]);
  const UniqueDescriptor output(descriptors[1]);
  CO_ASSERT_ASSIGN(DescriptorWatcher watcher, DescriptorWatcher::create(input.get()));
  EXPECT_EQ(co_await with_timeout(5ms, wait_until_readable(watcher)), std::nullopt);
  CO_ASSERT_EQ(::write(output.get(), "x", 1), 1);
  // The second wait also ends, although no new byte has arrived.
  co_await watcher.wait_readable();
  co_await watcher.wait_readable();
}

TEST(RealRuntime, WaitsForADescriptor) { RealRuntime().run(check_pipe()); }

TEST(RealRuntime, ReceivesATerminationSignal) {
  RealRuntime runtime;
  runtime.post([] { ::kill(::getpid(), SIGTERM); });
  EXPECT_EQ(runtime.run(runtime.wait_for_termination_signal()), SIGTERM);
}

Task<> check_write_to_closed_socket() {
  Network& network = get_runtime().get_network();
  CO_ASSERT_ASSIGN(const auto listener, network.listen({"127.0.0.1", 0}));
  EXPECT_FALSE(network.listen(listener->get_local_address()));
  CO_ASSERT_ASSIGN(const auto stream,
                   co_await network.connect({"localhost", listener->get_local_address().port}));
  EXPECT_TRUE(stream->is_loopback());
  EXPECT_OK(co_await listener->accept());
  ByteChain data;
  data.append_zeros(64 * kMiB);
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_ERROR(co_await stream->write_all(data), ErrorCode::kUnreachable);
  }
}

TEST(RealRuntime, ReportsAClosedSocketWithoutSigpipe) { RealRuntime().run(check_write_to_closed_socket()); }

}  // namespace
}  // namespace ridge
