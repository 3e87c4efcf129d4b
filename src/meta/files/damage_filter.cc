#include "meta/files/damage_filter.h"

#include <fmt/format.h>

#include "protocol/namespace_messages.h"

namespace ridge {

Task<Result<std::string>> DamageFilter::find_visible_path(InodeId inode_id) {
  co_await state_.leadership.yield_to_requests();
  const std::optional<Inode> inode = state_.find_file(*BackgroundTransaction(state_.leadership), inode_id);
  if (!inode) co_return std::string();
  for (const Link& link : inode->links) {
    const Result<const DirectoryAccess*> access = co_await get_directory_access(link.directory_id);
    if (access.has_error_code(ErrorCode::kStaleHandle)) continue;
    RIDGE_CO_ASSIGN(const DirectoryAccess* directory, access);
    if (directory->is_searchable && (directory->is_readable || check_owner(caller_, *inode)))
      co_return make_path(*directory, link.name);
  }
  co_return std::string();
}

std::string DamageFilter::make_path(const DirectoryAccess& directory, std::string_view name) {
  const size_t length = directory.path_length + 1 + name.size();
  size_t omitted_length = length - std::min(length, kMaxPathLength);
  if (omitted_length > 0 && length <= long_path_budget_bytes_) {
    long_path_budget_bytes_ -= length;
    omitted_length = 0;
  }
  std::vector<std::string_view> names{name};
  const DirectoryAccess* ancestor = &directory;
  for (; ancestor->path_length > omitted_length; ancestor = ancestor->parent) names.push_back(ancestor->name);
  names.push_back(ancestor->parent == nullptr ? "" : "...");
  return fmt::to_string(fmt::join(names.rbegin(), names.rend(), "/"));
}

Task<Result<const DamageFilter::DirectoryAccess*>> DamageFilter::get_directory_access(InodeId directory_id) {
  // The new entry grants nothing, and ends a cycle that reads at different times may show.
  const auto [slot, is_new] = directories_.try_emplace(directory_id);
  DirectoryAccess* entry = &slot->second;
  if (!is_new) co_return entry;
  ClusterConnection& connection = state_.shard.get_connection();
  const ShardId shard_id = get_shard_id(directory_id);
  DirectoryAccess access{.is_searchable = true, .is_readable = true};
  if (directory_id != kRootInode) {
    RIDGE_CO_ASSIGN(const GetLinksReply reply,
                    co_await connection.call_shard(shard_id, GetLinksRequest{.inode_id = directory_id}));
    if (reply.links.empty()) co_return entry;
    const Link& link = reply.links.front();
    RIDGE_CO_ASSIGN(const DirectoryAccess* parent, co_await get_directory_access(link.directory_id));
    if (!parent->is_searchable) co_return entry;
    access = {parent, link.name, parent->path_length + 1 + link.name.size(), true, parent->is_readable};
  }
  RIDGE_CO_ASSIGN(const InodeReply reply,
                  co_await connection.call_shard(shard_id, GetInodeRequest{.inode_id = directory_id}));
  access.is_searchable &= check_access(caller_, reply.attributes, kExecuteAccess).has_value();
  access.is_readable &= check_access(caller_, reply.attributes, kReadAccess).has_value();
  *entry = std::move(access);
  co_return entry;
}

}  // namespace ridge
