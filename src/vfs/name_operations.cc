#include <fcntl.h>
#include <sys/stat.h>

#include <cstdio>

#include "base/format_version.h"
#include "base/simulation_hooks.h"
#include "vfs/operations.h"

namespace ridge {
namespace {

// A thread that spends longer on a file gains little from a prefetch of the next.
constexpr Duration kRecentReadTime = 100ms;

using LeasedNames = RenameRaceDetector::LeasedNames;

Task<> release_file_later(NamespaceClient& names, InodeId inode_id) {
  co_await sleep_for(kRetryTime);
  names.release_file(inode_id);
}

void send_directory(Request& request, const Attributes& attributes, NodeId node_id) {
  MountContext& context = request.get_context();
  const EntryReply entry = make_directory_reply(attributes, node_id);
  if (!request.has_replied()) {
    context.thread_lookups.record_lookup(request.get_thread_id(),
                                         {request.get_node_id(), context.directory_nodes.get_name(node_id)},
                                         {node_id, attributes.inode_id});
  }
  if (!request.reply_with_entry(entry)) context.directory_nodes.remove_references(node_id, 1);
}

Task<> reply_with_directory(Request& request, const Attributes& attributes, NodeId node_id) {
  MountContext& context = request.get_context();
  if (!request.has_replied()) context.walks.enter_directory(request.get_thread_id(), node_id, attributes);
  context.directory_nodes.record_attributes(node_id, attributes, request.get_directory_record_count());
  absl::Cleanup remove_reference = [&] { context.directory_nodes.remove_references(node_id, 1); };
  co_await context.walks.wait_for_checks(node_id);
  std::move(remove_reference).Cancel();
  send_directory(request, *context.directory_nodes.find_attributes(node_id), node_id);
}

void reply_with_cached_directory(Request& request, const Attributes& attributes, std::string_view name) {
  MountContext& context = request.get_context();
  const NodeId node_id =
      context.directory_nodes.add_reference({request.get_node_id(), name}, attributes.inode_id);
  context.directory_nodes.record_cached_attributes(node_id, attributes);
  context.walks.enter_directory(request.get_thread_id(), node_id, attributes);
  send_directory(request, attributes, node_id);
}

// The kernel discards the attributes, unless it has no such inode.
void reply_with_placeholder(Request& request, InodeId file_id) {
  Attributes attributes = request.get_context().page_cache.prepare_placeholder_reply(file_id);
  // The kernel refuses to remove a name whose owner is not mapped in the mount's user namespace.
  attributes.user_id = request.get_user_id();
  attributes.group_id = request.get_group_id();
  request.reply(&KernelChannel::send_entry, {attributes});
}

// Confirms the kernel's entry if the call's next request can get the error of its lookup, which could only be
// reported as ENOMEM. Returns false if it has not replied.
bool reply_before_failure(Request& request, std::string_view name, Error error, bool is_path_refused) {
  const bool is_denied = error.code == ErrorCode::kPermissionDenied;
  if (!is_denied && !is_shard_outage(error.code)) return false;
  // The path may lead to another directory than the one that denies the caller.
  if (is_denied && is_path_refused) error.code = ErrorCode::kStalePath;
  const std::optional<Attributes> entry = request.get_context().walks.defer_failure(
      {request.get_thread_id(), request.get_node_id()}, name, std::move(error));
  if (!entry) return false;
  if (entry->type == FileType::kDirectory) {
    reply_with_cached_directory(request, *entry, name);
  } else {
    reply_with_placeholder(request, entry->inode_id);
  }
  return true;
}

// What the lookup of a directory returns if the kernel has that below its earlier parent.
enum class MovedNodeChoice : uint8_t {
  kMove,           // The call recovers if the move fails, and its next request shows that it has not.
  kTemporaryNode,  // The call keeps no reference, so a later lookup can still make the move.
  kSecondNode,
  kHelperMove,  // No request would show whether the move has worked, so a helper makes it before a retry.
};

bool has_last_name(const PathCall& call, std::string_view name) {
  const auto ends_with_name = [name](const PathCall::Path& path) {
    return !path.components.empty() && path.components.back().name == name;
  };
  return ends_with_name(call.path) || ends_with_name(call.new_path);
}

Task<MovedNodeChoice> choose_moved_node(const Request& request, std::string_view name) {
  using enum MovedNodeChoice;
  CallerInspector& inspector = request.get_inspector();
  const std::optional<PathCall> call = co_await inspector.inspect_path_call(request.get_thread_id());
  if (!call) co_return co_await inspector.is_lookup_retried(request.get_thread_id()) ? kMove : kSecondNode;
  if (!has_last_name(*call, name)) co_return kMove;
  switch (call->kind) {
    case PathCallKind::kStat:
      co_return kMove;
    case PathCallKind::kOpen:
      if ((call->open_flags & O_PATH) != 0) co_return kHelperMove;
      // An open for writing gives EISDIR without a further request.
      co_return (call->open_flags & (O_ACCMODE | O_TRUNC)) == 0 ? kMove : kTemporaryNode;
    case PathCallKind::kRename:
      co_return kSecondNode;
    default:
      co_return co_await inspector.is_changing_directory(request.get_thread_id()) ? kMove : kTemporaryNode;
  }
}

// For the lookup of a retry, which would not recover from a failed move. True if the kernel has the directory
// below its earlier parent, and the call keeps no reference to a directory.
Task<bool> should_defer_move(const Request& request, std::string_view name, InodeId inode_id) {
  MountContext& context = request.get_context();
  if (!context.directory_nodes.find_movable_node(request.get_node_id(), inode_id)) co_return false;
  const std::optional<PathCall> call = co_await context.inspector.inspect_path_call(request.get_thread_id());
  if (!call || call->kind == PathCallKind::kRename) co_return false;
  if (call->kind == PathCallKind::kOpen &&
      (has_last_name(*call, name) || (call->open_flags & (O_DIRECTORY | O_PATH)) != 0))
    co_return false;
  // A temporary node would invalidate the entry of a node that another lookup has moved meanwhile.
  co_return !co_await context.inspector.is_changing_directory(request.get_thread_id()) &&
      context.directory_nodes.find_movable_node(request.get_node_id(), inode_id);
}

// Asks the kernel to move its node of a directory that another client moved, for the working directories
// below it, if the caller would recover from a failure. Returns false if it has not replied.
Task<Result<bool>> reply_with_moved_directory(Request& request, const Attributes& attributes,
                                              std::string_view name) {
  DirectoryNodes& nodes = request.get_context().directory_nodes;
  const auto find_node = [&] { return nodes.find_movable_node(request.get_node_id(), attributes.inode_id); };
  if (!find_node()) co_return false;
  const MovedNodeChoice choice = co_await choose_moved_node(request, name);
  if (choice == MovedNodeChoice::kSecondNode || !find_node()) co_return false;
  if (choice == MovedNodeChoice::kTemporaryNode) {
    co_await reply_with_directory(
        request, attributes, nodes.add_temporary_node({request.get_node_id(), name}, attributes.inode_id));
    co_return true;
  }
  if (const std::optional<std::string> parent_path = nodes.find_path(request.get_node_id());
      choice == MovedNodeChoice::kHelperMove && parent_path && !request.has_replied()) {
    co_return request.get_context().rename_cycles.schedule_move(request.get_thread_id(),
                                                                {request.get_node_id(), name}, *parent_path);
  }
  NodeMove move{.destination = {request.get_node_id(), name}};
  if (request.get_namespace().get_leases().is_enabled()) {
    move.uncached_end_time = request.may_be_revalidation()
                                 ? request.get_context().kernel_leases.suspend_directory_caching()
                                 : TimePoint::min();
  }
  // A delayed reply for the earlier name would give the moved entry a timeout.
  co_await request.get_context().kernel_leases.get_names().wait_for_all_names();
  const std::optional<NodeId> node_id = find_node();
  if (!node_id) co_return false;
  move.node_id = *node_id;
  nodes.begin_move(*node_id, move.destination);
  request.get_context().node_moves.insert(request.get_thread_id(), std::move(move));
  co_await reply_with_directory(request, attributes, *node_id);
  co_return true;
}

Task<Status> reply_with_entry(Request& request, const Link& link, Result<InodeReply> reply) {
  RIDGE_CO_TRY(reply);
  Attributes& attributes = reply->attributes;
  MountContext& context = request.get_context();
  if (attributes.type == FileType::kDirectory) {
    co_await reply_with_directory(
        request, attributes,
        context.directory_nodes.add_reference({request.get_node_id(), link.name}, attributes.inode_id));
    co_return {};
  }
  context.directory_nodes.remove_link({request.get_node_id(), link.name});
  OwnerWatcher::Watch owner_watch = co_await context.owners.watch_special_file(attributes);
  if (attributes.type != FileType::kRegular)
    context.directory_nodes.record_special_name({request.get_node_id(), link.name});
  context.link_counts.record_name(link, attributes);
  co_await context.link_counts.wait_for_decrement(attributes);
  if (!reply->symlink_target.empty())
    context.symlink_targets.insert(attributes.inode_id, reply->symlink_target);
  RIDGE_CO_TRY(co_await context.client.wait_for_concurrent_commit(attributes));
  context.client.apply_buffered_writes(attributes);
  context.page_cache.get_forced_sizes().record_thread_request(attributes.inode_id, request.get_thread_id());
  co_await context.page_cache.prepare_attribute_reply(attributes);
  context.refresher.record_reported_size(attributes);
  if (!request.has_replied())
    context.walks.record_file(request.get_thread_id(), {request.get_node_id(), link.name}, attributes);
  if (request.reply_with_entry({attributes}) && attributes.type != FileType::kRegular)
    context.special_inodes.add_reference(attributes, std::move(owner_watch));
  co_return {};
}

// Checks neither the assumed path nor the caller's permission.
Task<Result<InodeReply>> look_up_prechecked(const Request& request, const Link& link) {
  Credentials credentials = request.get_user_credentials();
  credentials.is_prechecked = true;
  RIDGE_CO_ASSIGN(InodeReply entry,
                  co_await request.get_namespace().lookup_entry(credentials, link.directory_id, link.name));
  if (!entry.is_remote) co_return entry;
  co_return co_await request.get_namespace().get_inode(credentials, entry.attributes.inode_id);
}

// Repeats a lookup whose assumed path was refused, one name at a time. Returns kInterrupted, which keeps the
// kernel's entry, if `link` exists but the path no longer leads the caller to it.
Task<Result<InodeReply>> resolve_refused_path(const Request& request, const Link& link, Error refusal) {
  Credentials credentials = request.get_credentials();
  const std::vector<PathStep> steps = std::exchange(credentials.assumed_path, {});
  NamespaceClient& names = request.get_namespace();
  bool is_reachable = true;
  for (size_t index = 1; is_reachable && index < steps.size(); ++index) {
    if (steps[index].name.empty()) continue;  // The start of a rename's other path.
    const Result<InodeReply> step =
        co_await names.lookup_entry(credentials, steps[index - 1].directory_id, steps[index].name);
    is_reachable = step && step->attributes.inode_id == steps[index].directory_id;
  }
  if (is_reachable)
    is_reachable = (co_await names.lookup_entry(credentials, link.directory_id, link.name)).has_value();
  Result<InodeReply> entry = co_await look_up_prechecked(request, link);
  if (entry.has_error_code(ErrorCode::kNotFound)) co_return refusal;
  if (!entry || is_reachable) co_return entry;
  // The kernel may only have evicted the directory since the getattr of its parent.
  if (request.get_context().walks.is_request_certain(request.get_thread_id(), entry->attributes.type))
    co_return refusal;
  co_return Error{ErrorCode::kInterrupted, "another client has changed the path during the lookup"};
}

// Passes a shard's `reply` to the WalkTracker, and returns the reply for the kernel. Any error would make the
// kernel invalidate its entry of the name, and detach the mounts on it.
Task<Result<InodeReply>> finish_lookup(Request& request, const Link& link, Result<InodeReply> reply) {
  MountContext& context = request.get_context();
  const WalkTracker::Thread thread{request.get_thread_id(), request.get_node_id()};
  const bool may_have_entry = context.directory_nodes.may_have_entry({thread.node_id, link.name});
  if (may_have_entry && reply.has_error_code(ErrorCode::kPermissionDenied)) {
    // The permission was revoked after the kernel's check in the same call.
    reply = co_await look_up_prechecked(request, link);
  }
  if (reply.has_error_code(ErrorCode::kStalePath) && context.walks.has_missed_validation(thread.id))
    reply = co_await resolve_refused_path(request, link, reply.error());
  context.walks.finish_lookup(thread, link.name, reply);
  if (!may_have_entry || !reply.has_error_code(ErrorCode::kStalePath)) co_return reply;
  Result<InodeReply> entry = co_await look_up_prechecked(request, link);
  if (entry.has_error_code(ErrorCode::kPermissionDenied)) {
    // A user key cannot skip the check. With the present permissions, the kernel refuses the next call
    // itself.
    const auto directory =
        co_await request.get_namespace().get_inode(request.get_user_credentials(), link.directory_id);
    if (directory)
      context.directory_nodes.record_attributes(thread.node_id, directory->attributes,
                                                request.get_directory_record_count());
  }
  // ESTALE is allowed only if the name is known to be absent or to have no entry in the kernel.
  if (!entry && !entry.has_error_code(ErrorCode::kNotFound)) co_return entry;
  if (!entry || !context.walks.defer_refusal(thread, link.name, entry->attributes)) co_return reply;
  co_return entry;
}

// An override can discard an inode and keep its name. The kernel removes only a name that it can look up, so
// the lookup gets placeholder attributes. They expire at once, and each request on the inode still fails.
Task<Result<InodeReply>> look_up_dangling_entry(const Request& request, const Link& link) {
  const Credentials credentials = request.get_credentials();
  RIDGE_CO_ASSIGN(InodeReply entry,
                  co_await request.get_namespace().lookup_entry(credentials, link.directory_id, link.name));
  const auto inode = co_await request.get_namespace().get_inode(credentials, entry.attributes.inode_id);
  if (!entry.is_remote || !inode.has_error_code(ErrorCode::kStaleHandle))
    co_return Error{ErrorCode::kStaleHandle, "the entry was replaced during its lookup"};
  entry.attributes.link_count = 1;
  co_return entry;
}

// For a lookup that may be a rename's. The kernel repeats that call only once. The correction of a cycle
// comes first, because it also outlasts the leased names, for which the retry could be refused again.
Task<Status> check_rename(const Request& request, const Link& link, const Result<InodeReply>& reply,
                          const RenameCycleDetector::Lookup& lookup, const LeasedNames& leased_names) {
  MountContext& context = request.get_context();
  if (reply && reply->attributes.type == FileType::kDirectory)
    RIDGE_CO_TRY(co_await context.rename_cycles.check_directory(lookup, reply->attributes.inode_id));
  Status status = co_await context.rename_races.check_lookup(lookup.thread_id, link, reply, leased_names);
  if (status.has_error_code(ErrorCode::kStaleHandle) && !request.has_replied())
    context.rename_cycles.begin_retry(lookup.thread_id, lookup.link);
  co_return status;
}

Task<Result<bool>> is_directory_empty(const Request& request, InodeId inode_id) {
  Credentials credentials = request.get_user_credentials();
  credentials.is_prechecked = true;
  DirectoryPage page;
  while (page.entries.empty() && page.next_cursor < kEndCursor) {
    RIDGE_CO_ASSIGN(page, co_await request.get_namespace().read_directory(
                              credentials, inode_id, page.next_cursor, false, /*entry_limit=*/1));
  }
  const bool is_empty = page.entries.empty();
  co_return is_empty;
}

// The kernel does not repeat a rename twice, so the retry must not depend on where a new target is by then.
enum class TargetKind : uint8_t {
  kOther,
  kReplaceable,  // It gets a node that no other call uses, and that the kernel may therefore mark as removed.
  kNonempty,     // It keeps its node, and a further move gives ENOTEMPTY.
};

// For a directory that the lookup of a retry has found as `link`.
Task<TargetKind> classify_target(const Request& request, const Link& link, InodeId inode_id) {
  using enum TargetKind;
  MountContext& context = request.get_context();
  const NodeLink node_link{request.get_node_id(), link.name};
  const auto refused_target = context.thread_lookups.find_refused_target(request.get_thread_id(), node_link);
  // A rename to the same name, whose paths lead through two nodes of the parent.
  const bool is_source = context.thread_lookups.repeats_previous_result(request.get_thread_id(), inode_id);
  if ((!refused_target && !is_source) || request.has_replied() ||
      !co_await context.inspector.may_rename(request.get_thread_id()))
    co_return kOther;
  if (is_source || !context.directory_nodes.find_child(request.get_node_id(), inode_id))
    co_return kReplaceable;
  // A second node makes the kernel invalidate its entry of the first, and detach the mounts below it. So that
  // is limited to a directory that has got the name during the call, and that is about to lose it.
  if (inode_id == refused_target->inode_id) co_return kOther;
  const Result<bool> is_empty = co_await is_directory_empty(request, inode_id);
  if (!is_empty) co_return is_empty.has_error_code(ErrorCode::kStaleHandle) ? kReplaceable : kOther;
  if (*is_empty) co_return kReplaceable;
  // It may have got its entries after a move.
  const Result<InodeReply> entry = co_await look_up_prechecked(request, link);
  if (entry) co_return entry->attributes.inode_id == inode_id ? kNonempty : kReplaceable;
  co_return entry.has_error_code(ErrorCode::kNotFound) || entry.has_error_code(ErrorCode::kStaleHandle)
      ? kReplaceable
      : kOther;
}

// Another client may change a name between the kernel's lookup and its open, create or stat. The kernel
// retries only once, so the lookup of that retry keeps its file alive, or an absent name absent.
Task<Status> handle_repeated_lookup(Request& request, Link link, Retry retry,
                                    const RenameCycleDetector::Lookup& lookup,
                                    const LeasedNames& leased_names) {
  const CreateCall call = co_await request.get_inspector().inspect_create_call(request.get_thread_id());
  MountContext& context = request.get_context();
  // An unknown call may be the thread's next one, so it reserves only one name.
  const bool may_create =
      call.open_flags ||
      (call.has_unknown_flags && context.pending_creates.is_enabled() && !retry.has_reserved_name);
  Result<InodeReply> reply =
      co_await request.get_namespace().lookup(request.get_credentials(), link.directory_id, link.name,
                                              {.should_keep_open = true, .should_reserve_name = may_create});
  retry.has_reserved_name |= may_create && reply.has_error_code(ErrorCode::kNotFound);
  const bool is_directory = reply && reply->attributes.type == FileType::kDirectory;
  if (reply && reply->attributes.type == FileType::kRegular) {
    request.get_context().background_tasks.spawn(
        release_file_later(request.get_namespace(), reply->attributes.inode_id));
  }
  if (reply.has_error_code(ErrorCode::kStaleHandle)) reply = co_await look_up_dangling_entry(request, link);
  reply = co_await finish_lookup(request, link, std::move(reply));
  Status status = co_await check_rename(request, link, reply, lookup, leased_names);
  if (status && is_directory && context.directory_nodes.uses_aliases()) {
    // The opendir of a replaced node would need another retry.
    const std::optional<OpenCall> open =
        co_await context.inspector.inspect_open_call(request.get_thread_id());
    if (open && (open->flags & O_CREAT) == 0)
      context.directory_nodes.pin_directory(reply->attributes.inode_id);
  }
  if (status && is_directory) {
    const NodeLink node_link{request.get_node_id(), link.name};
    const InodeId inode_id = reply->attributes.inode_id;
    const TargetKind kind = co_await classify_target(request, link, inode_id);
    if (kind == TargetKind::kReplaceable) context.rename_cycles.keep_source(lookup);
    retry.is_target_nonempty = kind == TargetKind::kNonempty;
    const bool is_temporary =
        kind == TargetKind::kReplaceable || co_await should_defer_move(request, link.name, inode_id);
    retry.directory_node_id = is_temporary ? context.directory_nodes.add_temporary_node(node_link, inode_id)
                                           : context.directory_nodes.add_reference(node_link, inode_id);
    retry.has_fetched_directory = false;
  }
  context.retries.insert(request.get_thread_id(), retry);
  RIDGE_CO_TRY(status);
  if (!is_directory) co_return co_await reply_with_entry(request, link, std::move(reply));
  co_await reply_with_directory(request, reply->attributes, retry.directory_node_id);
  co_return {};
}

// For the helper thread of the DirectoryRefresher.
Status reply_with_recorded_directory(Request& request, std::string_view name) {
  DirectoryNodes& nodes = request.get_context().directory_nodes;
  const std::optional<NodeId> node_id = nodes.find_node({request.get_node_id(), name});
  if (!node_id) return make_not_found_error(name);
  const Attributes attributes = *nodes.find_attributes(*node_id);
  nodes.add_reference(*node_id);
  send_directory(request, attributes, *node_id);
  return {};
}

void reply_with_hidden_directory(Request& request) {
  const Attributes attributes = InodeRefresher::get_directory_attributes();
  if (request.reply(&KernelChannel::send_entry, {.attributes = attributes, .is_permanent = true}))
    request.get_context().refresher.record_directory_lookup();
}

Task<Status> handle_refresh_lookup(Request& request, std::string name) {
  MountContext& context = request.get_context();
  // A refresh can look its name up more than once. After EIO the kernel would repeat the failed lookup.
  request.mark_as_revalidation();
  if (context.directory_refresher.is_helper_thread(request.get_thread_id())) {
    RIDGE_CO_ASSIGN(const NodeId node_id, co_await context.directory_refresher.handle_hidden_lookup(
                                              request.get_thread_id(), {request.get_node_id(), name}));
    send_directory(request, *context.directory_nodes.find_attributes(node_id), node_id);
    co_return {};
  }
  RIDGE_CO_ASSIGN(Attributes attributes,
                  co_await context.refresher.handle_refresh_lookup(std::move(name), request.get_thread_id()));
  if (context.refresher.is_drop_thread(request.get_thread_id())) {
    attributes = context.page_cache.prepare_placeholder_reply(attributes.inode_id);
  } else {
    co_await context.page_cache.prepare_attribute_reply(attributes);
    attributes.link_count = context.link_counts.get_safe_link_count(attributes);
  }
  request.reply(&KernelChannel::send_entry, {attributes});
  co_return {};
}

bool is_reading_files(const Request& request) {
  const TimePoint* read_time = request.get_context().file_read_times.find(request.get_thread_id());
  return read_time != nullptr && get_time() - *read_time < kRecentReadTime;
}

Task<Status> handle_lookup(Request& request, Link link, LeasedNames leased_names) {
  const auto tracking = request.get_context().directory_nodes.track_request(request.get_node_id());
  request.mark_as_repeatable();
  MountContext& context = request.get_context();
  if (link.directory_id == InodeRefresher::kDirectoryId)
    co_return co_await handle_refresh_lookup(request, link.name);
  if (context.refresher.is_directory_lookup(link)) {
    reply_with_hidden_directory(request);
    co_return {};
  }
  request.cancel_untried_move(link.name);
  const RenameCycleDetector::Lookup lookup = context.rename_cycles.begin_lookup(
      request.get_thread_id(), {request.get_node_id(), link.name}, leased_names, request.is_retry());
  RIDGE_CO_TRY(co_await context.rename_cycles.check_source(lookup));
  context.thread_lookups.record_lookup(request.get_thread_id(), {request.get_node_id(), link.name}, {});
  if (context.directory_refresher.is_helper_thread(request.get_thread_id()))
    co_return reply_with_recorded_directory(request, link.name);
  if (!context.walks.is_followed(request.get_thread_id())) {
    co_await context.walks.resume_walk({request.get_thread_id(), request.get_node_id()}, link,
                                       request.get_credentials());
  }
  if (context.directory_nodes.may_have_entry({request.get_node_id(), link.name}))
    request.mark_as_revalidation();
  context.lookup_opens.remove_open(request.get_thread_id());
  context.owners.record_lookup(request.get_thread_id());
  WalkTracker::LookupPlan plan =
      context.walks.begin_lookup({request.get_thread_id(), request.get_node_id()}, link);
  // The kernel's retry uses no memory during kRetryTime. A slower one must still take no reserved id.
  if (plan.call != nullptr && request.is_retry()) context.retries.erase(request.get_thread_id());
  if (plan.is_absent) co_return make_not_found_error(link.name);
  if (plan.file_id) {
    context.directory_nodes.remove_link({request.get_node_id(), link.name});
    context.link_counts.forget_name(link);
    reply_with_placeholder(request, *plan.file_id);
    co_return {};
  }
  if (plan.directory) {
    reply_with_cached_directory(request, *plan.directory, link.name);
    co_return {};
  }
  request.set_assumed_path(std::move(plan.assumed_path));
  if (const std::optional<Retry> retry = request.find_retry())
    co_return co_await handle_repeated_lookup(request, std::move(link), *retry, lookup, leased_names);
  const Credentials credentials = request.get_credentials();
  Result<InodeReply> reply;
  auto leased_reply =
      plan.may_use_leases ? context.kernel_leases.find_entry(credentials, link) : std::nullopt;
  if (leased_reply) {
    reply = std::move(*leased_reply);
    if (reply)
      co_await context.prefetcher.prefetch_next_entries({credentials, is_reading_files(request)}, link);
  } else if (const std::optional<OpenCall> call = co_await find_opening_call(
                 request, plan.call,
                 plan.may_use_leases && context.prefetcher.expects_lease(link.directory_id))) {
    reply = co_await look_up_for_open(request, link, *call, plan.is_last_name);
  } else if (plan.may_use_leases) {
    reply = co_await context.prefetcher.lookup_entry({credentials, is_reading_files(request)}, link);
  } else {
    reply = co_await request.get_namespace().lookup_entry(credentials, link.directory_id, link.name);
  }
  // The kernel checks permissions with the attributes of any reply, so they must be current.
  if (reply && reply->is_remote) {
    const InodeId inode_id = reply->attributes.inode_id;
    if (const Attributes* directory =
            plan.may_use_leases ? context.kernel_leases.find_permissions(inode_id) : nullptr) {
      reply = InodeReply{.attributes = *directory};
    } else {
      reply = co_await request.get_namespace().get_inode(credentials, inode_id);
    }
  }
  // The inode was removed after the lookup of its name. mkdir(2) and others would return the ESTALE.
  if (reply.has_error_code(ErrorCode::kStaleHandle) && !RIDGE_IS_BUG_PLANTED("stale-lookup-not-repeated")) {
    reply = co_await request.get_namespace().lookup(credentials, link.directory_id, link.name);
    if (reply.has_error_code(ErrorCode::kStaleHandle)) reply = co_await look_up_dangling_entry(request, link);
  }
  const bool is_path_refused = reply.has_error_code(ErrorCode::kStalePath);
  reply = co_await finish_lookup(request, link, std::move(reply));
  if (!reply && plan.call != nullptr &&
      reply_before_failure(request, link.name, reply.error(), is_path_refused))
    co_return {};
  RIDGE_CO_TRY(co_await check_rename(request, link, reply, lookup, leased_names));
  // As in classify_target(). The kernel can have used its retry without an ESTALE of the mount.
  if (reply && lookup.source &&
      context.thread_lookups.repeats_previous_result(request.get_thread_id(), reply->attributes.inode_id) &&
      co_await context.inspector.may_rename(request.get_thread_id())) {
    context.rename_cycles.keep_source(lookup);
    co_await reply_with_directory(
        request, reply->attributes,
        context.directory_nodes.add_temporary_node(lookup.link, reply->attributes.inode_id));
    co_return {};
  }
  if (reply && reply->attributes.type == FileType::kDirectory) {
    RIDGE_CO_ASSIGN(const bool has_replied,
                    co_await reply_with_moved_directory(request, reply->attributes, link.name));
    if (has_replied) co_return {};
  }
  if (reply) co_await context.refresher.wait_for_repeated_refresh(reply->attributes.inode_id);
  if (leased_reply) request.mark_as_leased(link, credentials);
  co_return co_await reply_with_entry(request, link, std::move(reply));
}

Task<Status> handle_readlink(Request& request, InodeId inode_id) {
  request.mark_as_repeatable();
  RIDGE_CO_TRY(co_await request.get_context().walks.handle_readlink(request.get_thread_id()));
  if (request.get_namespace().get_leases().is_enabled())
    request.get_context().permission_checks.record_readlink(request.get_thread_id());
  if (const std::string* target = request.get_context().symlink_targets.find(inode_id)) {
    request.reply(&KernelChannel::send_symlink_target, *target);
    co_return {};
  }
  RIDGE_CO_ASSIGN(const InodeReply reply,
                  co_await request.get_namespace().get_inode(request.get_credentials(), inode_id));
  request.reply(&KernelChannel::send_symlink_target, reply.symlink_target);
  co_return {};
}

Task<Status> handle_mknod(Request& request, Link link, mode_t mode, dev_t device_number) {
  request.begin_name_change(link);
  const std::optional<FileType> type = get_file_type(mode);
  if (!type) co_return make_error(ErrorCode::kInvalidArgument, "mode {:o} has no known file type", mode);
  if (type == FileType::kRegular && request.get_context().pending_creates.is_enabled()) {
    const CreateCall call = co_await request.get_inspector().inspect_create_call(request.get_thread_id());
    if (!call.is_mknod)
      co_return co_await create_before_open(request, std::move(link), mode, call.open_flags);
  }
  RIDGE_CO_TRY(request.apply_walk_assumptions());
  co_return co_await reply_with_entry(
      request, link,
      co_await request.get_namespace().create({.header = {request.get_credentials()},
                                               .directory_id = link.directory_id,
                                               .name = link.name,
                                               .type = *type,
                                               .mode = mode & ALLPERMS,
                                               .device_number = device_number}));
}

Task<Status> handle_mkdir(Request& request, Link link, mode_t mode) {
  RIDGE_CO_TRY(request.apply_walk_assumptions());
  request.begin_name_change(link);
  DirectoryPlacer& placer = request.get_context().directory_placer;
  Result<InodeReply> reply = co_await request.get_namespace().create(
      {.header = {request.get_credentials()},
       .directory_id = link.directory_id,
       .name = link.name,
       .type = FileType::kDirectory,
       .mode = mode & ALLPERMS,
       .directory_shard_id = placer.choose_shard(link.directory_id, request.get_thread_id())});
  if (reply) placer.record_directory(link.directory_id, request.get_thread_id(), reply->attributes.inode_id);
  co_return co_await reply_with_entry(request, link, std::move(reply));
}

Task<Status> handle_symlink(Request& request, Link link, std::string target) {
  RIDGE_CO_TRY(request.apply_walk_assumptions());
  request.begin_name_change(link);
  co_return co_await reply_with_entry(
      request, link,
      co_await request.get_namespace().make_symlink(request.get_credentials(), link.directory_id, link.name,
                                                    std::move(target)));
}

Task<Status> handle_link(Request& request, InodeId inode_id, Link link) {
  request.begin_name_change(link);
  MountContext& context = request.get_context();
  ForcedSizeTracker::Scope scope(context.page_cache.get_forced_sizes(), inode_id);
  RIDGE_CO_ASSIGN(InodeReply reply, co_await request.get_namespace().link(request.get_credentials(), inode_id,
                                                                          link.directory_id, link.name));
  if (reply.attributes.type != FileType::kRegular)
    co_return co_await reply_with_entry(request, link, std::move(reply));
  context.directory_nodes.remove_link({request.get_node_id(), link.name});
  context.link_counts.record_name(link, reply.attributes);
  RIDGE_CO_TRY(co_await context.client.wait_for_concurrent_commit(reply.attributes));
  context.client.apply_buffered_writes(reply.attributes);
  co_await reply_with_forced_size(request, scope, ForcedReplyKind::kLink, reply.attributes);
  co_return {};
}

Task<Status> handle_unlink(Request& request, Link link) {
  request.begin_name_change(link);
  const auto tracking = request.get_context().directory_nodes.track_request(request.get_node_id());
  RIDGE_CO_TRY(request.apply_walk_assumptions());
  auto change =
      request.get_namespace().remove_entry({{request.get_credentials()}, link.directory_id, link.name});
  RIDGE_CO_TRY(co_await request.get_context().link_counts.run_removal(
      std::move(link), request.get_thread_id(), std::move(change)));
  request.get_context().walks.record_unlinked_file(request.get_thread_id());
  request.reply(&KernelChannel::send_status, 0);
  co_return {};
}

// Returns what the kernel has as the last name of an rmdir(2), or as the source of a rename.
Result<ThreadLookups::Directory> find_kernel_directory(const Request& request, const NodeLink& link) {
  MountContext& context = request.get_context();
  ThreadLookups::Directory last_named;
  if (const std::optional<NodeId> node_id = context.directory_nodes.find_last_node(link))
    last_named = {*node_id, context.directory_nodes.get_inode_id(*node_id)};
  const ThreadLookups::Directory directory =
      context.thread_lookups.find_lookup(request.get_thread_id(), link).value_or(last_named);
  // With leases, only the kernel's retry is certain to have looked up the name.
  if (!request.get_namespace().get_leases().is_enabled() || request.is_retry()) return directory;
  if (directory.inode_id == last_named.inode_id)
    return context.directory_nodes.uses_aliases() ? directory : last_named;
  if (context.directory_nodes.is_temporary(directory.node_id) && last_named.node_id == 0) return directory;
  return make_error(ErrorCode::kStalePath, "the name {} has changed since the caller's last lookup",
                    quote_name(link.name));
}

// The kernel marks its inode of a removed or replaced directory as dead, and then lists it as empty.
InodeId get_expected_id(const Request& request, ThreadLookups::Directory directory) {
  const uint32_t format_version = request.get_client().get_connection().get_map()->format_version;
  return is_feature_enabled(Feature::kFormatVersion6, format_version) &&
                 !request.get_context().directory_nodes.is_temporary(directory.node_id)
             ? directory.inode_id
             : InodeId{};
}

Task<Status> handle_rmdir(Request& request, Link link) {
  MountContext& context = request.get_context();
  const NodeLink node_link{request.get_node_id(), link.name};
  RIDGE_CO_TRY(request.apply_walk_assumptions());
  RIDGE_CO_ASSIGN(const ThreadLookups::Directory directory, find_kernel_directory(request, node_link));
  context.thread_lookups.clear_lookups(request.get_thread_id());
  request.begin_name_change(link);
  RIDGE_CO_TRY(
      co_await request.get_namespace().remove_entry({.header = {request.get_credentials()},
                                                     .directory_id = link.directory_id,
                                                     .name = link.name,
                                                     .is_directory = true,
                                                     .expected_id = get_expected_id(request, directory)}));
  context.directory_nodes.remove_link(node_link);
  context.directory_nodes.retire_node(directory.node_id);
  co_return {};
}

Task<Status> handle_rename(Request& request, Link source, Link destination, NodeId new_parent_id,
                           unsigned flags) {
  const auto tracking = request.get_context().directory_nodes.track_request(request.get_node_id());
  RIDGE_CO_TRY(request.apply_walk_assumptions());
  if ((flags & ~RENAME_NOREPLACE) != 0) {
    co_return make_error(ErrorCode::kInvalidArgument, "rename flags {:#x} are not supported", flags);
  }
  MountContext& context = request.get_context();
  const pid_t thread_id = request.get_thread_id();
  const NodeLink source_link{request.get_node_id(), source.name};
  const NodeLink target_link{new_parent_id, destination.name};
  RIDGE_CO_ASSIGN(const ThreadLookups::Directory directory, find_kernel_directory(request, source_link));
  // The kernel looks up the target even if it has leased the name.
  const ThreadLookups::Directory target =
      context.thread_lookups.find_lookup(thread_id, target_link).value_or(ThreadLookups::Directory());
  context.thread_lookups.clear_lookups(thread_id);
  context.rename_cycles.record_rename(thread_id);
  // The kernel sends such a rename only if it has two nodes for the name. A success would change nothing in
  // the store, but the kernel would mark the second node as dead.
  const bool is_same_name =
      source.directory_id == destination.directory_id && source.name == destination.name;
  if (is_same_name && target.node_id != 0 && !context.directory_nodes.is_temporary(target.node_id)) {
    context.thread_lookups.mark_refused_target(thread_id, target_link, target);
    co_return make_error(ErrorCode::kStalePath, "the name {} has changed between its two lookups",
                         quote_name(source.name));
  }
  const std::optional<Retry> retry = request.find_retry();
  const bool is_target_nonempty =
      retry && retry->is_target_nonempty && retry->directory_node_id == target.node_id;
  const std::optional<InodeId> file_id = context.walks.find_file_id(source_link);
  request.begin_name_change(source);
  request.begin_name_change(destination, new_parent_id);
  auto change = request.get_namespace().rename_entry(
      {.header = {request.get_credentials()},
       .directory_id = source.directory_id,
       .name = source.name,
       .new_directory_id = destination.directory_id,
       .new_name = destination.name,
       .mode = flags == 0 ? RenameMode::kReplace : RenameMode::kNoReplace,
       .expected_id = get_expected_id(request, directory),
       .expected_target_id = get_expected_id(request, target)});
  const Status status = co_await context.link_counts.run_removal(destination, thread_id, std::move(change));
  // The call takes effect at the lookup of its target.
  if (status.has_error_code(ErrorCode::kStalePath) && is_target_nonempty)
    co_return make_error(ErrorCode::kNotEmpty, "the directory {} is not empty", quote_name(destination.name));
  if (status.has_error_code(ErrorCode::kStalePath) && target.node_id != 0 && !request.has_replied())
    context.thread_lookups.mark_refused_target(thread_id, target_link, target);
  RIDGE_CO_TRY(status);
  context.link_counts.forget_name(source);
  context.kernel_leases.record_rename(thread_id, source, destination.directory_id);
  if (request.reply(&KernelChannel::send_status, 0)) {
    context.directory_nodes.retire_node(target.node_id);
    // ThreadLookups has only the second result of one link, which is the dead node.
    context.directory_nodes.record_rename(source_link, target_link,
                                          source_link == target_link ? 0 : directory.node_id);
    if (file_id) context.walks.record_file_id(target_link, *file_id);
  }
  co_return {};
}

}  // namespace

void Dispatcher::start_lookup(const KernelRequest& request, const char* name) {
  if (try_inline_lookup(request, name)) return;
  start_request(request, handle_lookup, to_link(request.node_id, name),
                context_.rename_races.get_leased_names(request.thread_id));
}

void Dispatcher::forget_node(NodeId node_id, uint64_t lookup_count) {
  context_.directory_nodes.remove_references(node_id, lookup_count);
  context_.special_inodes.remove_references(InodeId{node_id}, lookup_count);
  if (InodeId{node_id} == InodeRefresher::kDirectoryId)
    context_.refresher.forget_directory(lookup_count, !context_.files.get_entries().empty());
}

void Dispatcher::start_readlink(const KernelRequest& request) {
  start_request(request, handle_readlink, to_inode_id(request.node_id));
}

void Dispatcher::start_mknod(const KernelRequest& request, const char* name, mode_t mode,
                             dev_t device_number) {
  start_request(request, handle_mknod, to_link(request.node_id, name), mode, device_number);
}

void Dispatcher::start_mkdir(const KernelRequest& request, const char* name, mode_t mode) {
  start_request(request, handle_mkdir, to_link(request.node_id, name), mode);
}

void Dispatcher::start_symlink(const KernelRequest& request, const char* name, const char* target) {
  start_request(request, handle_symlink, to_link(request.node_id, name), target);
}

void Dispatcher::start_link(const KernelRequest& request, const char* name, NodeId node_id) {
  start_request(request, handle_link, to_inode_id(node_id), to_link(request.node_id, name));
}

void Dispatcher::start_unlink(const KernelRequest& request, const char* name) {
  start_request(request, handle_unlink, to_link(request.node_id, name));
}

void Dispatcher::start_rmdir(const KernelRequest& request, const char* name) {
  start_request(request, handle_rmdir, to_link(request.node_id, name));
}

void Dispatcher::start_rename(const KernelRequest& request, const char* name, NodeId new_parent_id,
                              const char* new_name, unsigned flags) {
  start_request(request, handle_rename, to_link(request.node_id, name), to_link(new_parent_id, new_name),
                new_parent_id, flags);
}

}  // namespace ridge
