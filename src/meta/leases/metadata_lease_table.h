#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <deque>
#include <functional>

#include "meta/leases/holder_table.h"
#include "replica/transaction.h"

namespace ridge {

struct RequestContext;

// The leases on inodes and names (specs/lease.pml).
//
// A change is applied and replicated while its recalls are in flight. Each change that recalls a lease adds a
// barrier, and barriers pass in order. A request replies only after the barriers of all inodes that it read
// or changed, so nobody sees a change while a holder may still serve the old state.
//
// Leases are only in the leader's memory. One stored record says that some may exist, and makes all requests
// to the next leader wait for as long as a holder can use them.
class MetadataLeaseTable {
 public:
  // Runs when a session loses a LeaseKind::kInode lease, under which it may open the file until
  // `last_use_time`, if that is set.
  using InodeReleaseHook = std::function<void(SessionId, InodeId, std::optional<TimePoint> last_use_time)>;

  // Reads the record in a transaction of its own. `maintenance_needed` is notified when the record is
  // written.
  MetadataLeaseTable(Leadership& leadership, const ShardOptions& options, HolderTable& holders,
                     Condition& maintenance_needed);
  void set_inode_release_hook(InodeReleaseHook hook) { inode_release_hook_ = std::move(hook); }

  // False if the table is full or the key was recalled a short time ago.
  bool can_grant(LeaseKey key) const;
  // Returns nullopt unless can_grant(). No intent lock may cover the key. `allows_open` is false if the reply
  // has no layout, so that the holder needs another request to read the file.
  std::optional<LeaseGrant> grant_lease(RequestContext& context, LeaseKey key, bool has_kernel_cache,
                                        bool allows_open);
  // True if some holder may read the file without a request.
  bool allows_leased_open(InodeId inode_id) const;
  void extend_validity(Transaction& transaction, LeaseHolder& holder);
  bool has_lease(SessionId session_id, LeaseKey key) const;
  // Returns the id of the session's leased name set of the directory, or zero.
  uint64_t find_name_set_id(const RequestContext& context, InodeId directory_id) const;

  void record_read(InodeId inode_id);
  void recall_leases(LeaseKey key, bool is_for_one_name = false);
  void recall_all_leases(InodeId inode_id);
  void recall_all_present_names();
  // Recalls what a change of one of the directory's names conflicts with.
  void recall_name_leases(InodeId directory_id, bool name_exists);

  // These two enclose the transaction of a request. The second returns the barrier that its reply waits for.
  void begin_request(const RequestHeader& header);
  uint64_t finish_request(bool is_replay);
  // Returns null outside a request.
  const RequestHeader* get_request_header() const { return header_; }
  uint64_t get_last_barrier() const { return passed_barrier_ + barriers_.size(); }
  bool has_passed(uint64_t barrier) const { return barrier <= passed_barrier_; }
  Task<> wait_for_barrier(uint64_t barrier);

  // Call the other two at intervals while the first returns true.
  bool needs_maintenance() const { return has_record_ || !keys_.empty(); }
  void expire_leases();
  // Erases the record if no holder is valid, and otherwise learns that it is committed.
  Task<> maintain_record();

 private:
  struct Lease {
    std::shared_ptr<LeaseHolder> holder;
    TimePoint end_time;
    uint64_t name_set_id = 0;
    bool allows_open = false;
  };
  struct KeyState {
    absl::InlinedVector<Lease, 1> leases;
    TimePoint next_grant_time = TimePoint::min();
  };
  struct Barrier {
    std::shared_ptr<LeaseHolder> holder;
    uint64_t recall_sequence = 0;
    TimePoint deadline;
  };

  void end_lease(LeaseKey key, const Lease& lease, bool may_be_open = true);
  void add_barrier(Barrier barrier);
  Task<> pass_barriers();

  Leadership& leadership_;
  const ShardOptions& options_;
  HolderTable& holders_;
  Condition& maintenance_needed_;
  InodeReleaseHook inode_release_hook_;

  absl::flat_hash_map<LeaseKey, KeyState> keys_;
  size_t lease_count_ = 0;
  TimePoint last_valid_until_ = TimePoint::min();  // Of all holders, also those of earlier terms.
  bool has_record_ = false;
  bool is_record_committed_ = false;
  Duration recorded_wait_period_{};

  std::deque<Barrier> barriers_;  // Numbered from `passed_barrier_` + 1.
  uint64_t passed_barrier_ = 0;
  uint64_t failover_barrier_ = 0;
  absl::flat_hash_map<InodeId, uint64_t> inode_barriers_;
  Condition barrier_passed_;

  // Of the present request.
  const RequestHeader* header_ = nullptr;  // Null outside a request.
  uint64_t required_barrier_ = 0;
  std::vector<InodeId> changed_inode_ids_;

  TaskGroup tasks_;
};

}  // namespace ridge
