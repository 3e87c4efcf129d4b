#pragma once

// The rules of fcntl(2) and flock(2) locks on one file. They are pure.

#include <optional>
#include <vector>

#include "protocol/namespace_types.h"

namespace ridge {

struct HeldLock {
  SessionId session_id{};
  FileLock lock;
  // Who took it. Absent before format version 6, for a user key, and if several users did.
  std::optional<uint32_t> user_id;

  bool operator==(const HeldLock&) const = default;
};

// True if `held` belongs to another owner and prevents `request`.
bool is_lock_conflict(const HeldLock& held, const HeldLock& request);
// Returns a lock of another owner that prevents `request`.
std::optional<FileLock> find_lock_conflict(const std::vector<HeldLock>& locks, const HeldLock& request);

// Sets the owner's range to the mode of `request`, which has no conflict. Splits and merges the owner's
// ranges.
void apply_lock(std::vector<HeldLock>& locks, HeldLock request);

}  // namespace ridge
