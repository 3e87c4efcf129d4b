#include "client/namespace/namespace_client.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "base/simulation_hooks.h"
#include "client/namespace/directory_times.h"
#include "cluster/rate_limiter.h"

namespace ridge {
namespace {

// The next reservation is requested when this many ids are left.
constexpr uint64_t kRefillIdCount = kReservedIdCount / 8;

// A restore erases the lock holders.
constexpr Duration kRegistrationInterval = 60s;

bool is_read_only(const OpenOptions& open) { return (open.access & ~kReadAccess) == 0; }

// For a user key, a shard checks the ancestors of a name's directory first, and reports its removal as
// kStaleHandle.
template <typename Request, typename Reply>
void convert_stale_directory_error(const Request& request, Result<Reply>& reply) {
  if (!reply.has_error_code(ErrorCode::kStaleHandle)) return;
  reply = request.header.credentials.assumed_path.empty()
              ? make_missing_directory_error(request.directory_id)
              : Error{ErrorCode::kStalePath, reply.error().message};
}

// The removal of a file that this client has closed frees its quota before it returns.
Task<> release_orphan_charge(ShardCaller& caller, InodeId inode_id) {
  caller.record_charged_orphan(inode_id);
  if (!caller.is_open(inode_id)) std::ignore = co_await caller.report_close(inode_id);
}

}  // namespace

std::optional<InodeReply> NamespaceClient::open_leased_inode(const Credentials& credentials, InodeId inode_id,
                                                             const OpenOptions& open) {
  if (!is_read_only(open)) return std::nullopt;
  const InodeReply* reply = leases_.find_inode(credentials, inode_id);
  if (reply == nullptr) return std::nullopt;
  if (reply->attributes.type == FileType::kDirectory) return *reply;
  if (!reply->layout && (open.access != 0 || open.should_keep_open)) return std::nullopt;
  if (open.is_use()) caller_.record_leased_use(inode_id);
  if (open.should_keep_open) {
    caller_.add_open_reference(inode_id);
    caller_.record_capabilities(*reply);
  }
  return *reply;
}

// The lookup of a mount's open may find a directory of the path.
void NamespaceClient::request_leases(OpenOptions& open) const {
  open.should_lease = leases_.is_enabled() && (is_read_only(open) || open.is_optional);
  open.has_kernel_cache = leases_.has_kernel_cache();
  open.should_watch_owner = should_watch_owners_;
}

ShardCaller::PendingOpen NamespaceClient::begin_open(ShardId shard_id, const OpenOptions& open) {
  return open.should_keep_open ? caller_.begin_open(shard_id) : nullptr;
}

void NamespaceClient::finish_open(const Result<InodeReply>& reply, const OpenOptions& open) {
  if (open.should_keep_open && reply && !reply->is_remote && reply->attributes.type == FileType::kRegular &&
      (!open.is_optional || reply->layout)) {
    caller_.add_open_reference(reply->attributes.inode_id);
    caller_.record_capabilities(*reply);
  }
}

template <typename Request>
Task<Result<typename Request::Reply>> NamespaceClient::mutate_name(Request& request) {
  for (bool was_route_reset = false;;) {
    const ShardId shard_id = get_name_shard(request.directory_id, request.name);
    LeaseCache::ChangeScope scope(leases_, shard_id, request.header);
    scope.add_name(request.directory_id, request.name);
    if constexpr (std::same_as<Request, RenameRequest>) {
      scope.add_name(request.new_directory_id, request.new_name);
      request.header.name_set_id = leases_.add_to_name_set(request.new_directory_id, request.new_name);
    }
    auto reply = co_await caller_.send_mutation(shard_id, request);
    convert_stale_directory_error(request, reply);
    directories_.erase_entry(request.directory_id, request.name);
    if (reply) scope.mark_as_applied();
    if (reply || !router_.update_route(request.directory_id, reply.error(), was_route_reset)) co_return reply;
  }
}

Task<Result<InodeReply>> NamespaceClient::lookup_entry(Credentials credentials, InodeId directory_id,
                                                       std::string name, OpenOptions open) {
  co_await caller_.get_connection().get_rate_limiter().admit_own_call();
  RIDGE_CO_TRY(validate_name(name));
  // Only a shard validates a path.
  const bool may_use_leases = credentials.assumed_path.empty();
  LookupRequest request{{std::move(credentials)}, directory_id, std::move(name), open};
  for (bool was_route_reset = false;;) {
    const ShardId shard_id = get_name_shard(directory_id, request.name);
    const Credentials& user = request.header.credentials;
    if (const auto entry =
            may_use_leases ? leases_.find_entry(user, shard_id, directory_id, request.name) : std::nullopt) {
      if (auto reply = open_leased_inode(user, entry->inode_id, open)) co_return std::move(*reply);
      if (entry->type == FileType::kDirectory || get_shard_id(entry->inode_id) != shard_id) {
        co_return InodeReply{.attributes = {entry->inode_id, entry->type}, .is_remote = true};
      }
    } else if (may_use_leases && !open.should_reserve_name &&
               leases_.is_name_absent(user, directory_id, request.name)) {
      co_return make_not_found_error(request.name);
    }
    request_leases(request.open);
    request.open.should_lease &= may_use_leases;
    const ShardCaller::PendingOpen pending_open = begin_open(shard_id, open);
    LeaseCache::RequestStamp stamp;
    Result<InodeReply> reply = co_await leases_.call_read(shard_id, request, stamp);
    convert_stale_directory_error(request, reply);
    finish_open(reply, open);
    directories_.record_entry(directory_id, request.name, reply);
    if (reply && reply->lease) {
      const Link link{directory_id, request.name};
      leases_.insert_reply(stamp, user, *reply, &link);
    }
    if (reply && reply->attributes.type == FileType::kDirectory &&
        !(reply->lease && reply->lease->covers_name))
      leases_.confirm_link(stamp, reply->attributes.inode_id, {directory_id, request.name});
    if (may_use_leases && reply.has_error_code(ErrorCode::kNotFound))
      leases_.record_missing_name(user, directory_id);
    if (reply || !router_.update_route(directory_id, reply.error(), was_route_reset)) co_return reply;
  }
}

Task<Result<InodeReply>> NamespaceClient::lookup(Credentials credentials, InodeId directory_id,
                                                 std::string name, OpenOptions open) {
  // Inode ids are never reused, so the same missing inode twice is a dangling name, not a race.
  for (InodeId missing_id{};;) {
    Result<InodeReply> reply = co_await lookup_entry(credentials, directory_id, name, open);
    if (!reply || !reply->is_remote) co_return reply;
    const InodeId inode_id = reply->attributes.inode_id;
    reply = co_await get_inode(credentials, inode_id, open);
    if (!reply.has_error_code(ErrorCode::kStaleHandle) || std::exchange(missing_id, inode_id) == inode_id) {
      co_return reply;
    }
  }
}

Task<Result<InodeReply>> NamespaceClient::get_inode(Credentials credentials, InodeId inode_id,
                                                    OpenOptions open) {
  co_await caller_.get_connection().get_rate_limiter().admit_own_call();
  if (auto reply = open_leased_inode(credentials, inode_id, open)) co_return std::move(*reply);
  request_leases(open);
  open.should_lease &= credentials.assumed_path.empty();
  const ShardCaller::PendingOpen pending_open = begin_open(get_shard_id(inode_id), open);
  GetInodeRequest request{{std::move(credentials)}, inode_id, open};
  LeaseCache::RequestStamp stamp;
  Result<InodeReply> reply = co_await leases_.call_read(get_shard_id(inode_id), request, stamp);
  if (reply) leases_.insert_reply(stamp, request.header.credentials, *reply);
  finish_open(reply, open);
  if (reply) caller_.record_orphan(reply->attributes);
  co_return reply;
}

Task<Result<InodeReply>> NamespaceClient::set_attributes(Credentials credentials, InodeId inode_id,
                                                         AttributeChange change, OpenOptions open) {
  co_await caller_.get_connection().get_rate_limiter().admit_own_call();
  SetAttributesRequest request{{std::move(credentials)}, inode_id, change, open};
  ShardCaller::PendingOpen pending_open = begin_open(get_shard_id(inode_id), open);
  LeaseCache::ChangeScope scope(leases_, get_shard_id(inode_id), request.header);
  scope.add_inode(inode_id);
  Result<InodeReply> reply =
      co_await caller_.send_mutation(get_shard_id(inode_id), request, /*is_fenced=*/true, &pending_open);
  if (reply) scope.mark_as_applied();
  finish_open(reply, open);
  co_return reply;
}

Task<Result<InodeReply>> NamespaceClient::create(CreateRequest request) {
  co_await caller_.get_connection().get_rate_limiter().admit_own_call();
  RIDGE_CO_TRY(validate_name(request.name));
  bool was_route_reset = false;
  for (InodeId missing_id{};;) {
    const ShardId shard_id = get_name_shard(request.directory_id, request.name);
    request.header.name_set_id = leases_.add_to_name_set(request.directory_id, request.name);
    ShardCaller::PendingOpen pending_open = begin_open(shard_id, request.open);
    request.should_reserve_ids |= std::exchange(reserved_ids_[shard_id].should_refill, false);
    Result<InodeReply> reply =
        co_await caller_.send_mutation(shard_id, request, /*is_fenced=*/true, &pending_open);
    convert_stale_directory_error(request, reply);
    if (reply && reply->first_reserved_id != InodeId{}) {
      const uint64_t first_id = to_integer(reply->first_reserved_id);
      reserved_ids_[shard_id] = {first_id, first_id + kReservedIdCount, false,
                                 caller_.get_idle_count(shard_id)};
    }
    if (reply.has_error_code(ErrorCode::kConflict)) reserved_ids_.erase(shard_id);
    if (!reply && router_.update_route(request.directory_id, reply.error(), was_route_reset)) {
      if (!request.contents || request.contents->chunks.empty()) continue;
      co_return Error{ErrorCode::kGrantClosed, reply.error().message};
    }
    finish_open(reply, request.open);
    if (reply && request.type == FileType::kDirectory)
      directories_.record_entry(request.directory_id, request.name, reply);
    if (reply && reply->is_created) reply->symlink_target = std::move(request.symlink_target);
    if (!reply || !reply->is_remote) co_return reply;
    const InodeId inode_id = reply->attributes.inode_id;
    reply = co_await open_remote_file(request, reply->attributes);
    if (!reply.has_error_code(ErrorCode::kStaleHandle) || std::exchange(missing_id, inode_id) == inode_id) {
      co_return reply;
    }
  }
}

std::optional<InodeId> NamespaceClient::take_reserved_id(const Link& link) {
  const ShardId shard_id = get_name_shard(link.directory_id, link.name);
  ReservedIds& ids = reserved_ids_[shard_id];
  if (ids.idle_count != caller_.get_idle_count(shard_id)) ids.next_id = ids.end_id;
  const uint64_t id_count = ids.end_id - ids.next_id;
  if (id_count == 0 || id_count == kRefillIdCount) ids.should_refill = true;
  if (id_count == 0) return std::nullopt;
  return InodeId{ids.next_id++};
}

Task<Result<InodeReply>> NamespaceClient::open_remote_file(const CreateRequest& request,
                                                           const Attributes& entry) {
  if (request.should_truncate && !request.contents && entry.type == FileType::kRegular) {
    return set_attributes(request.header.credentials, entry.inode_id, {.size = 0}, request.open);
  }
  return get_inode(request.header.credentials, entry.inode_id, request.open);
}

Task<Result<InodeReply>> NamespaceClient::make_directory(Credentials credentials, InodeId directory_id,
                                                         std::string name, uint32_t mode) {
  return create({.header = {std::move(credentials)},
                 .directory_id = directory_id,
                 .name = std::move(name),
                 .type = FileType::kDirectory,
                 .mode = mode});
}

Task<Result<InodeReply>> NamespaceClient::make_symlink(Credentials credentials, InodeId directory_id,
                                                       std::string name, std::string target) {
  return create({.header = {std::move(credentials)},
                 .directory_id = directory_id,
                 .name = std::move(name),
                 .type = FileType::kSymlink,
                 .symlink_target = std::move(target)});
}

Task<Result<InodeReply>> NamespaceClient::link(Credentials credentials, InodeId inode_id,
                                               InodeId directory_id, std::string name, bool should_replace) {
  co_await caller_.get_connection().get_rate_limiter().admit_own_call();
  LinkRequest request{{std::move(credentials)}, directory_id, std::move(name), inode_id, should_replace};
  co_return co_await mutate_name(request);
}

Task<Result<RemoveReply>> NamespaceClient::remove_entry(RemoveRequest request) {
  co_await caller_.get_connection().get_rate_limiter().admit_own_call();
  RIDGE_CO_ASSIGN(const RemoveReply reply, co_await mutate_name(request));
  caller_.expedite_close_reports();
  if (reply.is_charged_until_close) co_await release_orphan_charge(caller_, reply.unnamed_inode_id);
  co_return reply;
}

Task<Status> NamespaceClient::unlink(Credentials credentials, InodeId directory_id, std::string name) {
  RIDGE_CO_TRY(co_await remove_entry({{std::move(credentials)}, directory_id, std::move(name), false}));
  co_return {};
}

Task<Status> NamespaceClient::remove_directory(Credentials credentials, InodeId directory_id,
                                               std::string name) {
  RIDGE_CO_TRY(co_await remove_entry({{std::move(credentials)}, directory_id, std::move(name), true}));
  co_return {};
}

Task<Status> NamespaceClient::rename(Credentials credentials, Link source, Link destination,
                                     RenameMode mode) {
  RenameRequest request{{std::move(credentials)}, source.directory_id,         std::move(source.name),
                        destination.directory_id, std::move(destination.name), mode};
  RIDGE_CO_TRY(co_await rename_entry(std::move(request)));
  co_return {};
}

Task<Result<RemoveReply>> NamespaceClient::rename_entry(RenameRequest request) {
  co_await caller_.get_connection().get_rate_limiter().admit_own_call();
  RIDGE_CO_ASSIGN(const RemoveReply reply, co_await mutate_name(request));
  if (reply.is_charged_until_close) co_await release_orphan_charge(caller_, reply.unnamed_inode_id);
  co_return reply;
}

Task<Result<DirectoryPage>> NamespaceClient::read_directory_page(ReadDirectoryRequest request) {
  // A mount checks the permission when it opens the directory.
  const bool may_use_lease = leases_.is_enabled() && request.header.credentials.is_prechecked &&
                             request.cursor == 0 && !request.should_include_attributes;
  if (const DirectoryPage* page = may_use_lease ? leases_.find_listing(request.directory_id) : nullptr;
      page != nullptr && page->entries.size() <= request.entry_limit)
    co_return *page;
  co_await caller_.get_connection().get_rate_limiter().admit_own_call();
  for (bool was_route_reset = false;;) {
    const TimePoint send_time = get_time();
    Result<DirectoryPage> page =
        co_await caller_.call_read(router_.get_shard(request.directory_id, request.cursor), request);
    convert_stale_directory_error(request, page);
    if (may_use_lease && page && page->next_cursor >= kEndCursor)
      leases_.insert_listing(send_time, request.directory_id, *page);
    if (page || !router_.update_route(request.directory_id, page.error(), was_route_reset)) co_return page;
  }
}

Task<Status> NamespaceClient::fill_attributes(const Credentials& credentials, InodeId directory_id,
                                              DirectoryPage& page) {
  std::vector<Task<Result<InodeReply>>> calls;
  for (const DirectoryEntry& entry : page.entries) {
    if (!entry.attributes) calls.push_back(get_inode(credentials, entry.inode_id));
  }
  const std::vector<Result<InodeReply>> replies = co_await when_all(std::move(calls));
  auto next_reply = replies.begin();
  for (DirectoryEntry& entry : page.entries) {
    if (entry.attributes) continue;
    Result<InodeReply> reply = *next_reply++;
    if (reply.has_error_code(ErrorCode::kStaleHandle)) {
      // The name may have been replaced, and then it has existed all along.
      reply = co_await lookup(credentials, directory_id, entry.name);
      // kStaleHandle is a dangling entry: an override has discarded its inode.
      if (reply.has_error_code(ErrorCode::kNotFound) || reply.has_error_code(ErrorCode::kStaleHandle))
        continue;
    }
    RIDGE_CO_TRY(reply);
    entry.attributes = reply->attributes;
    entry.inode_id = reply->attributes.inode_id;
    entry.type = reply->attributes.type;
  }
  for (DirectoryEntry& entry : page.entries) {
    if (!entry.attributes) continue;
    const Status status = co_await merge_partition_times(caller_, credentials, *entry.attributes);
    if (!status && !status.has_error_code(ErrorCode::kNotFound)) co_return status;
    if (!status) entry.attributes.reset();
  }
  std::erase_if(page.entries, [](const DirectoryEntry& entry) { return !entry.attributes; });
  co_return {};
}

Task<Result<DirectoryPage>> NamespaceClient::read_directory(Credentials credentials, InodeId directory_id,
                                                            DirectoryCursor cursor,
                                                            bool should_include_attributes,
                                                            uint32_t entry_limit) {
  DirectoryPage page{.next_cursor = std::min(cursor, kEndCursor)};
  while (page.entries.empty() && page.next_cursor < kEndCursor) {
    RIDGE_CO_ASSIGN(page, co_await read_directory_page({{credentials},
                                                        directory_id,
                                                        page.next_cursor,
                                                        std::clamp(entry_limit, 1U, kMaxDirectoryPageSize),
                                                        should_include_attributes}));
    if (should_include_attributes) RIDGE_CO_TRY(co_await fill_attributes(credentials, directory_id, page));
  }
  co_return page;
}

Task<Result<std::string>> NamespaceClient::get_path(InodeId inode_id) {
  std::vector<std::string> names;
  absl::flat_hash_set<InodeId> visited_ids;
  for (InodeId current_id = inode_id; current_id != kRootInode;) {
    if (!visited_ids.insert(current_id).second) {
      co_return make_error(ErrorCode::kConflict, "a directory above inode {} was moved meanwhile", inode_id);
    }
    RIDGE_CO_ASSIGN(GetLinksReply reply, co_await caller_.call_read(get_shard_id(current_id),
                                                                    GetLinksRequest{.inode_id = current_id}));
    if (reply.links.empty()) co_return make_error(ErrorCode::kNotFound, "inode {} has no name", current_id);
    names.push_back(std::move(reply.links.front().name));
    current_id = reply.links.front().directory_id;
  }
  std::string path;
  for (auto name = names.rbegin(); name != names.rend(); ++name) path.append("/").append(*name);
  co_return path.empty() ? "/" : path;
}

Task<Result<std::string>> NamespaceClient::get_xattr(Credentials credentials, InodeId inode_id,
                                                     std::string name) {
  co_await caller_.get_connection().get_rate_limiter().admit_own_call();
  RIDGE_CO_ASSIGN(
      GetXattrReply reply,
      co_await caller_.call_read(get_shard_id(inode_id),
                                 GetXattrRequest{{std::move(credentials)}, inode_id, std::move(name)}));
  co_return std::move(reply.value);
}

Task<Result<std::vector<std::string>>> NamespaceClient::list_xattrs(Credentials credentials,
                                                                    InodeId inode_id) {
  co_await caller_.get_connection().get_rate_limiter().admit_own_call();
  const InodeReply* inode = leases_.find_inode(credentials, inode_id);
  if (inode != nullptr && inode->has_no_xattrs) co_return std::vector<std::string>();
  RIDGE_CO_ASSIGN(ListXattrsReply reply,
                  co_await caller_.call_read(get_shard_id(inode_id),
                                             ListXattrsRequest{{std::move(credentials)}, inode_id}));
  co_return std::move(reply.names);
}

Task<Status> NamespaceClient::set_xattr(Credentials credentials, InodeId inode_id, std::string name,
                                        std::optional<std::string> value, XattrCondition condition) {
  co_await caller_.get_connection().get_rate_limiter().admit_own_call();
  SetXattrRequest request{{std::move(credentials)}, inode_id, std::move(name), std::move(value), condition};
  RIDGE_CO_TRY(co_await caller_.send_mutation(get_shard_id(inode_id), request));
  co_return {};
}

void NamespaceClient::add_lock_owner(const LockOwner& owner) {
  lock_owners_.insert(owner);
  const ShardId shard_id = get_shard_id(std::get<InodeId>(owner));
  if (confirms_locks_ && confirming_shard_ids_.insert(shard_id).second)
    lock_confirmations_.spawn(confirm_locks(shard_id));
}

Task<> NamespaceClient::confirm_locks(ShardId shard_id) {
  constexpr Duration kRetryDelay = 1s;
  const auto has_lock_owner = [&] {
    const auto owner = lock_owners_.lower_bound({make_inode_id(shard_id, 0), LockKind{}, 0});
    return owner != lock_owners_.end() && get_shard_id(std::get<InodeId>(*owner)) == shard_id;
  };
  ConfirmLocksRequest request{caller_.get_session_id()};
  while (has_lock_owner()) {
    const Result<ConfirmLocksReply> reply = co_await caller_.get_connection().call_shard(shard_id, request);
    if (reply) {
      request.check_id = reply->check_id;
    } else {
      co_await sleep_for(kRetryDelay);
    }
  }
  confirming_shard_ids_.erase(shard_id);
}

void NamespaceClient::stop_lock_confirmations() {
  confirms_locks_ = false;
  lock_confirmations_.cancel_all();
}

Task<Status> NamespaceClient::register_lock_holder(Credentials credentials) {
  if (mount_.location_id == 0 || get_time() < next_registration_time_ ||
      RIDGE_IS_BUG_PLANTED("lock-holder-not-registered"))
    co_return {};
  RegisterLockHolderRequest request{{std::move(credentials)}, mount_};
  const ShardId shard_id =
      get_location_shard(mount_.location_id, caller_.get_connection().get_map()->get_shard_count());
  RIDGE_CO_TRY(co_await caller_.send_mutation(shard_id, request, /*is_fenced=*/false));
  next_registration_time_ = get_time() + kRegistrationInterval;
  co_return {};
}

Task<Status> NamespaceClient::set_lock(Credentials credentials, InodeId inode_id, FileLock lock,
                                       bool should_wait) {
  const ShardId shard_id = get_shard_id(inode_id);
  const std::tuple owner(inode_id, lock.kind, lock.owner_id);
  SetLockRequest request{{std::move(credentials)}, inode_id, lock};
  LockFences& fences = caller_.get_lock_fences();
  if (lock.mode == LockMode::kUnlocked) {
    if (!lock_owners_.contains(owner)) co_return {};
    // Before the call, so that a lock that is taken during it stays recorded.
    if (lock.begin_offset == 0 && lock.end_offset == UINT64_MAX) lock_owners_.erase(owner);
    const uint64_t acquisition_count = fences.get_acquisition_count(inode_id);
    const Result<SetLockReply> reply = co_await caller_.send_mutation(shard_id, request, /*is_fenced=*/false);
    if (!reply) add_lock_owner(owner);
    RIDGE_CO_TRY(reply);
    co_return fences.record_release(inode_id, *reply, acquisition_count);
  }
  RIDGE_CO_TRY(co_await register_lock_holder(request.header.credentials));
  while (true) {
    add_lock_owner(owner);
    request.holder_id = fences.get_holder_id(inode_id);
    request.mount = mount_;
    const Result<SetLockReply> reply = co_await caller_.send_mutation(shard_id, request, /*is_fenced=*/false);
    if (reply) {
      add_lock_owner(owner);
      co_return fences.record_acquisition(inode_id, *reply, request.header.credentials.user_id);
    }
    if (!should_wait || !reply.has_error_code(ErrorCode::kWouldBlock)) co_return reply.error();
    RIDGE_CO_TRY(co_await wait_for_lock(request.header.credentials, inode_id, lock));
  }
}

Task<> NamespaceClient::announce_close(InodeId inode_id, bool is_finished) {
  const AnnounceCloseRequest request{.inode_id = inode_id, .is_finished = is_finished};
  co_await with_timeout(AnnounceCloseRequest::kMaxDuration,
                        caller_.call_read(get_shard_id(inode_id), request));
}

Task<Status> NamespaceClient::wait_for_lock(Credentials credentials, InodeId inode_id, FileLock lock) {
  const TestLockRequest request{{std::move(credentials)}, inode_id, lock, true};
  for (TestLockReply reply{lock}; reply.conflict;) {
    RIDGE_CO_ASSIGN(reply, co_await caller_.call_read(get_shard_id(inode_id), request));
  }
  co_return {};
}

Task<Result<std::optional<FileLock>>> NamespaceClient::test_lock(Credentials credentials, InodeId inode_id,
                                                                 FileLock lock) {
  const TestLockRequest request{{std::move(credentials)}, inode_id, lock};
  while (true) {
    RIDGE_CO_ASSIGN(const TestLockReply reply, co_await caller_.call_read(get_shard_id(inode_id), request));
    if (!reply.is_unconfirmed) co_return reply.conflict;
  }
}

Task<Status> NamespaceClient::check_shard(ShardId shard_id, CheckNamespaceReply& totals) {
  CheckNamespaceRequest request;
  do {
    RIDGE_CO_ASSIGN(CheckNamespaceReply page,
                    co_await caller_.get_connection().call_shard(shard_id, request));
    totals.inode_count += page.inode_count;
    totals.entry_count += page.entry_count;
    totals.violations.insert(totals.violations.end(), page.violations.begin(), page.violations.end());
    totals.lost_links.insert(totals.lost_links.end(), page.lost_links.begin(), page.lost_links.end());
    request.cursor = std::move(page.next_cursor);
  } while (!request.cursor.empty());
  co_return {};
}

Task<Result<EmptyReply>> NamespaceClient::relink_inode(const LostLink& lost_link, Link new_link) {
  return caller_.call_mutation(get_shard_id(lost_link.inode_id),
                               RelinkInodeRequest{{}, lost_link, std::move(new_link)});
}

Task<Result<CheckNamespaceReply>> NamespaceClient::check_namespace() {
  CheckNamespaceReply totals;
  std::vector<Task<Status>> checks;
  for (uint32_t shard = 1; shard <= caller_.get_connection().get_map()->get_shard_count(); ++shard) {
    checks.push_back(check_shard(ShardId{shard}, totals));
  }
  for (const Status& status : co_await when_all(std::move(checks))) RIDGE_CO_TRY(status);
  std::ranges::sort(totals.violations);
  co_return totals;
}

}  // namespace ridge
