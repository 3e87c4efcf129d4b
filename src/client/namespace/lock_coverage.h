#pragma once

#include <algorithm>

#include "client/namespace/lock_fences.h"

namespace ridge {

inline constexpr uint32_t kRootUserId = 0;

// As the `inode_id` of LockFences::list_fences(), it selects the fences of a read: only those of the locks on
// which `user_id` itself depends. No file has this id.
inline constexpr InodeId kReadWithoutLockedFile{UINT64_MAX};

// True if a lock of `lock_user_id` guards the changes of `user_id`. Root may act for any user, and any
// user for root.
inline bool is_user_covered(uint32_t user_id, uint32_t lock_user_id) {
  return user_id == lock_user_id || user_id == kRootUserId || lock_user_id == kRootUserId;
}

// The same for any element of `lock_user_ids`.
inline bool is_user_covered(uint32_t user_id, const std::ranges::range auto& lock_user_ids) {
  return std::ranges::any_of(lock_user_ids,
                             [&](uint32_t lock_user_id) { return is_user_covered(user_id, lock_user_id); });
}

}  // namespace ridge
