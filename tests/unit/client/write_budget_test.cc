#include "client/write_budget.h"

#include <deque>

#include "unit/client/client_fixture.h"

namespace ridge {
namespace {

constexpr uint64_t kCapacityBytes = 64 * kMiB;

// No flush of these buffers ever ends.
class StalledBuffers {
 public:
  // Writes 1 MiB at a time until the user has to wait. Returns the written bytes.
  Task<uint64_t> fill_budget(uint32_t user_id) {
    uint64_t written_bytes = 0;
    for (; co_await with_timeout(1s, budget.wait_for_space(user_id)); written_bytes += kMiB) {
      accounts
          .emplace_back(budget, user_id,
                        [this, index = accounts.size()] {
                          accounts[index].mark_flushing();
                          ++flush_count;
                        })
          .record_write(kMiB);
      budget.flush_excess();
    }
    co_return written_bytes;
  }

  WriteBudget budget{kCapacityBytes};
  std::deque<WriteBudget::Account> accounts;
  size_t flush_count = 0;
};

SIMULATION_TEST_F(StalledBuffers, LeaveEachUserAShareWithinTwiceTheCapacity) {
  uint64_t total_bytes = co_await fill_budget(1);
  EXPECT_EQ(total_bytes, kCapacityBytes + kMiB);
  for (uint32_t user_id = 2; user_id <= 8; ++user_id) {
    const uint64_t written_bytes = co_await fill_budget(user_id);
    EXPECT_GE(written_bytes, 2 * kMiB) << "user " << user_id;
    total_bytes += written_bytes;
  }
  EXPECT_LE(total_bytes, 2 * kCapacityBytes);
}

SIMULATION_TEST_F(StalledBuffers, AWaitingUserHasFlushesOfItsOwn) {
  co_await fill_budget(1);
  for (WriteBudget::Account& account : accounts) account.mark_flushing();
  flush_count = 0;
  const uint64_t written_bytes = co_await fill_budget(2);
  EXPECT_GE(flush_count * kMiB, written_bytes / 2);
}

}  // namespace
}  // namespace ridge
