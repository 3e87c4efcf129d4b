#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>
#include <fcntl.h>
#include <sys/xattr.h>

#include "admin/usage.h"
#include "base/simulation_hooks.h"
#include "client/namespace/directory_times.h"
#include "vfs/fence_query.h"
#include "vfs/operations.h"
#include "vfs/queries.h"

namespace ridge {
namespace {

bool reply_with_attributes(Request& request, const Attributes& attributes, bool may_lease = false) {
  request.get_context().refresher.record_reported_size(attributes);
  request.get_context().special_inodes.update_attributes(attributes);
  if (const std::optional<TimePoint> deadline =
          may_lease ? request.get_context().kernel_leases.lease_attributes(request.get_node_id(), attributes)
                    : std::nullopt)
    return request.reply(&KernelChannel::send_leased_attributes, attributes, *deadline);
  return request.reply(&KernelChannel::send_attributes, attributes);
}

// Ends a rename into a removed directory, and so its retry.
Error fail_rename(const Request& request) {
  if (!request.has_replied()) request.get_context().retries.erase(request.get_thread_id());
  return Error{ErrorCode::kNotFound, "the directory of the rename's target was removed"};
}

// Returns true for the first getattr of the directory that the thread's retry has looked up.
bool take_getattr_of_retry(const Request& request) {
  if (!request.is_directory_of_retry() || request.has_replied()) return false;
  Retry retry = *request.find_retry();
  const bool is_first = !std::exchange(retry.has_fetched_directory, true);
  request.get_context().retries.insert(request.get_thread_id(), retry);
  return is_first;
}

// Returns nullopt if the caller should get ESTALE, after which the kernel repeats its path lookup.
Task<std::optional<Attributes>> find_removed_attributes(Request& request, bool is_getattr_of_retry) {
  const Attributes* recorded = request.get_context().directory_nodes.find_attributes(request.get_node_id());
  if (recorded == nullptr) co_return std::nullopt;
  Attributes attributes = *recorded;
  // The stat of a path takes effect at its lookup.
  if (!co_await request.get_inspector().is_descriptor_call(request.get_thread_id())) {
    if (is_getattr_of_retry) co_return attributes;
    co_return co_await find_removed_directory(request);
  }
  attributes.link_count = 0;
  co_return attributes;
}

// For a removed directory. A rename whose second path starts there has to fail in the permission check. The
// kernel would take the ENOENT of the target's lookup for a free name, and could then find a cycle.
Task<Status> check_rename_start(const Request& request, InodeId inode_id) {
  if (request.has_replied()) co_return {};
  const std::optional<PathCall> call =
      co_await request.get_inspector().inspect_path_call(request.get_thread_id());
  if (!call || call->kind != PathCallKind::kRename || call->new_path.start_id != inode_id) co_return {};
  co_return fail_rename(request);
}

// For a request on a directory. True if its reply needs no current times and counts.
Task<bool> is_permission_check(Request& request) {
  MountContext& context = request.get_context();
  // Without leases the WalkTracker answers the checks of the calls that return times.
  if (!request.get_namespace().get_leases().is_enabled() || request.has_replied())
    co_return !co_await context.inspector.may_return_times(request.get_thread_id());
  co_return co_await context.permission_checks.is_permission_check(
      request.get_thread_id(), context.directory_nodes.get_name(request.get_node_id()));
}

// Unlike NamespaceClient::get_inode(), it uses the leases of all users.
Task<std::optional<Attributes>> find_leased_attributes(Request& request, InodeId inode_id) {
  MountContext& context = request.get_context();
  LeaseCache& leases = request.get_namespace().get_leases();
  if (!leases.is_enabled()) co_return std::nullopt;
  if (context.directory_nodes.find_attributes(request.get_node_id()) != nullptr && !request.has_replied() &&
      leases.find_permissions(inode_id) == nullptr)
    co_await context.path_renewer.renew_path(request.get_thread_id(), request.get_credentials());
  // It also renews the directory's leases in the background.
  const bool has_permissions = leases.find_permissions(inode_id) != nullptr;
  const Attributes* attributes = leases.find_attributes(inode_id);
  if (attributes == nullptr && has_permissions && !request.has_replied() &&
      co_await is_permission_check(request)) {
    RIDGE_RECORD_BRANCH("getattr answered from leased permissions");
    attributes = leases.find_permissions(inode_id);
  }
  co_return attributes == nullptr ? std::nullopt : std::optional(*attributes);
}

Task<Result<Attributes>> fetch_saved_attributes(Request& request, InodeId inode_id) {
  const SpecialInodeTable& special_inodes = request.get_context().special_inodes;
  const bool is_getattr_of_retry = take_getattr_of_retry(request);
  if (const std::optional<Attributes> attributes = co_await find_leased_attributes(request, inode_id)) {
    RIDGE_CO_TRY(co_await request.get_client().wait_for_concurrent_commit(*attributes));
    co_return *attributes;
  }
  const bool follows_lookup = special_inodes.has_recent_lookup(inode_id);
  Result<InodeReply> result = co_await request.get_namespace().get_inode(request.get_credentials(), inode_id);
  if (result && result->attributes.partition_count > 0 && !co_await is_permission_check(request)) {
    const Status status = co_await merge_partition_times(request.get_client().get_shard_caller(),
                                                         request.get_credentials(), result->attributes);
    if (!status.has_error_code(ErrorCode::kNotFound)) RIDGE_CO_TRY(status);
    // Another directory may have taken its name.
    if (!status) result = Error{ErrorCode::kStaleHandle, status.error().message};
  }
  if (result.has_error_code(ErrorCode::kStaleHandle)) {
    RIDGE_CO_TRY(co_await check_rename_start(request, inode_id));
    if (const std::optional<Attributes> directory =
            co_await find_removed_attributes(request, is_getattr_of_retry))
      co_return *directory;
    if (auto attributes = special_inodes.find_attributes(inode_id)) {
      // The stat of a path takes effect at its lookup, when the inode still had that name.
      if (!follows_lookup || co_await request.get_inspector().is_descriptor_call(request.get_thread_id()))
        attributes->link_count = 0;
      co_return *attributes;
    }
  }
  RIDGE_CO_ASSIGN(InodeReply reply, std::move(result));
  RIDGE_CO_TRY(co_await request.get_client().wait_for_concurrent_commit(reply.attributes));
  co_return reply.attributes;
}

Task<Result<Attributes>> fetch_attributes(Request& request, InodeId inode_id, bool is_inode_locked) {
  RIDGE_CO_ASSIGN(Attributes result, co_await fetch_saved_attributes(request, inode_id));
  InodeRefresher& refresher = request.get_context().refresher;
  if (!is_inode_locked && result.type == FileType::kRegular) {
    Attributes attributes = result;
    request.get_client().apply_buffered_writes(attributes);
    co_await refresher.prepare_stat_reply(inode_id, attributes.size);
  }
  if (!refresher.is_refresh_thread(request.get_thread_id()))
    co_await refresher.wait_for_repeated_refresh(inode_id);
  request.get_client().apply_buffered_writes(result);
  co_return result;
}

// Returns the attributes for the permission checks of a refresh, which must not depend on other shards.
std::optional<Attributes> make_placeholder_attributes(MountContext& context, InodeId inode_id,
                                                      pid_t thread_id) {
  if (inode_id == InodeRefresher::kDirectoryId) return InodeRefresher::get_directory_attributes();
  if (inode_id == kRootInode ? !context.refresher.is_refresh_thread(thread_id)
                             : !context.refresher.is_drop_thread(thread_id))
    return std::nullopt;
  if (inode_id == kRootInode && context.refresher.get_root_attributes())
    return context.refresher.get_root_attributes();
  return context.page_cache.prepare_placeholder_reply(inode_id);
}

Task<Result<std::optional<Attributes>>> find_walked_attributes(Request& request, InodeId inode_id) {
  MountContext& context = request.get_context();
  if (context.refresher.is_refresh_thread(request.get_thread_id())) co_return std::optional<Attributes>();
  const Attributes* recorded = context.directory_nodes.find_attributes(request.get_node_id());
  if (recorded != nullptr && context.directory_refresher.is_helper_thread(request.get_thread_id()))
    co_return std::optional(*recorded);
  const auto read_credentials = [&request] { return request.get_user_credentials(); };
  co_return co_await context.walks.handle_getattr({request.get_thread_id(), request.get_node_id()}, inode_id,
                                                  read_credentials);
}

// Returns once the kernel can check no older permissions of a directory than those of the result.
Task<Result<Attributes>> fetch_checked_attributes(Request& request, InodeId inode_id, bool is_inode_locked) {
  MountContext& context = request.get_context();
  DirectoryNodes& nodes = context.directory_nodes;
  const NodeId node_id = request.get_node_id();
  while (true) {
    const uint64_t record_count = nodes.get_record_count();
    RIDGE_CO_ASSIGN(const Attributes attributes,
                    co_await fetch_attributes(request, inode_id, is_inode_locked));
    if (attributes.type != FileType::kDirectory) co_return attributes;
    const auto is_recorded = [&] {
      const Attributes* recorded = nodes.find_attributes(node_id);
      return recorded == nullptr || get_permissions(*recorded) == get_permissions(attributes);
    };
    nodes.record_attributes(node_id, attributes, record_count);
    co_await context.walks.wait_for_checks(node_id);
    if (!is_recorded()) continue;
    if (inode_id == kRootInode) co_await context.refresher.prepare_root_reply(attributes);
    co_await context.directory_refresher.refresh_node(node_id, request.get_thread_id());
    if (is_recorded()) co_return attributes;
  }
}

Task<Status> handle_getattr(Request& request, InodeId inode_id, bool is_inode_locked) {
  request.mark_as_repeatable();
  MountContext& context = request.get_context();
  const pid_t thread_id = request.get_thread_id();
  context.rename_races.record_getattr(thread_id);
  if (is_inode_locked) context.refresher.handle_locked_getattr(thread_id);
  if (const std::optional<Attributes> placeholder =
          make_placeholder_attributes(context, inode_id, thread_id)) {
    request.reply(&KernelChannel::send_attributes, *placeholder);
    co_return {};
  }
  RIDGE_CO_TRY(take_create_error(request));
  co_await context.rename_cycles.prepare_getattr(thread_id, request.get_node_id());
  // A retry that has failed earlier leaves its mark to the thread's next call.
  if (context.rename_cycles.take_removed_parent(thread_id, request.get_node_id()) && request.is_retry() &&
      co_await context.inspector.may_rename(thread_id))
    co_return fail_rename(request);
  RIDGE_CO_ASSIGN(const std::optional<Attributes> walked, co_await find_walked_attributes(request, inode_id));
  if (walked && walked->type == FileType::kDirectory) {
    if (!context.rename_cycles.is_counting_requests(thread_id)) context.walks.enable_inline_steps(thread_id);
    request.reply(&KernelChannel::send_attributes, *walked);
    co_return {};
  }
  co_await context.kernel_leases.get_names().wait_for_outdated_names(inode_id);
  if (context.directory_nodes.find_attributes(request.get_node_id()) != nullptr)
    co_await context.rename_races.prepare_permission_check(thread_id);
  context.page_cache.get_forced_sizes().record_thread_request(inode_id, thread_id);
  // The getattr of an open file also has to update the kernel's size.
  if (walked && !context.page_cache.is_open(inode_id) && try_repeat_attributes(context, *walked)) {
    co_await context.link_counts.wait_for_decrement(*walked);
    co_await context.refresher.prepare_stat_reply(inode_id, walked->size);
    co_await context.page_cache.prepare_attribute_reply(*walked);
    reply_with_attributes(request, *walked);
    co_return {};
  }
  if (const std::optional<Attributes> opened = co_await find_opened_attributes(request, inode_id)) {
    co_await context.link_counts.wait_for_decrement(*opened);
    co_await context.page_cache.prepare_attribute_reply(*opened);
    reply_with_attributes(request, *opened);
    co_return {};
  }
  if (is_inode_locked) context.page_cache.get_forced_sizes().record_locked_request(inode_id);
  const bool is_refresh = context.refresher.is_refresh_thread(thread_id);
  RIDGE_CO_ASSIGN(const Attributes attributes,
                  co_await fetch_checked_attributes(request, inode_id, is_inode_locked || is_refresh));
  // The kernel checks its earlier permissions if it discards this reply.
  if (!is_inode_locked && !is_refresh &&
      ((co_await context.link_counts.wait_for_decrement(attributes) &&
        context.refresher.has_reported_other_permissions(attributes)) ||
       context.lookup_opens.has_repeated_other_permissions(attributes))) {
    context.refresher.record_reported_size(attributes);
    co_await context.refresher.refresh_with_timeout(inode_id);
    context.lookup_opens.erase_repeated_permissions(inode_id);
  }
  // This is the only request of chdir(2). A working directory must get no alias.
  if (attributes.type == FileType::kDirectory && context.directory_nodes.uses_aliases() &&
      co_await context.inspector.is_changing_directory(thread_id)) {
    context.directory_nodes.mark_as_working_directory(request.get_node_id());
  }
  // lseek(2) returns the kernel's size. The kernel discards this reply if it applies another one first, and
  // that one may be older.
  if (is_inode_locked && !is_refresh && context.refresher.find_reported_size(inode_id) != attributes.size &&
      !RIDGE_IS_BUG_PLANTED("seek-returns-old-size"))
    co_await context.refresher.refresh_inode(inode_id);
  // A mapping or a splice must reach the size that stat(2) has returned.
  if (!is_inode_locked && !is_refresh && context.page_cache.is_open(inode_id))
    co_await context.refresher.ensure_kernel_size(inode_id, attributes.size, thread_id);
  co_await context.page_cache.prepare_attribute_reply(attributes);
  // A writer's size needs the locked getattr of each refresh.
  reply_with_attributes(request, attributes,
                        /*may_lease=*/!is_refresh && !context.page_cache.has_writer(inode_id) &&
                            !context.refresher.has_reported_other_permissions(attributes));
  co_return {};
}

Task<Result<Attributes>> change_attributes(Request& request, InodeId inode_id,
                                           const AttributeChange& change) {
  const auto commit = request.get_context().attribute_commits.add_request(to_integer(inode_id));
  if (change.size == 0 && !change.is_open_for_writing) {
    RIDGE_CO_ASSIGN(const std::optional<Attributes> truncated,
                    co_await truncate_opened_file(request, inode_id));
    if (truncated) co_return *truncated;
  }
  if (change.size) request.get_context().page_cache.drop_truncated_pages(inode_id, *change.size);
  Result<Attributes> attributes =
      co_await request.get_client().set_attributes(request.get_credentials(), inode_id, change);
  if (!attributes.has_error_code(ErrorCode::kStaleHandle)) co_return attributes;
  if (const std::optional<Attributes> directory = co_await find_removed_directory(request))
    co_return change_unlinked_attributes(*directory, change);
  co_return request.get_context().special_inodes.change_unlinked_inode(inode_id, change);
}

// Request::begin_file_change() for a truncation. The kernel holds back the file's write-back until the reply,
// and an earlier change can need that to update the pages. So only its commit is awaited without a timeout.
Task<> begin_truncation(Request& request, InodeId inode_id) {
  constexpr Duration kPageUpdateTimeout = 3s;
  TaskGroup earlier_changes;
  earlier_changes.spawn(request.begin_file_change(inode_id));
  if (earlier_changes.size() == 0) co_return;
  co_await request.get_context().attribute_commits.wait_for_requests(to_integer(inode_id));
  co_await with_timeout(kPageUpdateTimeout, earlier_changes.join());
}

Task<Status> handle_setattr(Request& request, InodeId inode_id, AttributeChange change) {
  MountContext& context = request.get_context();
  // A later write-back of earlier stores would replace the time and clear the set-id bits, and new readers
  // would get the overwritten bytes.
  if ((change.modification_time || change.mode || change.group_id) && !change.size)
    co_await context.page_cache.write_back_pages(inode_id);
  const auto tracking = context.page_cache.track_locked_request(inode_id);
  co_await (change.size ? begin_truncation(request, inode_id) : request.begin_file_change(inode_id));
  RIDGE_CO_TRY(request.check_not_abandoned());
  ForcedSizeTracker::Scope scope(context.page_cache.get_forced_sizes(), inode_id);
  const OwnerWatcher::Setattr setattr{request.get_node_id(), request.get_thread_id(),
                                      request.get_directory_record_count(),
                                      context.owners.get_change_count()};
  RIDGE_CO_ASSIGN(const Attributes attributes, co_await change_attributes(request, inode_id, change));
  if (attributes.type == FileType::kRegular) {
    if (change.changes_permissions()) context.lookup_opens.erase_repeated_permissions(inode_id);
    co_await reply_with_forced_size(
        request, scope, change.size ? ForcedReplyKind::kTruncation : ForcedReplyKind::kAttributeChange,
        attributes, change.size.value_or(0));
  } else {
    reply_with_attributes(request, co_await context.owners.prepare_setattr_reply(setattr, attributes));
  }
  co_return {};
}

// After an asynchronous write past its cached size has failed, the kernel truncates the file to that size,
// which may lack other clients' saves. Its request equals that of ftruncate(2).
Task<Result<bool>> may_be_write_rollback(Request& request, InodeId inode_id, uint64_t handle_id,
                                         uint64_t size) {
  MountContext& context = request.get_context();
  if (handle_id == kNoHandleId) co_return false;
  const bool has_failed_write = std::exchange(context.files.get(handle_id)->has_failed_write, false);
  const TruncationCall call = co_await context.inspector.inspect_truncation_call(request.get_thread_id());
  if (call != TruncationCall::kIoUring && (call == TruncationCall::kFtruncate || !has_failed_write))
    co_return call == TruncationCall::kIoSubmit;
  RIDGE_CO_ASSIGN(const uint64_t kernel_size, co_await context.refresher.read_kernel_size(inode_id));
  co_return size == kernel_size;
}

Task<Status> handle_truncate(Request& request, InodeId inode_id, uint64_t handle_id, AttributeChange change) {
  MountContext& context = request.get_context();
  const InodeRefresher::ResizeScope scope(context.refresher, inode_id);
  const auto tracking = context.page_cache.track_truncation(inode_id);
  context.refresher.record_resize(inode_id);
  change.should_clear_set_id_bits =
      request.is_from_root() && request.get_inspector().lacks_set_id_capability(request.get_thread_id());
  RIDGE_CO_ASSIGN(const bool may_be_rollback,
                  co_await may_be_write_rollback(request, inode_id, handle_id, *change.size));
  if (!may_be_rollback) co_return co_await handle_setattr(request, inode_id, change);
  ForcedSizeTracker::Scope reply_scope(context.page_cache.get_forced_sizes(), inode_id);
  RIDGE_CO_ASSIGN(const Attributes attributes,
                  co_await fetch_attributes(request, inode_id, /*is_inode_locked=*/true));
  // The kernel ignores the result of a rollback.
  if (attributes.size != *change.size) {
    co_return make_error(
        ErrorCode::kIo,
        "inode {} has size {}, and is not truncated to its cached size {} after a failed write", inode_id,
        attributes.size, *change.size);
  }
  co_await reply_with_forced_size(request, reply_scope, ForcedReplyKind::kTruncation, attributes,
                                  *change.size);
  co_return {};
}

Task<Status> handle_statfs(Request& request, InodeId inode_id) {
  const SpaceReport report =
      co_await measure_space(request.get_client().get_connection(), request.get_credentials(), inode_id);
  request.reply(&KernelChannel::send_space, report);
  co_return {};
}

// `ls -l` and execve(2) ask for security labels, which are refused without a round trip.
Status check_xattr_namespace(std::string_view name) {
  if (name.starts_with("user.") || name.starts_with("trusted.")) return {};
  return Error{ErrorCode::kUnsupported, "only the user and trusted namespaces of attributes are supported"};
}

// The extended attributes of a removed inode are gone. The kernel's retry keeps only a regular file alive.
template <typename T>
Task<Result<T>> convert_removal_error(const Request& request, InodeId inode_id, Result<T> result) {
  if (result.has_error_code(ErrorCode::kStaleHandle) &&
      (co_await find_removed_directory(request) ||
       (request.is_retry() && request.get_context().special_inodes.find_attributes(inode_id))))
    co_return Error{ErrorCode::kNotFound, result.error().message};
  co_return result;
}

// A `capacity` of zero asks for the size.
void reply_with_xattr_bytes(Request& request, std::string_view bytes, size_t capacity) {
  if (capacity == 0) {
    request.reply(&KernelChannel::send_xattr_size, bytes.size());
  } else if (capacity < bytes.size()) {
    request.reply(&KernelChannel::send_status, ERANGE);
  } else {
    request.reply(&KernelChannel::send_bytes, bytes);
  }
}

Task<Status> handle_get_acl(Request& request, InodeId inode_id, std::string name, size_t capacity) {
  request.mark_as_repeatable();
  MountContext& context = request.get_context();
  // A refresh must not depend on a shard.
  const bool is_refresh = context.refresher.is_refresh_thread(request.get_thread_id()) ||
                          context.directory_refresher.is_helper_thread(request.get_thread_id());
  std::optional<Acl> acl;
  if (const Permissions* cached =
          is_refresh ? context.acls.find_last(inode_id) : context.acls.find_current(inode_id)) {
    acl = find_acl(*cached, name);
  } else if (is_refresh) {
    // The kernel then checks the mode bits, and caches no ACL.
    request.reply(&KernelChannel::send_status, EAGAIN);
    co_return {};
  } else {
    RIDGE_CO_ASSIGN(const Attributes attributes, co_await fetch_saved_attributes(request, inode_id));
    context.directory_nodes.record_attributes(request.get_node_id(), attributes,
                                              request.get_directory_record_count());
    RIDGE_CO_TRY(co_await context.walks.check_fetched_acl(request.get_thread_id(), attributes));
    // The kernel caches the ACL for the checks of other threads too.
    co_await context.walks.wait_for_checks(request.get_node_id());
    acl = find_acl(get_permissions(attributes), name);
  }
  if (!acl) co_return Error{ErrorCode::kNoAttribute, "the inode has no such ACL"};
  reply_with_xattr_bytes(request, encode_acl_xattr(acl), capacity);
  co_return {};
}

Task<Status> handle_set_acl(Request& request, InodeId inode_id, std::string name, std::string value) {
  MountContext& context = request.get_context();
  AttributeChange change;
  (name == kAccessAclName ? change.access_acl : change.default_acl) = std::move(value);
  // As for a change of mode.
  co_await context.page_cache.write_back_pages(inode_id);
  RIDGE_CO_ASSIGN(const Attributes attributes, co_await change_attributes(request, inode_id, change));
  context.directory_nodes.record_attributes(request.get_node_id(), attributes,
                                            request.get_directory_record_count());
  context.acls.record_attributes(attributes);
  co_return {};
}

Task<Status> handle_getxattr(Request& request, InodeId inode_id, std::string name, size_t capacity) {
  request.mark_as_repeatable();
  if (name == kRequestCountsQuery) {
    std::string text;
    for (const auto& [method, count] : request.get_client().get_shard_caller().get_request_counts())
      text += fmt::format("{} {}\n", method, count);
    reply_with_xattr_bytes(request, text, capacity);
    co_return {};
  }
  if (name == kChannelQuery) {
    QueryService& queries = request.get_context().queries;
    reply_with_xattr_bytes(
        request, queries.open_channel(inode_id, request.get_user_id(), request.get_thread_id()), capacity);
    co_return {};
  }
  uint32_t shard = 0;
  if (absl::string_view argument = name;
      absl::ConsumePrefix(&argument, kInheritanceQueryPrefix) && absl::SimpleAtoi(argument, &shard)) {
    RIDGE_CO_TRY(co_await request.get_context().update_inherited_locks(ShardId{shard}));
    reply_with_xattr_bytes(request, "", capacity);
    co_return {};
  }
  if (name.starts_with(kQueryPrefix) || name == kLocationQuery || name == kFenceQuery) {
    std::string reply;
    RIDGE_CO_TRY(co_await request.run_until_interrupted(request.get_context().queries.answer_query(
        request.get_credentials(), inode_id, std::move(name), reply)));
    reply_with_xattr_bytes(request, reply, capacity);
    co_return {};
  }
  RIDGE_CO_TRY(check_xattr_namespace(name));
  RIDGE_CO_ASSIGN(const std::string value,
                  co_await convert_removal_error(request, inode_id,
                                                 co_await request.get_namespace().get_xattr(
                                                     request.get_credentials(), inode_id, std::move(name))));
  reply_with_xattr_bytes(request, value, capacity);
  co_return {};
}

Task<Status> handle_listxattr(Request& request, InodeId inode_id, size_t capacity) {
  request.mark_as_repeatable();
  RIDGE_CO_ASSIGN(const std::vector<std::string> names,
                  co_await convert_removal_error(
                      request, inode_id,
                      co_await request.get_namespace().list_xattrs(request.get_credentials(), inode_id)));
  std::string list;
  for (const std::string& name : names) list.append(name).push_back('\0');
  reply_with_xattr_bytes(request, list, capacity);
  co_return {};
}

Task<Status> handle_setxattr(Request& request, InodeId inode_id, std::string name,
                             std::optional<std::string> value, int flags) {
  if (name == kChannelQuery && value)
    co_return request.get_context().queries.allow_changes(inode_id, request.get_user_id(), *value);
  RIDGE_CO_TRY(check_xattr_namespace(name));
  XattrCondition condition = XattrCondition::kNone;
  if ((flags & XATTR_CREATE) != 0) condition = XattrCondition::kCreate;
  if ((flags & XATTR_REPLACE) != 0) condition = XattrCondition::kReplace;
  co_return co_await convert_removal_error(
      request, inode_id,
      co_await request.get_namespace().set_xattr(request.get_credentials(), inode_id, std::move(name),
                                                 std::move(value), condition));
}

}  // namespace

Task<> reply_with_forced_size(Request& request, ForcedSizeTracker::Scope& scope, ForcedReplyKind kind,
                              Attributes attributes, uint64_t requested_size) {
  MountContext& context = request.get_context();
  const InodeId inode_id = attributes.inode_id;
  if (kind != ForcedReplyKind::kTruncation) co_await context.refresher.wait_for_repeated_refresh(inode_id);
  uint64_t max_size = UINT64_MAX;
  while (true) {
    co_await context.page_cache.wait_for_size_increases(inode_id);
    if (kind != ForcedReplyKind::kLink)
      max_size = co_await context.page_cache.find_max_setattr_size(inode_id, requested_size, attributes.size);
    if (kind == ForcedReplyKind::kTruncation) {
      co_await context.page_cache.prepare_truncation_reply(inode_id, attributes.size);
    } else {
      co_await context.page_cache.prepare_forced_size_reply(inode_id, attributes.size);
    }
    if (!context.page_cache.is_open(inode_id) || !scope.may_be_outdated(attributes.size)) break;
    const uint64_t max_known_size = scope.begin_refetch();
    if (const Result<Attributes> current = co_await fetch_saved_attributes(request, inode_id)) {
      attributes = *current;
      context.client.apply_buffered_writes(attributes);
    } else {
      // The change has succeeded. A size that is too large discards no page.
      attributes.size = std::max(attributes.size, max_known_size);
    }
  }
  const bool needs_refresh = attributes.size > max_size;
  if (needs_refresh) {
    attributes.size = max_size;
    context.page_cache.record_possible_sizes(inode_id, {max_size, max_size + 1});
  }
  ForcedSizeTracker& tracker = context.page_cache.get_forced_sizes();
  tracker.add_marker(attributes);
  bool is_delivered = false;
  if (kind == ForcedReplyKind::kLink) {
    context.refresher.record_reported_size(attributes);
    is_delivered = request.reply(&KernelChannel::send_entry, {attributes});
  } else {
    is_delivered = reply_with_attributes(request, attributes);
  }
  if (is_delivered && !RIDGE_IS_BUG_PLANTED(kind == ForcedReplyKind::kLink ? "link-lowers-kernel-size"
                                                                           : "setattr-lowers-kernel-size"))
    tracker.record_forced_reply(inode_id, attributes.size, request.get_thread_id(), attributes.access_time);
  if (needs_refresh) context.background_tasks.spawn(context.page_cache.refresh_size(inode_id));
}

void Dispatcher::start_getattr(const KernelRequest& request, bool has_handle) {
  if (try_inline_getattr(request)) return;
  // stat(2) names no handle, and lseek(2) does.
  start_request(request, handle_getattr, to_inode_id(request.node_id), has_handle);
}

void Dispatcher::start_setattr(const KernelRequest& request, uint64_t handle_id,
                               const AttributeChange& change) {
  if (change.size) {
    start_request(request, handle_truncate, to_inode_id(request.node_id), handle_id, change);
  } else {
    start_request(request, handle_setattr, to_inode_id(request.node_id), change);
  }
}

void Dispatcher::start_statfs(const KernelRequest& request) {
  start_unchecked_request(request, handle_statfs, to_inode_id(request.node_id));
}

void Dispatcher::start_getxattr(const KernelRequest& request, const char* name, size_t capacity) {
  const InodeId inode_id = to_inode_id(request.node_id);
  if (!is_acl_name(name)) return start_request(request, handle_getxattr, inode_id, name, capacity);
  // This is part of each path walk through another user's directory.
  if (const Permissions* cached = context_.acls.find_current(inode_id);
      cached != nullptr && !find_acl(*cached, name)) {
    context_.channel.send_status(request.handle, ENODATA);
    return;
  }
  start_request(request, handle_get_acl, inode_id, name, capacity);
}

void Dispatcher::start_listxattr(const KernelRequest& request, size_t capacity) {
  start_request(request, handle_listxattr, to_inode_id(request.node_id), capacity);
}

void Dispatcher::start_setxattr(const KernelRequest& request, const char* name,
                                std::optional<std::string> value, int flags) {
  if (is_acl_name(name))
    return start_request(request, handle_set_acl, to_inode_id(request.node_id), name, value.value_or(""));
  start_request(request, handle_setxattr, to_inode_id(request.node_id), name, std::move(value), flags);
}

}  // namespace ridge
