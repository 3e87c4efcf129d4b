#include "fuse/request_spinner.h"

#include "support/simulation_test.h"

namespace ridge {
namespace {

// Of a small file whose path is 8 deep.
constexpr int kFileRequestCount = 23;

// The durations are virtual time.
struct RequestSpinning {
  // Returns the number of the file's requests after which the mount would spin.
  Task<int> write_file(uint32_t thread_id, Duration server_time) {
    int spin_count = 0;
    for (int index = 0; index < kFileRequestCount; ++index) {
      spinner.record_request({.opcode = FUSE_LOOKUP, .unique = 1, .pid = thread_id});
      spin_count += spinner.has_active_caller() ? 1 : 0;
      co_await sleep_for(50us);
    }
    co_await sleep_for(server_time);
    co_return spin_count;
  }

  RequestSpinner spinner{-1};
};

SIMULATION_TEST_F(RequestSpinning, SpinsForACallerWithFastServers) {
  for (int index = 0; index < 5; ++index) co_await write_file(1, 2ms);
  EXPECT_EQ(co_await write_file(1, 2ms), kFileRequestCount);
}

SIMULATION_TEST_F(RequestSpinning, DoesNotSpinForCallersThatMostlyWait) {
  for (const uint32_t thread_count : {1, 16}) {
    for (uint32_t index = 0; index < 64; ++index)
      EXPECT_EQ(co_await write_file(1 + index % thread_count, 20ms), 0);
  }
}

}  // namespace
}  // namespace ridge
