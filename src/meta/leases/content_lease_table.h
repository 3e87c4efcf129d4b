#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include "meta/leases/delegation_table.h"
#include "meta/leases/holder_table.h"
#include "meta/open_table.h"
#include "replica/transaction.h"

namespace ridge {

enum class ContentChange : uint8_t {
  kBytes,       // The size, mode and owner stay.
  kAttributes,  // One of those may change too.
};

// The leases on what mounts' kernels cache of open files (specs/contents.pml).
//
// A holder's content leases cover its session's files in the OpenTable. Such a holder is stored, and the next
// leader treats all files as covered until the holder has opened its files again.
//
// The lease on the size, mode and owner lasts as long as the open. That on the pages ends with a recall, and
// the next open of the file renews it.
//
// A file's recalls are sent in rounds. All changes during one round share the next, so N concurrent writers
// cost a few times N recalls. Writers commit their full chunks without waiting, and such changes alone do not
// keep the shard busy with rounds.
class ContentLeaseTable {
 public:
  using InodeIds = absl::InlinedVector<InodeId, 1>;

  // Adds the stored holders to `holders`, in a transaction of its own. `maintenance_needed` is notified when
  // the first holder is stored.
  ContentLeaseTable(Leadership& leadership, HolderTable& holders, DelegationTable& delegations,
                    const OpenTable& opens, Condition& maintenance_needed);

  // Returns true if the holder is now delegated, as `request` asks.
  bool extend_validity(Transaction& transaction, LeaseHolder& holder, const RenewLeasesRequest& request);
  // Returns false if `request` may be outdated, or the holder has unfinished recalls.
  static bool release_leases(Transaction& transaction, LeaseHolder& holder,
                             const RenewLeasesRequest& request);
  static void erase_stored_holder(Transaction& transaction, LeaseHolder& holder);

  void add_page_lease(InodeId inode_id, SessionId session_id) {
    page_leases_.insert_open(inode_id, session_id);
  }
  // Call it when the file leaves the OpenTable.
  void remove_page_lease(InodeId inode_id, SessionId session_id) {
    page_leases_.erase_open(inode_id, session_id);
  }

  // Recalls the leases of the sessions other than that of `header`, which is null outside a request.
  void recall_leases(InodeId inode_id, ContentChange change, const RequestHeader* header);
  // The session's files are about to leave the OpenTable, although it may still have them open.
  void recall_session_leases(SessionId session_id) { send_recalls(session_id, kAllFiles); }
  // These two concern the recalled leases of the sessions other than `writer_id`.
  bool is_invalidation_pending(InodeId inode_id, SessionId writer_id) const;
  Task<> wait_for_invalidation(InodeId inode_id, SessionId writer_id);
  // Returns the files whose invalidations the reply to the request waits for.
  InodeIds finish_request(bool is_replay);
  void erase_finished_invalidations();

 private:
  // A recalled lease.
  struct Invalidation {
    bool is_acknowledged() const { return holder->has_finished_recall(recall); }
    bool is_pending() const;
    TimePoint get_deadline() const { return std::max(deadline, holder->delegated_until); }
    TimePoint get_end_time() const;

    std::shared_ptr<LeaseHolder> holder;
    ContentRecall recall;
    TimePoint deadline;
    bool is_extensible = false;  // `deadline` does not apply to a holder that has received the recall.
  };

  struct RecallRound {
    ContentChange change = ContentChange::kBytes;
    SessionId writer_id{};  // If not zero, this session has made all of the round's changes.
    Event ended;
    Event successor_awaited;
    bool is_complete = false;  // No invalidation from before its start is pending. Otherwise it timed out.
  };
  struct FileRounds {
    std::shared_ptr<RecallRound> current;
    std::shared_ptr<RecallRound> next;  // Null if no change has followed the start of `current`.
  };

  void load_holders(Transaction& transaction);
  void send_recalls(SessionId session_id, InodeId inode_id);
  // Returns the number of recalled sessions.
  size_t send_round(InodeId inode_id, const RecallRound& round);
  Task<> run_rounds(InodeId inode_id, size_t session_count);
  std::vector<Invalidation> list_pending_invalidations(InodeId inode_id, SessionId writer_id,
                                                       size_t max_count = SIZE_MAX) const;
  Task<> wait_for_holders(InodeId inode_id, SessionId writer_id);

  Leadership& leadership_;
  HolderTable& holders_;
  DelegationTable& delegations_;
  const OpenTable& opens_;
  Condition& maintenance_needed_;
  OpenTable page_leases_;  // A subset of `opens_`.
  // The last one of each file and holder. Those of kAllFiles apply to every file.
  absl::btree_map<std::pair<InodeId, HolderKey>, Invalidation> invalidations_;
  absl::btree_map<InodeId, FileRounds> rounds_;
  InodeIds invalidated_inode_ids_;  // Of the present request.
  TaskGroup tasks_;
};

}  // namespace ridge
