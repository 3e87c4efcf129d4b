#pragma once

// The handlers of protocol/namespace_messages.h, and what several of them share.

#include "meta/namespace/namespace.h"
#include "protocol/directory_time_messages.h"

namespace ridge {

Task<Result<InodeReply>> handle_lookup(Namespace& services, const Identity& identity, LookupRequest& request,
                                       ReplyBarrier& barrier);
Task<Result<InodeReply>> handle_get_inode(Namespace& services, const Identity& identity,
                                          GetInodeRequest request);
Task<Result<PartitionTimes>> handle_get_partition_times(Namespace& services, const Identity& identity,
                                                        GetPartitionTimesRequest request);
Task<Result<GetLinksReply>> handle_get_links(Namespace& services, const Identity& identity,
                                             GetLinksRequest request);
Task<Result<LeaseNameSetReply>> handle_lease_name_set(Namespace& services, const Identity& identity,
                                                      LeaseNameSetRequest request);
Task<Result<InodeReply>> handle_set_attributes(Namespace& services, const Identity& identity,
                                               SetAttributesRequest request);
Task<Result<InodeReply>> handle_create(Namespace& services, const Identity& identity, CreateRequest& request,
                                       ReplyBarrier& barrier);
Task<Result<RemoveReply>> handle_remove(Namespace& services, const Identity& identity, RemoveRequest& request,
                                        ReplyBarrier& barrier);
Task<Result<InodeReply>> handle_link(Namespace& services, const Identity& identity, LinkRequest request);
Task<Result<RemoveReply>> handle_rename(Namespace& services, const Identity& identity, RenameRequest request);
Task<Result<DirectoryPage>> handle_read_directory(Namespace& services, const Identity& identity,
                                                  ReadDirectoryRequest request);
// The same with the `barrier` of Shard::run_read().
Task<Result<DirectoryPage>> read_directory(Namespace& services, const Identity& identity,
                                           ReadDirectoryRequest request, ReplyBarrier* barrier);
Task<Result<GetXattrReply>> handle_get_xattr(Namespace& services, const Identity& identity,
                                             GetXattrRequest request);
Task<Result<ListXattrsReply>> handle_list_xattrs(Namespace& services, const Identity& identity,
                                                 ListXattrsRequest request);
Task<Result<EmptyReply>> handle_set_xattr(Namespace& services, const Identity& identity,
                                          SetXattrRequest request);
Task<Result<CheckNamespaceReply>> handle_check_namespace(Namespace& services, const Identity& identity,
                                                         CheckNamespaceRequest request);
Task<Result<EmptyReply>> handle_relink_inode(Namespace& services, const Identity& identity,
                                             RelinkInodeRequest request);

// Loads an inode of this shard once no cross-shard transaction is about to change it.
Result<Inode> load_unlocked_inode(Shard& shard, Transaction& transaction, InodeId inode_id);

Task<Status> plan_remove(Namespace& services, Plan& plan, const RemoveRequest& request);
// Call it in the transaction that decides `plan`, before its changes.
RemoveReply make_remove_reply(Namespace& services, Transaction& transaction, const Plan& plan);

// The caller holds the move lock exclusively, so the ancestors of `new_parent_id` cannot change.
Task<Status> check_no_cycle(Namespace& services, Plan& plan, InodeId moved_id, InodeId new_parent_id);

// The checks of opening an existing inode. It may activate the session, and changes nothing else.
Status check_open(Namespace& services, RequestContext& context, const Inode& inode, const OpenOptions& open);
// Makes quotas count a removed file again, after check_open(). Returns true if the caller must store it.
bool restore_charge(const Shard& shard, Inode& inode, const OpenOptions& open);
// Opens the inode, which has passed check_open() or is new, and describes it.
InodeReply open_inode(Namespace& services, RequestContext& context, const Inode& inode,
                      const OpenOptions& open);

inline InodeReply make_remote_reply(EntryRecord entry) {
  return {.attributes = {.inode_id = entry.inode_id, .type = entry.type}, .is_remote = true};
}

void erase_xattrs(Transaction& transaction, const Inode& inode);

// Returns kNoSpace if the disk of one of the shard's replicas is full.
Status check_metadata_space(const Shard& shard);

}  // namespace ridge
