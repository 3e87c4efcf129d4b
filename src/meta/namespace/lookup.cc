#include "meta/intent_locks.h"
#include "meta/namespace/entries.h"
#include "meta/namespace/operations.h"
#include "meta/watch_table.h"

namespace ridge {
namespace {

Result<InodeReply> load_and_open(Namespace& space, const Identity& identity, RequestContext& context,
                                 InodeId inode_id, const OpenOptions& open) {
  RIDGE_ASSIGN(const Inode inode, load_unlocked_inode(space.shard, context.transaction, inode_id));
  RIDGE_TRY(check_open(space, context, inode, open));
  InodeReply reply = open_inode(space, context, inode, open);
  space.shard.add_read_capabilities(identity, reply.chunks);
  return reply;
}

}  // namespace

Result<Inode> load_unlocked_inode(Shard& shard, Transaction& transaction, InodeId inode_id) {
  RIDGE_TRY(shard.get_intent_locks().check_inode(inode_id));
  return shard.get_inodes().load(transaction, inode_id);
}

Status check_open(Namespace& space, RequestContext& context, const Inode& inode, const OpenOptions& open) {
  if (inode.directory && (open.access & kWriteAccess) != 0 && open.should_keep_open) {
    return make_error(ErrorCode::kIsDirectory, "inode {} is a directory", inode.id);
  }
  RIDGE_TRY(check_access(context.caller, inode, open.access));
  if (open.should_keep_open && inode.type == FileType::kRegular)
    return space.lifetime.register_session(context);
  return {};
}

InodeReply open_inode(Namespace& space, RequestContext& context, const Inode& inode,
                      const OpenOptions& open) {
  InodeReply reply{.attributes = get_attributes(inode), .symlink_target = inode.symlink_target};
  if (inode.type != FileType::kRegular) return reply;
  if (open.should_keep_open) space.lifetime.record_open(context.session_id, inode.id);
  reply.is_watched = space.shard.get_watches().is_watched(inode.id, context.session_id);
  if (open.access != 0) reply.layout = redact_layout(context.caller, inode.contents.layout);
  if ((open.access & kReadAccess) != 0 && open.chunk_limit > 0) {
    reply.chunks = space.files.list_chunks(context.transaction, inode, open.chunk_limit);
  }
  return reply;
}

Task<Result<InodeReply>> handle_lookup(Namespace& space, const Identity& identity, LookupRequest request) {
  const auto look_up = [&](RequestContext& context) -> Result<InodeReply> {
    RIDGE_ASSIGN(const NameSlot slot, find_name(space, context, request.directory_id, request.name));
    if (!slot.entry.exists()) return make_not_found_error(request.name);
    if (get_shard_id(slot.entry.inode_id) != space.shard.get_id()) return make_remote_reply(slot.entry);
    return load_and_open(space, identity, context, slot.entry.inode_id, request.open);
  };
  co_return co_await space.shard.run_read<InodeReply>(identity, request.header, request.directory_id,
                                                      look_up);
}

Task<Result<InodeReply>> handle_get_inode(Namespace& space, const Identity& identity,
                                          GetInodeRequest request) {
  co_return co_await space.shard.run_read<InodeReply>(
      identity, request.header, request.inode_id, [&](RequestContext& context) {
        return load_and_open(space, identity, context, request.inode_id, request.open);
      });
}

Task<Result<GetLinksReply>> handle_get_links(Namespace& space, const Identity& identity,
                                             GetLinksRequest request) {
  const auto get_links = [&](RequestContext& context) -> Result<GetLinksReply> {
    RIDGE_ASSIGN(const Inode inode, load_unlocked_inode(space.shard, context.transaction, request.inode_id));
    return GetLinksReply{{inode.links.begin(), inode.links.end()}};
  };
  co_return co_await space.shard.run_read<GetLinksReply>(identity, request.header, request.inode_id,
                                                         get_links);
}

}  // namespace ridge
