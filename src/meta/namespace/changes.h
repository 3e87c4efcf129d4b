#pragma once

// Checks, locks and applies one shard's part of a namespace transaction.

#include "meta/namespace/peer_messages.h"
#include "meta/shard.h"

namespace ridge {

struct Namespace;

// Returns kConflict if the changes touch something that is locked or is not as their planner saw it, and
// another error if the operation is not allowed. Changes nothing.
Status check_changes(Namespace& services, RequestContext& context, const ShardChanges& changes);
// The changes have passed check_changes(), and have been locked since then or are in the same transaction.
void apply_changes(Namespace& services, RequestContext& context, const ShardChanges& changes);
void set_intent_locks(Shard& shard, const ShardChanges& changes, bool is_locked);
// For a prepared transaction, whose coordinator replies before this shard applies the changes.
void recall_leases(Shard& shard, const ShardChanges& changes);

// Turns a failed check of an intent lock into kConflict, and takes back its wait request. A transaction that
// holds locks elsewhere must start again instead of waiting, or two of them could deadlock.
Error refuse_to_wait(Shard& shard, Error error);

DirectoryUpdate get_shared_attributes(const Inode& directory);
// Applies `change` to `inode`, and stores or releases it.
void apply_link_change(Namespace& services, RequestContext& context, Inode& inode, const LinkChange& change);

}  // namespace ridge
