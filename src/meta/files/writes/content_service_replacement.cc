// The ContentService methods of replacement_messages.h.

#include "base/simulation_hooks.h"
#include "meta/files/file_edit.h"
#include "meta/files/writes/content_service.h"
#include "meta/intent_locks.h"
#include "meta/leases/range_lease_service.h"

namespace ridge {

Task<Result<InodeReply>> ContentService::create_staging_file(const Identity& identity,
                                                             CreateStagingFileRequest request) {
  co_return co_await state_.shard.run_mutation<InodeReply>(
      identity, request.header, request.inode_id, [&](RequestContext& context) -> Result<InodeReply> {
        RIDGE_ASSIGN(const Inode inode, load_accessible_file(context, request.inode_id, kWriteAccess));
        return inode_creator_->create_unnamed_file(
            context, get_parent_id(inode), kStagingOpenOptions, [&](Inode& staging_inode) {
              FileEdit edit(state_, context.transaction, staging_inode);
              staging_inode.contents.layout = make_staging_layout(inode.contents.layout);
              edit.finish();
            });
      });
}

Result<ReplaceContentsReply> ContentService::begin_replacement(RequestContext& context,
                                                               const ReplaceContentsRequest& request) {
  Transaction& transaction = context.transaction;
  RIDGE_ASSIGN(Inode inode, load_accessible_file(context, request.inode_id, kWriteAccess));
  RIDGE_TRY(check_has_link(inode, request.required_link));
  RIDGE_TRY(state_.shard.get_intent_locks().check_inode(request.staging_inode_id));
  RIDGE_ASSIGN(Inode staging_inode,
               state_.shard.get_inodes().load_file(transaction, request.staging_inode_id));
  RIDGE_TRY(check_owner(context.caller, staging_inode));
  if (!staging_inode.is_linkable)
    return make_error(ErrorCode::kInvalidArgument, "staging_inode_id {} is not an unnamed file",
                      staging_inode.id);
  RIDGE_TRY(recall_range_leases(state_.shard, context, inode.id, {0, kMaxFileSize}));
  RIDGE_ASSIGN(const ChangePermit permit,
               check_change(state_, transaction, inode, ChangeKind::kReplacement, &staging_inode));
  FileEdit edit(state_, transaction, inode, permit);
  if (state_.map_tracker.count_unchecked_targets() > 0)
    return make_error(ErrorCode::kBusy, "the health of staging file {} is not known yet", staging_inode.id);
  const FileLayout& layout = inode.contents.layout;
  const FileLayout& staging_layout = staging_inode.contents.layout;
  const Status status = edit.begin_replacement(staging_layout);
  state_.layout_holds.record_result(inode.id, context.session_id, staging_layout.size, status);
  RIDGE_TRY(status);

  RIDGE_RECORD_BRANCH("contents replaced from a staging file");
  // A removal of a mirror that is in progress has not read the new blobs, which may be hours old.
  for (auto [entry, end] = state_.blob_recorders.equal_range(inode.id); entry != end; ++entry) {
    for (const Mirror& mirror : layout.mirrors) entry->second->record_missing_blob(mirror.id);
  }
  edit.finish();
  record_content_change(context.caller, context.now, inode);
  inode.modification_time =
      select_modification_time(context.caller, inode, request.modification_time, context.now);
  state_.shard.get_inodes().store(transaction, inode);
  state_.transfers.begin_transfer(transaction, staging_inode.id, {inode.id, staging_layout});
  inode_creator_->erase_unnamed_file(transaction, staging_inode);
  return ReplaceContentsReply{get_attributes(inode),
                              layout.sync_mode == SyncMode::kImmediate && has_stale_mirror(layout)};
}

Task<Result<ReplaceContentsReply>> ContentService::replace_contents(const Identity& identity,
                                                                    ReplaceContentsRequest request) {
  const TimePoint reply_time = get_time() + kPendingReplyDelay;
  if (!state_.shard.has_stored_result(request.header)) {
    if (!co_await state_.transfers.wait_for_transfer(request.inode_id, reply_time) ||
        !co_await state_.map_tracker.wait_for_passes(reply_time))
      co_return ReplaceContentsReply{.is_pending = true};
  }
  RIDGE_CO_ASSIGN(const ReplaceContentsReply reply,
                  co_await state_.shard.run_mutation<ReplaceContentsReply>(
                      identity, request.header, request.inode_id,
                      [&](RequestContext& context) { return begin_replacement(context, request); }));
  if (!co_await state_.transfers.wait_for_transfer(request.inode_id, reply_time))
    co_return ReplaceContentsReply{.is_pending = true};
  co_return reply;
}

}  // namespace ridge
