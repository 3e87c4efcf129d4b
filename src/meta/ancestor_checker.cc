#include "meta/ancestor_checker.h"

#include <absl/container/flat_hash_set.h>

#include "meta/intent_locks.h"
#include "meta/records.h"
#include "protocol/namespace_messages.h"

namespace ridge {
namespace {

constexpr Duration kCacheLifetime = 1s;
constexpr Duration kIntentLockTimeout = 5s;
constexpr size_t kMaxCachedDirectoryCount = 16384;

}  // namespace

Task<Status> AncestorChecker::check_reachability(const Caller& caller, InodeId inode_id) {
  if (!caller.is_user_key || is_privileged(caller) || inode_id == kRootInode) co_return {};
  if (co_await check_parents(caller, inode_id, /*may_use_cache=*/true)) co_return {};
  co_return co_await check_parents(caller, inode_id, /*may_use_cache=*/false);
}

Task<Status> AncestorChecker::check_parents(const Caller& caller, InodeId inode_id, bool may_use_cache) {
  absl::InlinedVector<InodeId, 1> parent_ids;
  if (get_shard_id(inode_id) == shard_.get_id()) {
    // A link or rename that has returned may still be only prepared on this shard.
    RIDGE_CO_TRY(
        co_await shard_.get_intent_locks().wait_for_inode(inode_id, get_time() + kIntentLockTimeout));
    const BackgroundTransaction transaction(shard_.get_leadership());
    const Result<Inode> inode = shard_.get_inodes().load(*transaction, inode_id);
    if (inode) {
      if (inode->links.empty() && inode->user_id == caller.credentials.user_id) co_return {};
      if (inode->links.empty()) parent_ids.push_back(inode->former_directory_id);
      for (const Link& link : inode->links) parent_ids.push_back(link.directory_id);
    }
  }
  if (parent_ids.empty()) {
    // It is a partitioned directory of another shard, or a prepared mkdir is about to create it, or it is
    // gone.
    const Result<Attributes> attributes = co_await get_directory(inode_id, may_use_cache);
    RIDGE_CO_TRY(attributes);
    if (attributes->type == FileType::kDirectory) {
      parent_ids.push_back(attributes->parent_id);
    } else {
      // The target of a hard link, on another shard.
      RIDGE_CO_ASSIGN(const GetLinksReply reply,
                      co_await shard_.get_connection().call_shard(get_shard_id(inode_id),
                                                                  GetLinksRequest{.inode_id = inode_id}));
      for (const Link& link : reply.links) parent_ids.push_back(link.directory_id);
      if (parent_ids.empty() && attributes->user_id != caller.credentials.user_id) {
        co_return make_error(ErrorCode::kPermissionDenied, "inode {} has no name and another owner",
                             inode_id);
      }
    }
  }
  Status status;
  for (const InodeId parent_id : parent_ids) {
    status = co_await check_path(caller, parent_id, may_use_cache);
    if (status) co_return {};
  }
  co_return status;
}

Task<Status> AncestorChecker::check_path(const Caller& caller, InodeId directory_id, bool may_use_cache) {
  // Reads at different times can show a cycle that never existed.
  absl::flat_hash_set<InodeId> visited_ids;
  while (visited_ids.insert(directory_id).second) {
    RIDGE_CO_ASSIGN(const Attributes directory, co_await get_directory(directory_id, may_use_cache));
    RIDGE_CO_TRY(check_access(caller, directory, kExecuteAccess));
    if (directory_id == kRootInode) co_return {};
    directory_id = directory.parent_id;
  }
  co_return make_error(ErrorCode::kBusy, "directory inode {} was moved during a permission check",
                       directory_id);
}

Task<Result<Attributes>> AncestorChecker::get_directory(InodeId directory_id, bool may_use_cache) {
  const TimePoint start_time = get_time();
  if (const auto cached = directories_.find(directory_id);
      may_use_cache && cached != directories_.end() && start_time < cached->second.expiry_time) {
    co_return cached->second.attributes;
  }
  RIDGE_CO_ASSIGN(const InodeReply reply,
                  co_await shard_.get_connection().call_shard(get_shard_id(directory_id),
                                                              GetInodeRequest{.inode_id = directory_id}));
  if (directories_.size() >= kMaxCachedDirectoryCount) directories_.clear();
  directories_[directory_id] = {reply.attributes, start_time + kCacheLifetime};
  co_return reply.attributes;
}

}  // namespace ridge
