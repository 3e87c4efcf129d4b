#pragma once

#include "meta/leases/content_lease_table.h"
#include "meta/leases/metadata_lease_table.h"
#include "meta/leases/owner_watch_table.h"
#include "meta/leases/range_lease_table.h"

namespace ridge {

// The leases that one leader has granted (protocol/lease_messages.h). It does what concerns several kinds of
// leases, and forwards the rest to the table of one kind, whose header has the contract.
class LeaseTable {
 public:
  // What the reply to a request waits for.
  struct Dependencies {
    uint64_t barrier = 0;
    ContentLeaseTable::InodeIds invalidated_inode_ids;
  };

  // Reads the records in transactions of its own.
  LeaseTable(Leadership& leadership, ClusterConnection& connection, const ShardOptions& options,
             const OpenTable& opens);

  // Runs when a recalled range lease has ended.
  void set_release_hook(std::function<void()> hook) { release_hook_ = std::move(hook); }
  bool has_holder(uint64_t holder_id) const { return holders_.has_holder(holder_id); }
  // The client has stopped using its leases.
  void release_holder(const RequestContext& context);
  // Call it before the session's files leave the OpenTable.
  void end_session(SessionId session_id);
  Task<Result<PollRecallsReply>> poll_recalls(const Identity& identity, PollRecallsRequest request);
  Task<Result<LeaseGrant>> renew_leases(const Identity& identity, RenewLeasesRequest request);

  // These two enclose the transaction of a request.
  void begin_request(const RequestHeader& header) { metadata_.begin_request(header); }
  Dependencies finish_request(bool is_replay) {
    return {metadata_.finish_request(is_replay), contents_.finish_request(is_replay)};
  }
  SessionId get_request_session_id() const;

  void set_inode_release_hook(MetadataLeaseTable::InodeReleaseHook hook) {
    metadata_.set_inode_release_hook(std::move(hook));
  }
  bool is_recent_change(WallTime change_time, WallTime now) const {
    return std::chrono::abs(now - change_time) < options_.lease_validity_period;
  }
  bool can_grant(LeaseKey key) const { return metadata_.can_grant(key); }
  std::optional<LeaseGrant> grant_lease(RequestContext& context, LeaseKey key, bool has_kernel_cache = false,
                                        bool allows_open = true) {
    return metadata_.grant_lease(context, key, has_kernel_cache, allows_open);
  }
  bool allows_leased_open(InodeId inode_id) const { return metadata_.allows_leased_open(inode_id); }
  bool has_lease(SessionId session_id, LeaseKey key) const { return metadata_.has_lease(session_id, key); }
  uint64_t find_name_set_id(const RequestContext& context, InodeId directory_id) const {
    return metadata_.find_name_set_id(context, directory_id);
  }
  void record_read(InodeId inode_id) { metadata_.record_read(inode_id); }
  void recall_leases(LeaseKey key) { metadata_.recall_leases(key); }
  void recall_all_leases(InodeId inode_id) { metadata_.recall_all_leases(inode_id); }
  void recall_all_present_names() { metadata_.recall_all_present_names(); }
  void recall_name_leases(InodeId directory_id, bool name_exists) {
    metadata_.recall_name_leases(directory_id, name_exists);
  }
  bool has_passed(uint64_t barrier) const { return metadata_.has_passed(barrier); }
  Task<> wait_for_barrier(uint64_t barrier) { return metadata_.wait_for_barrier(barrier); }
  // Call it before another shard may reveal a change that recalled leases here.
  Task<> wait_for_recalls() { return wait_for_barrier(metadata_.get_last_barrier()); }

  void recall_content_leases(InodeId inode_id, ContentChange change);
  bool is_invalidation_pending(InodeId inode_id, SessionId writer_id) const {
    return contents_.is_invalidation_pending(inode_id, writer_id);
  }
  Task<> wait_for_invalidation(InodeId inode_id, SessionId writer_id) {
    return contents_.wait_for_invalidation(inode_id, writer_id);
  }

  ContentLeaseTable& get_contents() { return contents_; }
  DelegationTable& get_delegations() { return delegations_; }
  RangeLeaseTable& get_ranges() { return ranges_; }
  OwnerWatchTable& get_owner_watches() { return owner_watches_; }

 private:
  Task<> run_maintenance();
  // Returns true if the holder is removed, and no table needs it.
  bool expire_holder(LeaseHolder& holder);

  Leadership& leadership_;
  const ShardOptions& options_;
  std::function<void()> release_hook_;
  Condition maintenance_needed_;
  HolderTable holders_;
  DelegationTable delegations_;
  ContentLeaseTable contents_;
  MetadataLeaseTable metadata_;
  RangeLeaseTable ranges_;
  OwnerWatchTable owner_watches_;
  TaskGroup tasks_;
};

}  // namespace ridge
