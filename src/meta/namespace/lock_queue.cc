#include "meta/namespace/lock_queue.h"

#include <algorithm>

#include "base/simulation_hooks.h"

namespace ridge {

LockQueue::GroupKey LockQueue::make_group_key(const FileLock& lock) {
  return {lock.kind, lock.mode, lock.begin_offset, lock.end_offset};
}

std::shared_ptr<LockQueue::Entry> LockQueue::find_entry(const FileLock& lock, const HeldLock& owner) const {
  const auto found = entries_.find({make_group_key(lock), owner.session_id, owner.lock.owner_id});
  return found == entries_.end() ? nullptr : found->second;
}

void LockQueue::link_entry(const std::shared_ptr<Entry>& entry) {
  const HeldLock& request = entry->request;
  const GroupKey group_key = make_group_key(request.lock);
  entries_[{group_key, request.session_id, request.lock.owner_id}] = entry;
  deadlines_[{entry->deadline, entry->sequence}] = entry;
  (entry->state == State::kOffered ? get_offers(request.lock.mode)
                                   : waiting_groups_[group_key])[entry->sequence] = entry;
}

void LockQueue::update_entry(const std::shared_ptr<Entry>& entry, State state, TimePoint deadline) {
  const HeldLock& request = entry->request;
  const GroupKey group_key = make_group_key(request.lock);
  entries_.erase({group_key, request.session_id, request.lock.owner_id});
  deadlines_.erase({entry->deadline, entry->sequence});
  if (entry->state == State::kOffered) {
    get_offers(request.lock.mode).erase(entry->sequence);
    mark_changed(request.lock);
  } else {
    const auto group = waiting_groups_.find(group_key);
    group->second.erase(entry->sequence);
    if (group->second.empty()) waiting_groups_.erase(group);
  }
  entry->deadline = deadline;
  if (std::exchange(entry->state, state) != state) entry->state_changed.notify_all();
  if (state != State::kRemoved) link_entry(entry);
  changed_.notify_all();
}

std::shared_ptr<LockQueue::Entry> LockQueue::add_waiter(const HeldLock& request, TimePoint poll_deadline) {
  const TimePoint deadline = poll_deadline + kResponseTimeout;
  std::shared_ptr<Entry> entry = find_entry(request.lock, request);
  if (entry == nullptr) {
    RIDGE_RECORD_BRANCH("lock waiter queued");
    entry = std::make_shared<Entry>(request, next_sequence_++, deadline);
    if (RIDGE_IS_BUG_PLANTED("lock-offered-to-newest-waiter")) entry->sequence = ~entry->sequence;
    link_entry(entry);
  } else if (entry->state == State::kWaiting) {
    update_entry(entry, State::kWaiting, std::max(entry->deadline, deadline));
  }
  // No event reports the expiry of a holder that is renewed without a session.
  mark_changed(request.lock);
  return entry;
}

void LockQueue::remove_waiter(const HeldLock& request) {
  if (const std::shared_ptr<Entry> entry = find_entry(request.lock, request))
    update_entry(entry, State::kRemoved, {});
}

void LockQueue::revoke_offer(const HeldLock& request) {
  const std::shared_ptr<Entry> entry = find_entry(request.lock, request);
  if (entry != nullptr && entry->state == State::kOffered)
    update_entry(entry, State::kWaiting, get_time() + kResponseTimeout);
}

void LockQueue::mark_changed(const FileLock& lock) {
  changed_begin_offset_ = std::min(changed_begin_offset_, lock.begin_offset);
  changed_end_offset_ = std::max(changed_end_offset_, lock.end_offset);
  changed_.notify_all();
}

void LockQueue::remove_expired_waiters() {
  while (!deadlines_.empty() && deadlines_.begin()->first.first <= get_time()) {
    const std::shared_ptr<Entry> entry = deadlines_.begin()->second;
    if (entry->state == State::kOffered) RIDGE_RECORD_BRANCH("lock offer expired");
    update_entry(entry, State::kRemoved, {});
  }
}

void LockQueue::make_offers(absl::FunctionRef<std::optional<HeldLock>(const HeldLock&)> find_blocker) {
  const uint64_t begin_offset = std::exchange(changed_begin_offset_, UINT64_MAX);
  const uint64_t end_offset = std::exchange(changed_end_offset_, 0);
  EntriesBySequence candidates;
  for (const auto& [group_key, group] : waiting_groups_) {
    const FileLock& lock = group.begin()->second->request.lock;
    if (lock.begin_offset < end_offset && begin_offset < lock.end_offset) candidates.insert(*group.begin());
  }
  while (!candidates.empty()) {
    const std::shared_ptr<Entry> entry = candidates.extract(candidates.begin()).mapped();
    const HeldLock& request = entry->request;
    std::optional<HeldLock> blocker = find_blocker(request);
    if (const auto offer = blocker ? nullptr : find_conflicting_offer(request)) blocker = offer->request;
    if (!blocker) {
      update_entry(entry, State::kOffered, get_time() + kResponseTimeout);
      const auto group = waiting_groups_.find(make_group_key(request.lock));
      if (group != waiting_groups_.end()) candidates.insert(*group->second.begin());
      continue;
    }
    // `blocker` blocks the whole group except its own owner, whose upgrade must not wait behind `entry`.
    const std::shared_ptr<Entry> upgrade = find_entry(request.lock, *blocker);
    if (upgrade != nullptr && upgrade->state == State::kWaiting && upgrade->sequence > entry->sequence &&
        !RIDGE_IS_BUG_PLANTED("lock-upgrade-waits-in-order"))
      candidates.emplace(upgrade->sequence, upgrade);
  }
}

std::shared_ptr<LockQueue::Entry> LockQueue::find_conflicting_offer(const HeldLock& request) const {
  for (const EntriesBySequence* offers : {&exclusive_offers_, &shared_offers_}) {
    for (const auto& [sequence, entry] : *offers) {
      if (is_lock_conflict(entry->request, request)) return entry;
    }
    if (request.lock.mode != LockMode::kExclusive) break;
  }
  return nullptr;
}

}  // namespace ridge
