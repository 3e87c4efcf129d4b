#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <deque>
#include <functional>
#include <memory>

#include "meta/open_table.h"
#include "meta/range_lease_table.h"
#include "meta/shard_options.h"
#include "protocol/lease_messages.h"
#include "replica/transaction.h"
#include "runtime/task_group.h"

namespace ridge {

struct RequestContext;

// The leases that one leader has granted (protocol/lease_messages.h, specs/lease.pml).
//
// A change is applied and replicated while its recalls are in flight. Each change that recalls a lease adds a
// barrier, and barriers pass in order. A request replies only after the barriers of all inodes that it read
// or changed, so nobody sees a change while a holder may still serve the old state.
//
// Leases are only in the leader's memory. One stored record says that some may exist, and makes all requests
// to the next leader wait for one validity period.
//
// A holder's content leases cover its session's files in the OpenTable. Such a holder is stored, and the next
// leader treats all files as covered until the holder has opened its files again. Each file that the holder's
// session has open for writing also counts as leased whole, until it has reclaimed its range leases or the
// session has ended.
class LeaseTable {
 public:
  // What the reply to a request waits for.
  struct Dependencies {
    uint64_t barrier = 0;
    absl::InlinedVector<InodeId, 1> invalidated_inode_ids;
  };

  // Reads the records in a transaction of its own.
  LeaseTable(Leadership& leadership, const ShardOptions& options, const OpenTable& opens);

  // Runs when a session loses a LeaseKind::kInode lease, under which it may open the file until
  // `last_use_time`.
  using InodeReleaseHook = std::function<void(SessionId, InodeId, TimePoint last_use_time)>;
  void set_inode_release_hook(InodeReleaseHook hook) { inode_release_hook_ = std::move(hook); }

  // False if the table is full or the key was recalled a short time ago.
  bool can_grant(LeaseKey key) const;
  // Returns nullopt unless can_grant(). No intent lock may cover the key.
  std::optional<LeaseGrant> grant_lease(RequestContext& context, LeaseKey key);
  bool has_lease(SessionId session_id, LeaseKey key) const;
  // Returns the id of the session's leased name set of the directory, or zero.
  uint64_t find_name_set_id(const RequestContext& context, InodeId directory_id) const;
  bool has_holder(uint64_t holder_id) const { return holders_by_id_.contains(holder_id); }
  // The client has stopped using its leases.
  void release_holder(const RequestContext& context);

  void record_read(InodeId inode_id);
  void recall_leases(LeaseKey key, bool is_for_one_name = false);
  void recall_all_leases(InodeId inode_id);
  void recall_all_present_names();
  // Recalls what a change of one of the directory's names conflicts with.
  void recall_name_leases(InodeId directory_id, bool name_exists) {
    recall_leases({directory_id, name_exists ? LeaseKind::kPresentNames : LeaseKind::kAbsentNames},
                  /*is_for_one_name=*/true);
    recall_leases({directory_id, LeaseKind::kInode});
  }

  void recall_content_leases(InodeId inode_id);
  // The session's files are about to leave the OpenTable, although it may still have them open.
  void recall_session_content_leases(SessionId session_id);
  // These two concern the recalled content leases of the sessions other than `writer_id`.
  bool is_invalidation_pending(InodeId inode_id, SessionId writer_id) const;
  Task<> wait_for_invalidation(InodeId inode_id, SessionId writer_id);

  // Runs when a recalled exclusive lease or range lease has ended.
  void set_release_hook(std::function<void()> hook) { release_hook_ = std::move(hook); }

