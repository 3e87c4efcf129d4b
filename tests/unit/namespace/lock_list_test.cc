#include "meta/namespace/lock_list.h"

#include <gtest/gtest.h>

#include <array>
#include <random>

namespace ridge {
namespace {

constexpr uint64_t kOwnerCount = 3;
constexpr uint64_t kByteCount = 12;

// The mode in which each owner holds each byte.
using LockModel = std::array<std::array<LockMode, kByteCount>, kOwnerCount>;

bool has_conflict(const LockModel& model, const FileLock& request) {
  for (uint64_t owner_id = 0; owner_id < kOwnerCount; ++owner_id) {
    for (uint64_t offset = request.begin_offset; offset < request.end_offset; ++offset) {
      const auto [weaker, stronger] = std::minmax(model[owner_id][offset], request.mode);
      if (owner_id != request.owner_id && weaker != LockMode::kUnlocked && stronger == LockMode::kExclusive) {
        return true;
      }
    }
  }
  return false;
}

size_t count_ranges(const LockModel& model) {
  size_t range_count = 0;
  for (const auto& modes : model) {
    for (uint64_t offset = 0; offset < kByteCount; ++offset) {
      if (modes[offset] != LockMode::kUnlocked && (offset == 0 || modes[offset - 1] != modes[offset]))
        ++range_count;
    }
  }
  return range_count;
}

TEST(LockList, MatchesAModelOfSingleBytes) {
  std::mt19937_64 random(1);
  LockModel model{};
  std::vector<HeldLock> locks;
  for (int step = 0; step < 20000; ++step) {
    FileLock request{.mode = static_cast<LockMode>(random() % 3), .owner_id = random() % kOwnerCount};
    request.begin_offset = random() % kByteCount;
    request.end_offset = request.begin_offset + 1 + random() % (kByteCount - request.begin_offset);
    ASSERT_EQ(find_lock_conflict(locks, {.lock = request}).has_value(), has_conflict(model, request)) << step;
    if (has_conflict(model, request)) continue;
    apply_lock(locks, {.lock = request});
    auto& modes = model[request.owner_id];
    std::fill(modes.begin() + request.begin_offset, modes.begin() + request.end_offset, request.mode);
    ASSERT_EQ(locks.size(), count_ranges(model)) << step;
  }
}

}  // namespace
}  // namespace ridge
