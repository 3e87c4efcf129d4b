#include "meta/files/damage_filter.h"

#include "protocol/namespace_messages.h"

namespace ridge {

Task<Result<std::string>> DamageFilter::find_visible_path(InodeId inode_id) {
  co_await state_.leadership.yield_to_requests();
  const std::optional<Inode> inode = state_.find_file(*BackgroundTransaction(state_.leadership), inode_id);
  if (!inode) co_return std::string();
  for (const Link& link : inode->links) {
    const Result<DirectoryAccess> directory = co_await get_directory_access(link.directory_id);
    if (directory.has_error_code(ErrorCode::kStaleHandle)) continue;
    RIDGE_CO_TRY(directory);
    if (directory->is_searchable && (directory->is_readable || check_owner(caller_, *inode)))
      co_return directory->path + "/" + link.name;
  }
  co_return std::string();
}

Task<Result<DamageFilter::DirectoryAccess>> DamageFilter::get_directory_access(InodeId directory_id) {
  // The new entry grants nothing, and ends a cycle that reads at different times may show.
  if (const auto [entry, is_new] = directories_.try_emplace(directory_id); !is_new) co_return entry->second;
  ClusterConnection& connection = state_.shard.get_connection();
  const ShardId shard_id = get_shard_id(directory_id);
  DirectoryAccess access{.is_searchable = true, .is_readable = true};
  if (directory_id != kRootInode) {
    RIDGE_CO_ASSIGN(const GetLinksReply reply,
                    co_await connection.call_shard(shard_id, GetLinksRequest{.inode_id = directory_id}));
    if (reply.links.empty()) co_return DirectoryAccess();
    RIDGE_CO_ASSIGN(access, co_await get_directory_access(reply.links.front().directory_id));
    access.path += "/" + reply.links.front().name;
  }
  RIDGE_CO_ASSIGN(const InodeReply reply,
                  co_await connection.call_shard(shard_id, GetInodeRequest{.inode_id = directory_id}));
  access.is_searchable &= check_access(caller_, reply.attributes, kExecuteAccess).has_value();
  access.is_readable &= check_access(caller_, reply.attributes, kReadAccess).has_value();
  co_return directories_[directory_id] = std::move(access);
}

}  // namespace ridge