  // Returns false if the session can get no range lease on the file.
  bool add_range_writer(const RequestContext& context, InodeId inode_id, uint64_t open_number);
  // RangeLeaseTable::recall_leases(), which also considers the leases of earlier terms.
  SessionId recall_range_leases(RequestContext& context, InodeId inode_id, ByteRange range,
                                bool is_for_lease);
  void add_range_lease(InodeId inode_id, SessionId session_id, ByteRange range) {
    range_leases_.add_lease(inode_id, session_id, range);
  }
  // Leases all of the file to its writer `session_id`, unless another session may write to it.
  bool grant_whole_file(InodeId inode_id, SessionId session_id);
  void release_range_leases(InodeId inode_id, SessionId session_id, uint64_t open_number);
  // Call it when the session ends.
  void end_range_leases(SessionId session_id);
  // Call it at the start of the term, for each writable open of a live session. `key_id` owns the session.
  void add_earlier_writer(InodeId inode_id, SessionId session_id, uint64_t key_id);
  bool may_have_range_lease(InodeId inode_id, SessionId session_id) const;

  // Adds LeaseKind::kExclusive to the name set that the request has just leased, unless that conflicts.
  bool grant_exclusive_lease(InodeId directory_id);
  // Returns true until the directory's exclusive lease has ended. If `is_for_one_name`, it ignores the lease
  // of the request's session, and all leases outside a request.
  bool recall_exclusive_lease(InodeId directory_id, bool is_for_one_name);

  // These two enclose the transaction of a request.
  void begin_request(const RequestHeader& header);
  SessionId get_request_session_id() const { return header_ == nullptr ? SessionId{} : header_->session_id; }
  Dependencies finish_request(bool is_replay);
  bool has_passed(uint64_t barrier) const { return barrier <= passed_barrier_; }
  Task<> wait_for_barrier(uint64_t barrier);
  // Call it before another shard may reveal a change that recalled leases here.
  Task<> wait_for_recalls() { return wait_for_barrier(get_last_barrier()); }

  Task<Result<PollRecallsReply>> poll_recalls(const Identity& identity, PollRecallsRequest request);
  Task<Result<LeaseGrant>> renew_leases(const Identity& identity, RenewLeasesRequest request);

 private:
  struct Holder {
    uint64_t get_recall_sequence() const { return acknowledged_sequence + recalled_keys.size(); }

    uint64_t id = 0;  // Zero once it is removed.
    SessionId session_id{};
    TimePoint valid_until;
    uint64_t key_id = 0;
    uint64_t change_epoch = 0;  // The highest of any request that was granted a lease.
    uint64_t acknowledged_sequence = 0;
    std::deque<LeaseKey> recalled_keys;  // Not acknowledged yet.
    Condition changed;
    bool is_user_key = false;

    bool has_content_leases = false;
    bool is_stored = false;
    bool has_range_leases = false;  // Once set, it stays.
    TimePoint contents_valid_until = TimePoint::min();
    std::vector<ContentRecall> unfinished_recalls;  // Of the latest PollRecallsRequest.
    uint64_t request_number = 0;
  };
  // A recalled content lease or exclusive lease.
  struct Invalidation {
    bool is_acknowledged() const;
    bool is_pending() const;
    TimePoint get_end_time() const;

    std::shared_ptr<Holder> holder;
    ContentRecall recall;
    TimePoint deadline;
    bool is_extensible = false;  // `deadline` does not apply to a holder that has received the recall.
  };
  struct ExclusiveLease {
    std::shared_ptr<Holder> holder;
    TimePoint end_time;
    bool is_recalled = false;
  };
  struct Lease {
    std::shared_ptr<Holder> holder;
    TimePoint end_time;
    uint64_t name_set_id = 0;
  };
  struct KeyState {
    absl::InlinedVector<Lease, 1> leases;
    TimePoint next_grant_time = TimePoint::min();
  };
  struct Barrier {
    std::shared_ptr<Holder> holder;
    uint64_t recall_sequence = 0;
    TimePoint deadline;
  };
  using HolderKey = std::pair<SessionId, uint64_t>;  // With the id of the session's key.

