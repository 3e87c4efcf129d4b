#include "base/simulation_hooks.h"
#include "cluster/map_changes.h"
#include "layout/pools.h"
#include "meta/audit_scope.h"
#include "meta/leases/range_lease_service.h"
#include "meta/namespace/changes.h"
#include "meta/namespace/entries.h"
#include "meta/namespace/operations.h"
#include "meta/namespace/planning.h"
#include "meta/records.h"

namespace ridge {
namespace {

Status validate_request(const Namespace& services, const CreateRequest& request) {
  const bool is_regular = request.type == FileType::kRegular;
  const bool is_mode_valid =
      request.create_mode == CreateMode::kExclusive ||
      (request.create_mode == CreateMode::kReplace && request.type != FileType::kDirectory) ||
      (request.create_mode <= CreateMode::kUnnamed && is_regular);
  if (request.type > FileType::kBlockDevice || !is_mode_valid || (request.contents && !is_regular)) {
    return make_error(ErrorCode::kInvalidArgument, "file type {} does not allow create_mode {} or contents",
                      request.type, request.create_mode);
  }
  if (request.symlink_target.size() > kMaxPathLength) {
    return make_error(ErrorCode::kNameTooLong,
                      "a symbolic link's target of {} bytes is longer than the limit of {}",
                      request.symlink_target.size(), kMaxPathLength);
  }
  if (request.symlink_target.empty() == (request.type == FileType::kSymlink) ||
      request.symlink_target.find('\0') != std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a symbolic link, and nothing else, has a target, which is not empty and has no NUL");
  }
  if (!request.policy) return {};
  return check_policy_placement(*request.policy, services.shard.get_map());
}

Inode make_inode(InodeId inode_id, FileType type, WallTime now) {
  return {.id = inode_id, .type = type, .access_time = now, .modification_time = now, .change_time = now};
}

// Returns the new inode without its contents.
Inode make_requested_inode(const Caller& caller, const CreateRequest& request, const Attributes& directory,
                           InodeId inode_id, WallTime now) {
  Inode inode = make_inode(inode_id, request.type, now);
  set_initial_ownership(caller, directory, request.mode, inode);
  inode.modification_time = request.modification_time.value_or(now);
  inode.symlink_target = request.symlink_target;
  inode.device_number = request.device_number;
  if (request.type == FileType::kDirectory) {
    inode.directory = DirectoryState{.policy = request.policy.value_or(*directory.policy)};
  }
  if (request.create_mode == CreateMode::kUnnamed) {
    inode.is_linkable = true;
    inode.former_directory_id = request.directory_id;
  } else {
    inode.links.push_back({request.directory_id, request.name});
  }
  return inode;
}

// Stores an inode of this shard. The caller writes its name.
Result<InodeReply> store_new_inode(Namespace& services, RequestContext& context, CreateRequest& request,
                                   const Attributes& directory, InodeId inode_id) {
  if (request.type >= FileType::kCharacterDevice && !is_privileged(context.caller)) {
    return make_error(ErrorCode::kNotPermitted, "only root may create the device {}",
                      quote_name(request.name));
  }
  RIDGE_TRY(check_metadata_space(services.shard));
  Inode inode = make_requested_inode(context.caller, request, directory, inode_id, context.now);
  RIDGE_TRY(services.shard.get_quotas().check_owner_growth(context.transaction, inode, {.file_count = 1}));
  if (inode.type == FileType::kRegular) {
    if (request.open.should_keep_open) RIDGE_TRY(services.lifetime.register_session(context));
    RIDGE_TRY(services.files.create_file(context.transaction, inode,
                                         request.policy.value_or(*directory.policy), context.session_id,
                                         request.contents ? &*request.contents : nullptr));
  }
  InodeReply reply = open_inode(services, context, inode, request.open);
  reply.symlink_target.clear();  // The client has it, and the reply is stored.
  reply.is_created = true;
  reply.is_written = request.contents.has_value();
  services.shard.get_inodes().mark_as_new(inode_id);
  if (inode.links.empty()) {
    services.lifetime.release_unlinked(context.transaction, inode);
  } else {
    services.shard.get_inodes().store(context.transaction, inode);
  }
  return reply;
}

Result<InodeReply> open_existing(Namespace& services, RequestContext& context, CreateRequest& request,
                                 EntryRecord entry) {
  if (entry.is_directory()) return make_is_directory_error(request.name);
  if (get_shard_id(entry.inode_id) != services.shard.get_id()) return make_remote_reply(entry);
  RIDGE_ASSIGN(Inode inode, load_unlocked_inode(services.shard, context.transaction, entry.inode_id));
  RIDGE_TRY(check_open(services, context, inode, request.open));
  const bool should_change =
      inode.type == FileType::kRegular && (request.contents || request.should_truncate);
  if (should_change) {
    RIDGE_TRY(check_access(context.caller, inode, kWriteAccess));
    RIDGE_TRY(recall_range_leases(services.shard, context, inode.id, {0, kMaxFileSize}));
    if (request.contents) {
      request.contents->should_truncate = true;
      RIDGE_TRY(services.files.write_file(context.transaction, inode, context.session_id,
                                          std::move(*request.contents)));
    } else {
      RIDGE_TRY(services.files.truncate_file(context.transaction, inode, 0,
                                             request.open.access != 0 ? context.session_id : SessionId{}));
    }
    record_content_change(context.caller, context.now, inode);
    inode.modification_time =
        select_modification_time(context.caller, inode, request.modification_time, context.now);
    services.shard.get_inodes().store(context.transaction, inode);
  }
  InodeReply reply = open_inode(services, context, inode, request.open);
  reply.is_written = should_change && request.contents.has_value();
  return reply;
}

// The path of nearly every create: one read of the name, and one write each of the name and the inode.
Result<InodeReply> create_on_this_shard(Namespace& services, RequestContext& context, CreateRequest& request,
                                        bool& needs_plan) {
  RIDGE_TRY(validate_request(services, request));
  RIDGE_ASSIGN(NameSlot slot, find_name(services, context, request.directory_id, request.name));
  const bool is_named = request.create_mode != CreateMode::kUnnamed;
  if (slot.entry.exists() && is_named) {
    if (request.create_mode == CreateMode::kExclusive) return make_exists_error(request.name);
    if (request.create_mode == CreateMode::kOpenExisting)
      return open_existing(services, context, request, slot.entry);
    needs_plan = true;
    return Error{ErrorCode::kBusy, {}};
  }
  RIDGE_TRY(check_access(context.caller, *slot.directory, kWriteAccess | kExecuteAccess));
  RIDGE_TRY(
      services.shard.get_quotas().check_growth(context.transaction, request.directory_id, {.file_count = 1}));
  InodeId inode_id = request.reserved_id;
  // A mount sends a create with a reserved id outside the kernel's directory lock, for another thread.
  const SessionId claiming_session_id = inode_id == InodeId{} ? context.session_id : SessionId{};
  if (is_named)
    RIDGE_TRY(services.name_reservations.claim_name(context.transaction, slot.key, claiming_session_id));
  if (inode_id == InodeId{}) {
    inode_id = services.allocator.allocate_id(context.transaction, context.session_id);
  } else {
    RIDGE_TRY(services.allocator.claim_reserved_id(context.session_id, inode_id));
  }
  Result<InodeReply> reply =
      store_new_inode(services, context, request, get_attributes(*slot.directory), inode_id);
  if (reply.has_error_code(ErrorCode::kBusy) && request.reserved_id != InodeId{})
    services.allocator.release_reserved_id(context.session_id, inode_id);
  if (reply && is_named) write_name(services, context, std::move(slot), {inode_id, request.type});
  if (reply && request.should_reserve_ids)
    reply->first_reserved_id = services.allocator.reserve_ids(context.transaction, context.session_id);
  return reply;
}

struct PlannedInode {
  InodeId inode_id{};
  Attributes parent;
  DirectoryUpdate inherited;  // The parent's attributes at the time of the plan.
  Attributes attributes;      // Of a new directory.
};

InodeId allocate_planned_id(Namespace& services, SessionId session_id) {
  return services.allocator.allocate_id(*BackgroundTransaction(services.shard.get_leadership()), session_id);
}

Result<DirectoryUpdate> read_inherited_attributes(Namespace& services, Transaction& transaction,
                                                  InodeId directory_id) {
  RIDGE_ASSIGN(const Inode* directory, services.shard.get_inodes().load_directory(transaction, directory_id));
  return get_shared_attributes(*directory);
}

// For a directory, which may be on another shard, and for an inode that replaces another.
Task<Status> plan_create(Namespace& services, Plan& plan, const CreateRequest& request,
                         PlannedInode& planned) {
  RIDGE_CO_TRY(validate_request(services, request));
  const Link link{request.directory_id, request.name};
  RIDGE_CO_ASSIGN(const InspectEntryReply inspection, inspect_own_entry(services, plan, link));
  if (inspection.entry.exists() && request.create_mode == CreateMode::kExclusive) {
    co_return make_exists_error(request.name);
  }
  if (inspection.entry.is_directory()) co_return make_is_directory_error(request.name);
  RIDGE_CO_TRY(check_access(plan.caller, inspection.directory, kWriteAccess | kExecuteAccess));
  planned.parent = inspection.directory;
  RIDGE_CO_ASSIGN(planned.inherited,
                  read_inherited_attributes(services, *BackgroundTransaction(services.shard.get_leadership()),
                                            request.directory_id));
  if (request.type == FileType::kDirectory) {
    RIDGE_CO_TRY(check_metadata_space(services.shard));
    RIDGE_CO_ASSIGN(planned.inode_id,
                    co_await services.allocator.allocate_directory_id(request.directory_shard_id));
    Inode directory = make_requested_inode(plan.caller, request, planned.parent, planned.inode_id,
                                           get_runtime().get_wall_time());
    directory.directory->trash_retention = inspection.trash_retention;
    planned.attributes = get_attributes(directory);
    plan.changes[get_shard_id(planned.inode_id)].directory_creations.push_back({std::move(directory)});
  } else {
    planned.inode_id = allocate_planned_id(services, request.header.session_id);
  }
  plan_entry_change(services, plan, link, inspection, {planned.inode_id, request.type});
  co_return co_await plan_unlinking(services, plan, link, inspection);
}

Task<Result<InodeReply>> create_by_plan(Namespace& services, const Identity& identity,
                                        CreateRequest& request) {
  PlannedInode planned;
  const auto decide = [&](RequestContext& context) -> Result<InodeReply> {
    RIDGE_ASSIGN(const DirectoryUpdate inherited,
                 read_inherited_attributes(services, context.transaction, request.directory_id));
    if (inherited != planned.inherited && !RIDGE_IS_BUG_PLANTED("mkdir-inherits-before-commit"))
      return make_error(ErrorCode::kConflict, "directory inode {} was changed concurrently",
                        request.directory_id);
    if (request.type == FileType::kDirectory)
      return InodeReply{.attributes = planned.attributes, .is_created = true};
    RIDGE_TRY(services.shard.get_quotas().check_growth(context.transaction, request.directory_id,
                                                       {.file_count = 1}));
    CreateRequest copy = request;  // Its contents are consumed, and a conflict starts another attempt.
    return store_new_inode(services, context, copy, planned.parent, planned.inode_id);
  };
  co_return co_await run_planned<InodeReply>(
      services.coordinator, identity, request.header, request.directory_id,
      [&](Plan& plan) { return plan_create(services, plan, request, planned); }, decide);
}

Task<Status> plan_named_file(Namespace& services, Plan& plan, const Link& link, SessionId session_id,
                             InodeId& inode_id) {
  RIDGE_CO_ASSIGN(const InspectEntryReply inspection, co_await inspect_entry(services, plan, link));
  if (inspection.entry.exists()) co_return make_exists_error(link.name);
  inode_id = allocate_planned_id(services, session_id);
  plan_entry_change(services, plan, link, inspection, {inode_id, FileType::kRegular});
  co_return {};
}

}  // namespace

Status check_metadata_space(const Shard& shard) {
  const ClusterMap& map = shard.get_map();
  for (const MetaNodeId node_id : map.shards[to_integer(shard.get_id())].replicas) {
    const MetaNodeInfo& node = *find_meta_node(map, node_id);
    if (node.disk_state != MetaDiskState::kFull) continue;
    return make_error(ErrorCode::kNoSpace,
                      "the metadata disk of {} is full; delete files, or enlarge that disk", node.name);
  }
  return {};
}

Task<Result<InodeReply>> handle_create(Namespace& services, const Identity& identity, CreateRequest& request,
                                       ReplyBarrier& barrier) {
  request.open.chunk_limit = 0;  // The reply is stored.
  const AuditScope audit_scope(services.shard, identity, request);
  if (services.entry_repairer.is_scan_pending())
    RIDGE_CO_TRY(co_await services.entry_repairer.repair_name({request.directory_id, request.name}));
  if (request.type != FileType::kDirectory) {
    bool needs_plan = false;
    Result<InodeReply> reply = co_await services.shard.run_mutation<InodeReply>(
        identity, request.header, request.directory_id,
        [&](RequestContext& context) { return create_on_this_shard(services, context, request, needs_plan); },
        &barrier);
    if (!needs_plan) co_return reply;
  }
  co_return co_await create_by_plan(services, identity, request);
}

Task<Result<std::string>> Namespace::create_named_file(const Identity& identity, const RequestHeader& header,
                                                       InodeId subject_id, const Link& link, Body body) {
  InodeId inode_id{};
  const auto decide = [&](RequestContext& context) {
    Inode inode = make_inode(inode_id, FileType::kRegular, context.now);
    inode.links.push_back(link);
    Result<std::string> reply = body(context, inode);
    if (reply) shard.get_inodes().store(context.transaction, inode);
    return reply;
  };
  co_return co_await coordinator.run(
      identity, header, subject_id,
      [&](Plan& plan) { return plan_named_file(*this, plan, link, header.session_id, inode_id); }, decide);
}

Result<InodeReply> Namespace::create_unnamed_file(RequestContext& context, InodeId directory_id,
                                                  const OpenOptions& open,
                                                  absl::FunctionRef<void(Inode&)> set_contents) {
  RIDGE_TRY(check_metadata_space(shard));
  RIDGE_TRY(lifetime.register_session(context));
  Inode inode = make_inode(allocator.allocate_id(context.transaction, context.session_id), FileType::kRegular,
                           context.now);
  set_initial_ownership(context.caller, {}, 0600, inode);
  inode.is_linkable = true;
  inode.former_directory_id = directory_id;
  set_contents(inode);
  InodeReply reply = open_inode(*this, context, inode, open);
  reply.is_created = true;
  lifetime.release_unlinked(context.transaction, inode);
  return reply;
}

}  // namespace ridge
