#include "meta/audit_scope.h"
#include "meta/namespace/changes.h"
#include "meta/namespace/operations.h"
#include "meta/namespace/planning.h"
#include "meta/records.h"

namespace ridge {
namespace {

// Returns the inode with all of the change but its size, which it removes from `request` if it does not
// apply. Stores nothing.
Result<Inode> load_changed_inode(Namespace& space, RequestContext& context, SetAttributesRequest& request) {
  if (get_shard_id(request.inode_id) != space.shard.get_id()) {
    return make_error(ErrorCode::kInvalidArgument, "inode {} is not on shard {}", request.inode_id,
                      space.shard.get_id());
  }
  RIDGE_ASSIGN(Inode inode, load_unlocked_inode(space.shard, context.transaction, request.inode_id));
  if (request.change.size && inode.type != FileType::kRegular) {
    return make_error(inode.directory ? ErrorCode::kIsDirectory : ErrorCode::kInvalidArgument,
                      "inode {} is not a regular file, so its size cannot be set", inode.id);
  }
  if (request.change.is_extension_only && request.change.size <= inode.contents.layout.size) {
    request.change.size.reset();
  }
  if (request.change.policy) {
    RIDGE_TRY(validate_policy(*request.change.policy, count_usable_domains(space.shard.get_map())));
  }
  RIDGE_TRY(check_open(space, context, inode, request.open));
  RIDGE_TRY(apply_attribute_change(context.caller, request.change, context.now, inode));
  return inode;
}

Result<InodeReply> store_changed_inode(Namespace& space, RequestContext& context,
                                       const SetAttributesRequest& request, Inode& inode) {
  if (const std::optional<uint64_t> size = request.change.size) {
    const bool is_truncating_open = *size == 0 && request.open.access != 0;
    RIDGE_TRY(space.files.truncate_file(context.transaction, inode, *size,
                                        is_truncating_open ? context.session_id : SessionId{}));
  }
  space.shard.get_inodes().store(context.transaction, inode);
  return open_inode(space, context, inode, request.open);
}

bool affects_other_partitions(const AttributeChange& change, const Inode& inode) {
  return inode.directory && inode.directory->partition_count > 0 &&
         (change.mode || change.user_id || change.group_id || change.policy);
}

Task<Status> plan_directory_update(Namespace& space, Plan& plan, SetAttributesRequest& request,
                                   DirectoryUpdate& update) {
  const BackgroundTransaction transaction(space.shard.get_leadership());
  RequestContext context{*transaction, plan.caller, request.header.session_id, WallTime{}};
  const Result<Inode> directory = load_changed_inode(space, context, request);
  if (!directory) co_return refuse_to_wait(space.shard, directory.error());
  update = get_shared_attributes(*directory);
  for (uint32_t index = 1; index < directory->directory->partition_count; ++index) {
    plan.changes[get_partition_shard(directory->id, index, space.shard_count)].directory_updates.push_back(
        update);
  }
  co_return {};
}

Task<Result<InodeReply>> update_partitioned_directory(Namespace& space, const Identity& identity,
                                                      SetAttributesRequest& request) {
  DirectoryUpdate update;
  const auto decide = [&](RequestContext& context) -> Result<InodeReply> {
    RIDGE_ASSIGN(Inode directory, load_changed_inode(space, context, request));
    if (get_shared_attributes(directory) != update) {
      return make_error(ErrorCode::kConflict, "directory inode {} was changed concurrently", directory.id);
    }
    return store_changed_inode(space, context, request, directory);
  };
  co_return co_await run_planned<InodeReply>(
      space.coordinator, identity, request.header, request.inode_id,
      [&](Plan& plan) { return plan_directory_update(space, plan, request, update); }, decide);
}

}  // namespace

Task<Result<InodeReply>> handle_set_attributes(Namespace& space, const Identity& identity,
                                               SetAttributesRequest request) {
  request.open.chunk_limit = 0;  // The reply is stored.
  const AuditScope audit_scope(space.shard, identity, request);
  bool needs_plan = false;
  const auto set_attributes = [&](RequestContext& context) -> Result<InodeReply> {
    RIDGE_ASSIGN(Inode inode, load_changed_inode(space, context, request));
    needs_plan = affects_other_partitions(request.change, inode);
    if (needs_plan) return Error{ErrorCode::kBusy, {}};
    return store_changed_inode(space, context, request, inode);
  };
  Result<InodeReply> reply = co_await space.shard.run_mutation<InodeReply>(identity, request.header,
                                                                           request.inode_id, set_attributes);
  if (needs_plan) reply = co_await update_partitioned_directory(space, identity, request);
  co_return reply;
}

}  // namespace ridge