  Duration get_wait_period() const;
  // Returns null if the session is closed or the table is full.
  std::shared_ptr<Holder> get_or_add_holder(HolderKey key, bool is_user_key);
  std::shared_ptr<Holder> add_holder(HolderKey key, bool is_user_key);
  LeaseGrant make_grant(const Holder& holder) const;
  void extend_validity(Transaction& transaction, Holder& holder);
  void send_recall(Holder& holder, LeaseKey key);
  void end_lease(LeaseKey key, const Lease& lease, bool may_be_open = true);
  void remove_holder(Holder& holder);
  uint64_t get_last_barrier() const { return passed_barrier_ + barriers_.size(); }
  void add_barrier(Barrier barrier);
  Task<> pass_barriers();
  Task<> maintain_record();
  void expire_leases();

  void load_content_holders(Transaction& transaction);
  void extend_content_validity(Transaction& transaction, HolderKey key, Holder& holder);
  static void erase_content_holder(Transaction& transaction, HolderKey key, Holder& holder);
  void recall_contents(SessionId session_id, InodeId inode_id);
  std::vector<Invalidation> list_pending_invalidations(InodeId inode_id, SessionId writer_id) const;
  Task<> end_exclusive_lease(Invalidation invalidation);
  // `unfinished_recalls` is one of the lists of a PollRecallsRequest.
  static bool is_recall_finished(ContentRecall recall, uint64_t acknowledged_sequence,
                                 const std::vector<ContentRecall>& unfinished_recalls);

  uint64_t send_range_recall(SessionId session_id, InodeId inode_id);
  // Returns a session other than `session_id` that may have a range lease of an earlier term on the file, or
  // zero.
  SessionId find_unreclaimed_session(InodeId inode_id, SessionId session_id) const;
  // Returns true if the session had any.
  bool remove_earlier_writes(SessionId session_id);
  void finish_range_recalls(const Holder& holder, const PollRecallsRequest& request);

  Leadership& leadership_;
  const ShardOptions& options_;
  const OpenTable& opens_;
  InodeReleaseHook inode_release_hook_;
  std::function<void()> release_hook_;

  absl::btree_map<HolderKey, std::shared_ptr<Holder>> holders_;
  absl::flat_hash_map<uint64_t, std::shared_ptr<Holder>> holders_by_id_;
  absl::flat_hash_map<uint64_t, size_t> holder_counts_;  // Of `holders_`, by key id.
  // Those of user keys. They have a limit of their own, so that they cannot displace the other roles.
  size_t user_holder_count_ = 0;
  // A cancelled request may run after its session was closed, and nobody would answer the recall of its
  // lease.
  absl::flat_hash_set<HolderKey> closed_keys_;
  std::deque<HolderKey> closed_key_order_;
  absl::flat_hash_map<LeaseKey, KeyState> keys_;
  size_t lease_count_ = 0;
  TimePoint last_valid_until_ = TimePoint::min();  // Of all holders, also those of earlier terms.
  bool has_record_ = false;
  bool is_record_committed_ = false;
  Condition record_written_;

  std::deque<Barrier> barriers_;  // Numbered from `passed_barrier_` + 1.
  uint64_t passed_barrier_ = 0;
  uint64_t failover_barrier_ = 0;
  absl::flat_hash_map<InodeId, uint64_t> inode_barriers_;
  Condition barrier_passed_;

  // The last one of each file and holder. Those of kAllFiles apply to every file.
  absl::btree_map<std::pair<InodeId, HolderKey>, Invalidation> invalidations_;
  absl::flat_hash_map<InodeId, ExclusiveLease> exclusive_leases_;
  RangeLeaseTable range_leases_{std::bind_front(&LeaseTable::send_range_recall, this)};
  // The files on which sessions may have range leases of earlier terms, by file and by session.
  OpenTable earlier_writers_;
  absl::btree_map<SessionId, std::vector<InodeId>> earlier_inode_ids_;

  // Of the present request.
  const RequestHeader* header_ = nullptr;  // Null outside a request.
  uint64_t required_barrier_ = 0;
  std::vector<InodeId> changed_inode_ids_;
  absl::InlinedVector<InodeId, 1> invalidated_inode_ids_;

  TaskGroup tasks_;
};

}  // namespace ridge
