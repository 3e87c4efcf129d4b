#pragma once

#include "meta/files/file_store.h"
#include "meta/inode_creator.h"
#include "meta/namespace/ancestor_copies.h"
#include "meta/namespace/coordinator.h"
#include "meta/namespace/directory_watchers.h"
#include "meta/namespace/entry_repairer.h"
#include "meta/namespace/file_locks.h"
#include "meta/namespace/inode_allocator.h"
#include "meta/namespace/inode_lifetime.h"
#include "meta/namespace/name_reservations.h"
#include "meta/namespace/participant.h"
#include "meta/namespace/partitioner.h"
#include "meta/quota/quota_service.h"
#include "protocol/partitioning.h"
#include "rpc/server.h"

namespace ridge {

// The parts of one shard's namespace, for one term. The request handlers in operations.h work on it.
struct Namespace final : InodeCreator {
  // The arguments outlive it. Construct it outside any transaction.
  Namespace(Shard& owning_shard, FileStore& file_store, TrashBudget& trash_budget);

  void add_handlers(RpcService& service);

  Task<Result<std::string>> create_named_file(const Identity& identity, const RequestHeader& header,
                                              InodeId subject_id, const Link& link, Body body) override;
  Result<InodeReply> create_unnamed_file(RequestContext& context, InodeId directory_id,
                                         const OpenOptions& open,
                                         absl::FunctionRef<void(Inode&)> set_contents) override;
  void erase_unnamed_file(Transaction& transaction, Inode& inode) override {
    lifetime.erase_inode(transaction, inode);
  }

  Shard& shard;
  FileStore& files;
  const uint32_t shard_count;
  // Runs in the transaction that renames a directory of this shard.
  std::function<void(Transaction&, InodeId)> directory_rename_hook;
  DirectoryRouter router;
  InodeAllocator allocator;
  NameReservations name_reservations{shard.get_leadership()};
  FileLocks file_locks;
  InodeLifetime lifetime;
  QuotaService quotas{shard};
  DirectoryWatchers directory_watchers{shard};
  AncestorCopies ancestor_copies{*this};
  Coordinator coordinator;
  Partitioner partitioner;
  Participant participant;
  EntryRepairer entry_repairer{shard, coordinator, partitioner, participant, lifetime, ancestor_copies};
};

}  // namespace ridge
