#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <memory>
#include <tuple>
#include <vector>

#include "meta/namespace/lock_list.h"
#include "runtime/synchronization.h"

namespace ridge {

// The owners that wait for locks on one file, in the leader's memory. A lock is offered to the earliest
// waiter that has no conflict, which then requests it. A blocked waiter delays nobody, and an offer expires,
// so the order adds no deadlock (journal/485-lock-queue.md).
class LockQueue {
 public:
  // For an offer to be accepted, and for the next long poll of a waiter to arrive.
  static constexpr Duration kResponseTimeout = 500ms;

  enum class State : uint8_t { kWaiting, kOffered, kRemoved };

  struct Entry {
    HeldLock request;
    uint64_t sequence = 0;
    TimePoint deadline;
    State state = State::kWaiting;
    Condition state_changed;
  };

  // Appends `request`, unless it is queued. Its entry outlasts a long poll that ends at `poll_deadline`.
  std::shared_ptr<Entry> add_waiter(const HeldLock& request, TimePoint poll_deadline);
  // Removes the entry of `request`, if there is one.
  void remove_waiter(const HeldLock& request);
  // Takes back the offer to `request`, if there is one. The waiter keeps its position.
  void revoke_offer(const HeldLock& request);
  // The locks in the range of `lock` may have changed.
  void mark_changed(const FileLock& lock);

  void remove_expired_waiters();
  bool has_changed_range() const { return changed_begin_offset_ < changed_end_offset_; }
  // Examines the first waiter of each distinct kind, mode and range that overlaps a change. `find_blocker`
  // returns a live lock of the file that conflicts with a request.
  void make_offers(absl::FunctionRef<std::optional<HeldLock>(const HeldLock&)> find_blocker);
  // Returns null if no other owner has an offer that conflicts with `request`.
  std::shared_ptr<Entry> find_conflicting_offer(const HeldLock& request) const;

  bool is_empty() const { return entries_.empty(); }
  // Ends at the next change or deadline. The queue is not empty.
  Condition::Awaiter wait_for_change() { return changed_.wait_until(deadlines_.begin()->first.first); }

 private:
  using GroupKey = std::tuple<LockKind, LockMode, uint64_t, uint64_t>;
  using EntryKey = std::tuple<GroupKey, SessionId, uint64_t>;
  using EntriesBySequence = absl::btree_map<uint64_t, std::shared_ptr<Entry>>;

  static GroupKey make_group_key(const FileLock& lock);
  // Returns the entry of the owner of `owner` for the kind, mode and range of `lock`, or null.
  std::shared_ptr<Entry> find_entry(const FileLock& lock, const HeldLock& owner) const;
  EntriesBySequence& get_offers(LockMode mode) {
    return mode == LockMode::kShared ? shared_offers_ : exclusive_offers_;
  }
  void link_entry(const std::shared_ptr<Entry>& entry);
  void update_entry(const std::shared_ptr<Entry>& entry, State state, TimePoint deadline);

  absl::btree_map<EntryKey, std::shared_ptr<Entry>> entries_;
  absl::btree_map<GroupKey, EntriesBySequence> waiting_groups_;  // None is empty.
  EntriesBySequence shared_offers_;
  EntriesBySequence exclusive_offers_;
  absl::btree_map<std::pair<TimePoint, uint64_t>, std::shared_ptr<Entry>> deadlines_;
  uint64_t next_sequence_ = 0;
  uint64_t changed_begin_offset_ = UINT64_MAX;
  uint64_t changed_end_offset_ = 0;
  Condition changed_;
};

}  // namespace ridge
