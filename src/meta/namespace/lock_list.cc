#include "meta/namespace/lock_list.h"

#include <algorithm>

namespace ridge {
namespace {

bool has_same_owner(const HeldLock& left, const HeldLock& right) {
  return left.session_id == right.session_id && left.lock.owner_id == right.lock.owner_id &&
         left.lock.kind == right.lock.kind;
}

}  // namespace

bool is_lock_conflict(const HeldLock& held, const HeldLock& request) {
  return request.lock.mode != LockMode::kUnlocked && held.lock.kind == request.lock.kind &&
         !has_same_owner(held, request) && held.lock.begin_offset < request.lock.end_offset &&
         request.lock.begin_offset < held.lock.end_offset &&
         (held.lock.mode == LockMode::kExclusive || request.lock.mode == LockMode::kExclusive);
}

std::optional<FileLock> find_lock_conflict(const std::vector<HeldLock>& locks, const HeldLock& request) {
  for (const HeldLock& held : locks) {
    if (is_lock_conflict(held, request)) return held.lock;
  }
  return std::nullopt;
}

void apply_lock(std::vector<HeldLock>& locks, HeldLock request) {
  const uint64_t begin_offset = request.lock.begin_offset;
  const uint64_t end_offset = request.lock.end_offset;
  std::vector<HeldLock> result;
  for (const HeldLock& held : locks) {
    if (!has_same_owner(held, request) || held.lock.end_offset < begin_offset ||
        end_offset < held.lock.begin_offset) {
      result.push_back(held);
      continue;
    }
    if (held.user_id != request.user_id) request.user_id.reset();
    if (held.lock.mode == request.lock.mode) {
      request.lock.begin_offset = std::min(request.lock.begin_offset, held.lock.begin_offset);
      request.lock.end_offset = std::max(request.lock.end_offset, held.lock.end_offset);
    } else {
      if (held.lock.begin_offset < begin_offset) result.emplace_back(held).lock.end_offset = begin_offset;
      if (end_offset < held.lock.end_offset) result.emplace_back(held).lock.begin_offset = end_offset;
    }
  }
  if (request.lock.mode != LockMode::kUnlocked) result.push_back(request);
  locks = std::move(result);
}

}  // namespace ridge
