#pragma once

#include "meta/leases/holder_table.h"
#include "protocol/owner_watch_messages.h"
#include "replica/transaction.h"

namespace ridge {

// The mailboxes through which mounts receive changes of owners (protocol/owner_watch_messages.h). Only their
// keys are stored. The next leader gives them new ids, and so knows which mounts a change must wait for.
class MailboxTable {
 public:
  // Reads the keys in a transaction of its own.
  explicit MailboxTable(Leadership& leadership);

  Task<Result<PollMailboxReply>> poll_mailbox(const Identity& identity, PollMailboxRequest request);
  Task<Result<EmptyReply>> deliver_change(const Identity& identity, DeliverOwnerChangeRequest request);

 private:
  struct Mailbox {
    HolderKey key;
    uint64_t id = 0;  // Zero once it is erased.
    uint64_t acknowledged_count = 0;
    std::deque<InodeId> inode_ids;  // Not acknowledged yet.
    TimePoint poll_time;
    Condition changed;
  };

  Mailbox& add_mailbox(HolderKey key);
  Task<Result<PollMailboxReply>> open_mailbox(HolderKey key);
  void erase_mailbox(Mailbox& mailbox);
  Task<> expire_mailboxes();
  Task<> add_change(std::shared_ptr<Mailbox> mailbox, InodeId inode_id);

  Leadership& leadership_;
  absl::btree_map<HolderKey, std::shared_ptr<Mailbox>> mailboxes_;
  absl::flat_hash_map<uint64_t, size_t> mailbox_counts_;  // By key id.
  TaskGroup tasks_;
};

}  // namespace ridge
