#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <deque>
#include <functional>
#include <memory>
#include <ranges>

#include "meta/shard_options.h"
#include "protocol/lease_messages.h"
#include "runtime/task_group.h"

namespace ridge {

inline constexpr size_t kMaxLeaseCount = 131072;
inline constexpr size_t kMaxUserKeyHolderCount = kMaxLeaseCount / 8;

using HolderKey = std::pair<SessionId, uint64_t>;  // With the id of the session's key.

// A session that has leases on the shard. All kinds of leases share its stream of recalls.
struct LeaseHolder {
  HolderKey get_key() const { return {session_id, key_id}; }
  uint64_t get_recall_sequence() const { return acknowledged_sequence + recalled_keys.size(); }
  bool is_delegated() const { return delegated_until == TimePoint::max(); }
  TimePoint get_content_expiry_time() const { return std::max(contents_valid_until, delegated_until); }
  bool has_recalls() const {
    return !recalled_keys.empty() || !unfinished_recalls.empty() || has_unfinished_range_recalls ||
           is_ending_delegation;
  }
  // For LeaseKind::kContents.
  bool has_finished_recall(ContentRecall recall) const;

  uint64_t id = 0;  // Zero once it is removed.
  SessionId session_id{};
  uint64_t key_id = 0;
  bool is_user_key = false;
  uint64_t acknowledged_sequence = 0;
  std::deque<LeaseKey> recalled_keys;             // Not acknowledged yet.
  std::vector<ContentRecall> unfinished_recalls;  // Of the latest PollRecallsRequest.
  bool has_unfinished_range_recalls = false;
  uint64_t request_number = 0;
  Condition changed;

  // Of MetadataLeaseTable.
  TimePoint valid_until;
  uint64_t change_epoch = 0;      // The highest of any request that was granted a lease.
  bool has_kernel_cache = false;  // Once set, it stays.

  // Of ContentLeaseTable.
  bool has_content_leases = false;
  bool is_stored = false;
  TimePoint contents_valid_until = TimePoint::min();  // By its renewals on this shard.
  TimePoint delegated_until = TimePoint::min();       // By those on `renewal_shard_id`.
  ShardId renewal_shard_id{};                         // Of the last delegation. The record has it too.
  uint64_t renewal_number = 0;
  bool is_ending_delegation = false;

  // Of RangeLeaseTable. Once set, it stays.
  bool has_range_leases = false;
};

// `unfinished_recalls` is one of the lists of a PollRecallsRequest.
bool is_recall_finished(ContentRecall recall, uint64_t acknowledged_sequence,
                        const std::vector<ContentRecall>& unfinished_recalls);

// The lease holders that one leader knows, their limits, and the delivery of their recalls.
class HolderTable {
 public:
  explicit HolderTable(const ShardOptions& options) : options_(options) {}

  // The longest time on this node's clock that a client's validity period can last.
  Duration get_wait_period() const;
  LeaseGrant make_grant(const LeaseHolder& holder) const;

  size_t get_holder_count() const { return holders_.size(); }
  bool has_holder(uint64_t holder_id) const { return holders_by_id_.contains(holder_id); }
  // Returns null if there is none. The holder may be removed.
  std::shared_ptr<LeaseHolder> find_holder(HolderKey key) const;
  // Returns a view of shared pointers, which adding or erasing a holder invalidates.
  auto list_holders(SessionId session_id) const {
    return std::ranges::subrange(holders_.lower_bound({session_id, 0}),
                                 holders_.upper_bound({session_id, UINT64_MAX})) |
           std::views::values;
  }

  // Returns null if the session is closed or the table is full.
  std::shared_ptr<LeaseHolder> get_or_add_holder(HolderKey key, bool is_user_key);
  // It ignores the limits.
  std::shared_ptr<LeaseHolder> add_holder(HolderKey key, bool is_user_key);
  // From then on get_or_add_holder() adds no holder for `key`.
  void mark_as_closed(HolderKey key);
  // The holder can no longer renew or acknowledge. Its leases stay until they are recalled or end.
  void remove_holder(LeaseHolder& holder);
  // `should_erase` runs for each holder, and returns true only for a removed one.
  void erase_holders(absl::FunctionRef<bool(LeaseHolder&)> should_erase);

  void send_recall(LeaseHolder& holder, LeaseKey key);
  // `hook` runs for each recall of a delegated holder, which does not poll.
  void set_delegated_recall_hook(std::function<void(HolderKey)> hook) {
    delegated_recall_hook_ = std::move(hook);
  }
  // The two steps of a PollRecallsRequest. `on_newest_request` runs unless a later request has overtaken it.
  Result<std::shared_ptr<LeaseHolder>> acknowledge_recalls(
      const PollRecallsRequest& request, absl::FunctionRef<void(const LeaseHolder&)> on_newest_request);
  Task<PollRecallsReply> wait_for_recalls(std::shared_ptr<LeaseHolder> holder,
                                          uint64_t acknowledged_sequence) const;

 private:
  const ShardOptions& options_;
  std::function<void(HolderKey)> delegated_recall_hook_;
  absl::btree_map<HolderKey, std::shared_ptr<LeaseHolder>> holders_;
  absl::flat_hash_map<uint64_t, std::shared_ptr<LeaseHolder>> holders_by_id_;
  absl::flat_hash_map<uint64_t, size_t> holder_counts_;  // Of `holders_`, by key id.
  // Those of user keys. They have a limit of their own, so that they cannot displace the other roles.
  size_t user_holder_count_ = 0;
  // A cancelled request may run after its session was closed, and nobody would answer the recall of its
  // lease.
  absl::flat_hash_set<HolderKey> closed_keys_;
  std::deque<HolderKey> closed_key_order_;
};

}  // namespace ridge
