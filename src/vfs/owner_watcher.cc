#include "vfs/owner_watcher.h"

#include <absl/cleanup/cleanup.h>

namespace ridge {

OwnerWatcher::OwnerWatcher(NamespaceClient& names, PageCache& page_cache, InodeRefresher& refresher,
                           DirectoryNodes& nodes, DirectoryRefresher& directory_refresher, WalkTracker& walks)
    : names_(names),
      page_cache_(page_cache),
      refresher_(refresher),
      nodes_(nodes),
      directory_refresher_(directory_refresher),
      walks_(walks) {
  page_cache_.set_refresh_handler(std::bind_front(&OwnerWatcher::refresh_owner, this));
}

uint64_t OwnerWatcher::get_lookup_recall_count(pid_t thread_id) const {
  const uint64_t* recall_count = recall_counts_.find(thread_id);
  return recall_count == nullptr ? 0 : *recall_count;
}

Task<Result<OwnerWatcher::Watch>> OwnerWatcher::add_watch(NodeId node_id, Attributes attributes,
                                                          uint64_t recall_count) {
  const InodeId inode_id = attributes.inode_id;
  const std::pair key(inode_id, node_id);
  watched_nodes_.insert(key);
  absl::Cleanup remove_node = [&] { watched_nodes_.erase(watched_nodes_.find(key)); };
  RIDGE_CO_ASSIGN(const bool has_changed,
                  co_await page_cache_.get_content_leases().add_file(attributes, recall_count));
  std::move(remove_node).Cancel();
  Watch watch(this, [key](OwnerWatcher* watcher) {
    watcher->page_cache_.get_content_leases().remove_file(key.first);
    watcher->watched_nodes_.erase(watcher->watched_nodes_.find(key));
  });
  const Attributes* recorded = nodes_.find_attributes(node_id);
  if (recorded != nullptr && (has_changed || get_permissions(*recorded) != get_permissions(attributes)))
    co_await refresh_directory(inode_id, node_id);
  co_return watch;
}

Task<Result<OwnerWatcher::Watch>> OwnerWatcher::watch_directory(NodeId node_id, Attributes attributes,
                                                                uint64_t recall_count) {
  Result<Watch> watch = co_await add_watch(node_id, std::move(attributes), recall_count);
  // A directory that was removed keeps its owner.
  if (watch.has_error_code(ErrorCode::kStaleHandle)) co_return Watch();
  co_return watch;
}

Task<OwnerWatcher::Watch> OwnerWatcher::watch_special_file(Attributes attributes) {
  if (attributes.type == FileType::kRegular || attributes.type == FileType::kSymlink ||
      attributes.type == FileType::kSocket)
    co_return Watch();
  const NodeId node_id = to_integer(attributes.inode_id);
  Result<Watch> watch = co_await add_watch(node_id, std::move(attributes), page_cache_.get_recall_count());
  co_return watch ? std::move(*watch) : Watch();
}

Task<bool> OwnerWatcher::refresh_owner(InodeId inode_id) {
  std::vector<NodeId> node_ids;
  for (auto entry = watched_nodes_.lower_bound({inode_id, 0});
       entry != watched_nodes_.end() && entry->first == inode_id; entry = watched_nodes_.upper_bound(*entry))
    node_ids.push_back(entry->second);
  for (const NodeId node_id : node_ids) {
    if (InodeId{node_id} == inode_id && inode_id != kRootInode) {
      co_await refresher_.refresh_inode(inode_id);
    } else {
      co_await refresh_directory(inode_id, node_id);
    }
  }
  co_return !node_ids.empty();
}

Task<> OwnerWatcher::refresh_directory(InodeId inode_id, NodeId node_id) {
  while (true) {
    const uint64_t record_count = nodes_.get_record_count();
    const Result<InodeReply> reply = co_await names_.get_inode({.is_prechecked = true}, inode_id);
    if (!reply) co_return;
    const Attributes recorded = nodes_.record_attributes(node_id, reply->attributes, record_count);
    if (get_permissions(recorded) != get_permissions(reply->attributes)) continue;
    co_await walks_.wait_for_checks(node_id);
    if (inode_id == kRootInode) co_await refresher_.prepare_root_reply(recorded);
    co_return co_await directory_refresher_.refresh_node(node_id, kNoThreadId);
  }
}

}  // namespace ridge
