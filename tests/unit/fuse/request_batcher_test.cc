#include "fuse/request_batcher.h"

#include "support/simulation_test.h"

namespace ridge {
namespace {

constexpr uint32_t kWaitingThreadId = 1;
constexpr uint32_t kRunningThreadId = 2;

// The durations are virtual time.
struct RequestBatching {
  // The thread's id is also the id of its request.
  void send_request(uint32_t thread_id, uint32_t opcode) {
    batcher.record_request({.opcode = opcode, .unique = thread_id, .pid = thread_id});
    batcher.release_waiters_if_open();
  }

  void answer_request(uint32_t thread_id, uint32_t opcode, uint32_t reply_size = 0) {
    send_request(thread_id, opcode);
    batcher.record_reply({.len = reply_size, .unique = thread_id});
  }

  Task<> walk_directory() {
    answer_request(kRunningThreadId, FUSE_LOOKUP);
    co_await sleep_for(100us);
    answer_request(kRunningThreadId, FUSE_GETATTR);
  }

  // Ends with one thread that waits for a server, and one that has just got a reply.
  Task<> start_callers() {
    for (int index = 0; index < 20; ++index) co_await walk_directory();
    send_request(kWaitingThreadId, FUSE_CREATE);
    EXPECT_TRUE(batcher.is_closed());
  }

  Task<> wait_for_gate() { co_await batcher.wait_until_open(); }

  double queue_length = 1;
  RequestBatcher batcher{[this] { return queue_length; }};
  TaskGroup waiters;
};

SIMULATION_TEST_F(RequestBatching, OpensOnceEveryCallerWaits) {
  co_await start_callers();
  waiters.spawn(wait_for_gate());
  co_await sleep_for(100us);
  EXPECT_EQ(waiters.size(), 1);
  send_request(kRunningThreadId, FUSE_CREATE);
  co_await sleep_for(1us);
  EXPECT_EQ(waiters.size(), 0);
}

SIMULATION_TEST_F(RequestBatching, WaitsLongerOnAHostWithLongerQueues) {
  queue_length = 1000;
  for (int index = 0; index < 10; ++index) {
    answer_request(kRunningThreadId, FUSE_LOOKUP);
    co_await sleep_for(20ms);
    answer_request(kRunningThreadId, FUSE_GETATTR);
  }
  send_request(kWaitingThreadId, FUSE_CREATE);
  waiters.spawn(wait_for_gate());
  co_await sleep_for(99ms);
  EXPECT_EQ(waiters.size(), 1);
  co_await sleep_for(2ms);
  EXPECT_EQ(waiters.size(), 0);
}

SIMULATION_TEST_F(RequestBatching, StaysOpenWithAnIdleCpu) {
  co_await start_callers();
  queue_length = 0;
  EXPECT_FALSE(batcher.is_closed());
}

SIMULATION_TEST_F(RequestBatching, StaysOpenForALoneCaller) {
  for (int index = 0; index < 20; ++index) co_await walk_directory();
  EXPECT_FALSE(batcher.is_closed());
  send_request(kRunningThreadId, FUSE_CREATE);
  EXPECT_FALSE(batcher.is_closed());
}

SIMULATION_TEST_F(RequestBatching, StaysOpenBesideAStream) {
  co_await start_callers();
  answer_request(kRunningThreadId, FUSE_READ, kMiB);
  EXPECT_FALSE(batcher.is_closed());
}

SIMULATION_TEST_F(RequestBatching, WaitsOnlyOnceForACallerThatComputes) {
  co_await start_callers();
  answer_request(kRunningThreadId, FUSE_FLUSH);
  waiters.spawn(wait_for_gate());
  co_await sleep_for(batcher.get_max_delay() / 2);
  EXPECT_EQ(waiters.size(), 0);
  co_await walk_directory();
  EXPECT_TRUE(batcher.is_closed());
  answer_request(kRunningThreadId, FUSE_FLUSH);
  EXPECT_FALSE(batcher.is_closed());
}

SIMULATION_TEST_F(RequestBatching, IgnoresACallerThatNeedsNoServer) {
  co_await start_callers();
  for (int index = 0; index < 20; ++index) co_await walk_directory();
  EXPECT_FALSE(batcher.is_closed());
  send_request(kRunningThreadId, FUSE_LOOKUP);
  batcher.record_send();
  batcher.record_reply({.unique = kRunningThreadId});
  EXPECT_TRUE(batcher.is_closed());
}

SIMULATION_TEST_F(RequestBatching, BoundsTheDelayWhileNewCallersArrive) {
  co_await start_callers();
  waiters.spawn(wait_for_gate());
  const TimePoint deadline = get_time() + batcher.get_max_delay();
  for (uint32_t thread_id = 10; get_time() <= deadline; thread_id += 2) {
    answer_request(thread_id, FUSE_GETATTR);
    send_request(thread_id + 1, FUSE_CREATE);
    co_await sleep_for(300us);
  }
  EXPECT_EQ(waiters.size(), 0);
}

}  // namespace
}  // namespace ridge
