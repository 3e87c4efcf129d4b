#include "base/format_version.h"
#include "meta/intent_locks.h"
#include "meta/leases/range_lease_service.h"
#include "meta/lifecycle/lifecycle_index.h"
#include "meta/namespace/entries.h"
#include "meta/namespace/operations.h"
#include "meta/quota/quota_enforcer.h"
#include "meta/records.h"

namespace ridge {
namespace {

// A larger directory gets no new name set, because listing it would delay the shard.
constexpr uint64_t kMaxNameSetEntryCount = 2048;

bool can_lease_directory(Shard& shard, const Caller& caller, const Inode& directory) {
  if (directory.directory->partition_count > 0 ||
      !check_access(caller, directory, kReadAccess | kExecuteAccess))
    return false;
  // A prepared transaction has already recalled the leases.
  return check_entries_unlocked(shard, directory.id) || !shard.get_intent_locks().take_wait_request();
}

// True for a removed file that quotas no longer count, because it was closed.
bool has_ended_charge(const Shard& shard, const Inode& inode) {
  return inode.links.empty() && !inode.is_linkable && inode.size_at_unlink > 0 &&
         is_feature_enabled(Feature::kFormatVersion6, shard.get_map().format_version);
}

std::optional<LeaseGrant> lease_inode(Shard& shard, RequestContext& context, const Inode& inode,
                                      const OpenOptions& open, bool allows_open) {
  if (!open.should_lease || (open.access & kWriteAccess) != 0) return std::nullopt;
  LeaseTable& leases = shard.get_leases();
  std::optional<LeaseGrant> lease;
  if (inode.directory && open.has_kernel_cache)
    lease = leases.grant_lease(context, {inode.id, LeaseKind::kPermissions}, open.has_kernel_cache);
  if (lease) lease->covers_permissions = true;
  // Each mount walks through the directory, and its next new name would recall them all.
  const bool is_stable = open.has_kernel_cache && !leases.is_recent_change(inode.change_time, context.now);
  if (inode.directory &&
      (!(open.should_lease_directory || is_stable) || !can_lease_directory(shard, context.caller, inode)))
    return lease;
  if (const auto inode_lease = leases.grant_lease(context, {inode.id}, open.has_kernel_cache, allows_open)) {
    if (!lease) lease = inode_lease;
    lease->covers_inode = true;
  }
  return lease;
}

Result<InodeReply> load_and_open(Namespace& services, const Identity& identity, RequestContext& context,
                                 InodeId inode_id, OpenOptions open, uint64_t last_lock_sequence) {
  RIDGE_ASSIGN(Inode inode, load_unlocked_inode(services.shard, context.transaction, inode_id));
  if ((open.should_watch_owner || open.has_kernel_cache) && needs_owner_watch(inode.type))
    services.shard.get_leases().get_owner_watches().add_watch(inode_id, context.session_id);
  const bool has_contents = inode.type == FileType::kRegular && services.shard.get_inodes().check_file(inode);
  if (open.is_optional && (!has_contents || !check_access(context.caller, inode, open.access)))
    open = {.should_lease = open.should_lease, .has_kernel_cache = open.has_kernel_cache};
  RIDGE_TRY(check_open(services, context, inode, open));
  // Other shards read only owners and parents, possibly for the transaction that holds the lock.
  if (context.session_id != SessionId{})
    RIDGE_TRY(check_directory_attributes(services.shard, inode, last_lock_sequence));
  // Repeated stat(2) calls must not keep a file from expiring. An open under a lease would restore no charge.
  const bool allows_open =
      !services.lifetime.is_orphan(inode_id) &&
      (open.is_use() || !services.shard.get_lifecycle().get_uses().is_awaiting_expiry(inode_id));
  if (!allows_open && open.access != 0) open.should_lease = false;
  const std::optional<LeaseGrant> lease = lease_inode(services.shard, context, inode, open, allows_open);
  if (lease && allows_open && has_contents && check_access(context.caller, inode, kReadAccess)) {
    RIDGE_TRY(services.lifetime.register_session(context));
    services.lifetime.record_lease(context, inode_id);
    open.access |= kReadAccess;
  }
  if (restore_charge(services.shard, inode, open))
    services.shard.get_inodes().store_layout(context.transaction, inode);
  InodeReply reply = open_inode(services, context, inode, open);
  if (lease && reply.layout && (open.access & kReadAccess) != 0 && open.chunk_limit == 0)
    reply.chunks = services.files.list_chunks(context.transaction, inode, 1);
  reply.lease = lease;
  reply.has_no_xattrs =
      lease && inode.xattr_list_size == 0 && inode.acl_entries.empty() && !inode.default_acl;
  services.shard.add_read_capabilities(identity, inode.user_id, reply.chunks);
  return reply;
}

}  // namespace

Result<Inode> load_unlocked_inode(Shard& shard, Transaction& transaction, InodeId inode_id) {
  RIDGE_TRY(shard.get_intent_locks().check_inode(inode_id));
  return hide_trashed_inode(shard.get_inodes().load(transaction, inode_id));
}

Status check_open(Namespace& services, RequestContext& context, const Inode& inode, const OpenOptions& open) {
  if (open.access != 0 && inode.type == FileType::kRegular)
    RIDGE_TRY(services.shard.get_inodes().check_file(inode));
  if (inode.directory && (open.access & kWriteAccess) != 0 && open.should_keep_open) {
    return make_error(ErrorCode::kIsDirectory, "inode {} is a directory", inode.id);
  }
  RIDGE_TRY(check_access(context.caller, inode, open.access));
  if (!open.should_keep_open || inode.type != FileType::kRegular) return {};
  // Without `access`, a mount renews the content lease of a file that it has open. Its reads need that.
  if (open.access != 0 && has_ended_charge(services.shard, inode))
    RIDGE_TRY(services.shard.get_quotas().check_uncharged_bytes(context.transaction, inode));
  return services.lifetime.register_session(context);
}

bool restore_charge(const Shard& shard, Inode& inode, const OpenOptions& open) {
  if (!open.should_keep_open || !has_ended_charge(shard, inode)) return false;
  inode.size_at_unlink = 0;
  return true;
}

InodeReply open_inode(Namespace& services, RequestContext& context, const Inode& inode,
                      const OpenOptions& open) {
  InodeReply reply{.attributes = get_attributes(inode), .symlink_target = inode.symlink_target};
  if (inode.directory) reply.charged_xattr_bytes = inode.charged_xattr_bytes;
  if (inode.type != FileType::kRegular) return reply;
  services.shard.get_file_reads().record_read(inode.id, context.session_id);
  if (open.is_use()) services.shard.get_lifecycle().get_uses().record_use(context.transaction, inode.id);
  if (open.should_keep_open) services.lifetime.record_open(context, inode.id, open);
  if (open.should_lease_whole_file && open.should_keep_open && (open.access & kWriteAccess) != 0) {
    // An empty range conflicts with no lease.
    const LeaseRangeReply lease = expect_value(
        lease_range(services.shard, context, {.inode_id = inode.id, .open_number = open.open_number}));
    reply.lease_incarnation = lease.incarnation;
    if (lease.has_whole_file) reply.whole_file_open_number = open.open_number;
  }
  if (context.caller.is_user_key) {
    const Identity holder = make_capability_holder(context.caller);
    const CapabilityAuthority& capabilities = services.shard.get_capabilities();
    reply.reference_capability = capabilities.issue_reference_capability(holder, inode.id);
    if (open.should_keep_open && (open.access & kWriteAccess) != 0)
      reply.open_capability = capabilities.issue_open_capability(holder, inode.id);
    if ((open.access & kReadAccess) != 0)
      reply.lookup_capability = capabilities.issue_lookup_capability(holder, inode.id);
  }
  if (open.access != 0) reply.layout = redact_layout(context.caller, inode.contents.layout);
  if ((open.access & kWriteAccess) != 0 ||
      (open.should_report_quota_room && check_content_access(context.caller, inode, kWriteAccess))) {
    QuotaEnforcer& quotas = services.shard.get_quotas();
    if (is_feature_enabled(Feature::kFormatVersion6, services.shard.get_map().format_version))
      reply.quota_room_bytes = quotas.get_reserved_room(context.transaction, inode);
    else
      reply.is_at_quota = quotas.is_known_to_lack_room(context.transaction, inode, kMinQuotaRoomBytes);
  }
  if ((open.access & kReadAccess) != 0 && open.chunk_limit > 0) {
    reply.chunks = services.files.list_chunks(context.transaction, inode, open.chunk_limit);
  }
  return reply;
}

Task<Result<InodeReply>> handle_lookup(Namespace& services, const Identity& identity, LookupRequest& request,
                                       ReplyBarrier& barrier) {
  if (services.entry_repairer.is_scan_pending())
    RIDGE_CO_TRY(co_await services.entry_repairer.repair_name({request.directory_id, request.name}));
  const uint64_t last_lock_sequence = services.shard.get_intent_locks().get_last_lock_sequence();
  const auto look_up = [&](RequestContext& context) -> Result<InodeReply> {
    RIDGE_ASSIGN(const NameSlot slot, find_name(services, context, request.directory_id, request.name));
    if (!slot.entry.exists()) {
      if (request.open.should_reserve_name && check_access(context.caller, *slot.directory, kWriteAccess))
        RIDGE_TRY(services.name_reservations.reserve_name(context.transaction, slot.key, context.session_id));
      return make_not_found_error(request.name);
    }
    const LeaseKey names_key{request.directory_id, LeaseKind::kPresentNames};
    // While names are being removed, a lookup often precedes an unlink, which would recall the file's lease.
    if ((!services.shard.get_leases().can_grant(names_key) && !slot.entry.is_directory()) ||
        services.entry_repairer.is_scan_pending())
      request.open.should_lease = false;
    const bool is_remote = get_shard_id(slot.entry.inode_id) != services.shard.get_id();
    Result<InodeReply> reply = is_remote ? make_remote_reply(slot.entry)
                                         : load_and_open(services, identity, context, slot.entry.inode_id,
                                                         request.open, last_lock_sequence);
    if (!reply || !request.open.should_lease) return reply;
    if (auto lease =
            services.shard.get_leases().grant_lease(context, names_key, request.open.has_kernel_cache)) {
      if (!reply->lease) reply->lease = lease;
      reply->lease->covers_name = true;
    }
    return reply;
  };
  co_return co_await services.shard.run_read<InodeReply>(identity, request.header, request.directory_id,
                                                         look_up, &barrier);
}

Task<Result<InodeReply>> handle_get_inode(Namespace& services, const Identity& identity,
                                          GetInodeRequest request) {
  const uint64_t last_lock_sequence = services.shard.get_intent_locks().get_last_lock_sequence();
  co_return co_await services.shard.run_read<InodeReply>(
      identity, request.header, request.inode_id, [&](RequestContext& context) {
        return load_and_open(services, identity, context, request.inode_id, request.open, last_lock_sequence);
      });
}

Task<Result<PartitionTimes>> handle_get_partition_times(Namespace& services, const Identity& identity,
                                                        GetPartitionTimesRequest request) {
  const uint64_t last_lock_sequence = services.shard.get_intent_locks().get_last_lock_sequence();
  const auto get_times = [&](RequestContext& context) -> Result<PartitionTimes> {
    RIDGE_ASSIGN(const Inode inode,
                 load_unlocked_inode(services.shard, context.transaction, request.inode_id));
    if (!inode.directory)
      return make_error(ErrorCode::kNotDirectory, "inode {} is not a directory", inode.id);
    RIDGE_TRY(check_directory_attributes(services.shard, inode, last_lock_sequence));
    return PartitionTimes{inode.modification_time, inode.change_time, inode.directory->time_assignment_count,
                          inode.directory->has_entry_time};
  };
  co_return co_await services.shard.run_read<PartitionTimes>(identity, request.header, request.inode_id,
                                                             get_times);
}

Task<Result<LeaseNameSetReply>> handle_lease_name_set(Namespace& services, const Identity& identity,
                                                      LeaseNameSetRequest request) {
  const InodeId directory_id = request.directory_id;
  const uint64_t name_set_id = request.header.name_set_id;
  if (name_set_id == 0) co_return Error{ErrorCode::kInvalidArgument, "name_set_id must not be zero"};
  const auto lease_name_set = [&](RequestContext& context) -> Result<LeaseNameSetReply> {
    RIDGE_ASSIGN(const Inode* directory, load_partition(services.shard, context.transaction, directory_id));
    RIDGE_TRY(check_access(context.caller, *directory, kReadAccess | kExecuteAccess));
    RIDGE_TRY(check_entries_unlocked(services.shard, directory_id));
    LeaseTable& leases = services.shard.get_leases();
    const uint64_t leased_id = leases.find_name_set_id(context, directory_id);
    const bool is_extension = request.is_extension && leased_id == name_set_id;
    LeaseNameSetReply reply;
    if (leased_id > name_set_id || directory->directory->partition_count > 0 ||
        (!is_extension && directory->directory->entry_count > kMaxNameSetEntryCount)) {
      return reply;
    }
    reply.lease =
        leases.grant_lease(context, {directory_id, LeaseKind::kAbsentNames}, request.has_kernel_cache);
    if (!reply.lease || is_extension) return reply;
    scan_entries(context.transaction, directory_id, {},
                 [&](DirectoryCursor position, std::string_view, EntryRecord) {
                   reply.name_hashes.push_back(position);
                   return true;
                 });
    return reply;
  };
  co_return co_await services.shard.run_read<LeaseNameSetReply>(identity, request.header, directory_id,
                                                                lease_name_set);
}

Task<Result<GetLinksReply>> handle_get_links(Namespace& services, const Identity& identity,
                                             GetLinksRequest request) {
  const auto get_links = [&](RequestContext& context) -> Result<GetLinksReply> {
    // After an override, an inode in the trash can have an entry on another shard.
    RIDGE_TRY(services.shard.get_intent_locks().check_inode(request.inode_id));
    RIDGE_ASSIGN(const Inode inode, services.shard.get_inodes().load(context.transaction, request.inode_id));
    return GetLinksReply{{inode.links.begin(), inode.links.end()}};
  };
  co_return co_await services.shard.run_read<GetLinksReply>(identity, request.header, request.inode_id,
                                                            get_links);
}

}  // namespace ridge
