#include "vfs/owner_watcher.h"

#include "base/simulation_hooks.h"

namespace ridge {
namespace {

std::pair<uint32_t, uint32_t> get_owner(const Attributes& attributes) {
  return {attributes.user_id, attributes.group_id};
}

}  // namespace

uint64_t OwnerWatcher::get_lookup_change_count(pid_t thread_id) const {
  const uint64_t* change_count = change_counts_.find(thread_id);
  return change_count == nullptr ? 0 : *change_count;
}

Task<OwnerWatcher::Watch> OwnerWatcher::add_watch(NodeId node_id, InodeId inode_id) {
  co_await watches_.open_mailbox();
  watches_.add_watch(inode_id);
  const std::pair key(inode_id, node_id);
  watched_nodes_.insert(key);
  co_return Watch(this, [key](OwnerWatcher* watcher) {
    watcher->watches_.remove_watch(key.first);
    watcher->watched_nodes_.erase(watcher->watched_nodes_.find(key));
  });
}

Task<OwnerWatcher::Watch> OwnerWatcher::watch_directory(NodeId node_id, Attributes attributes,
                                                        uint64_t change_count) {
  Watch watch = co_await add_watch(node_id, attributes.inode_id);
  const Attributes* recorded = nodes_.find_attributes(node_id);
  const NodeOwner* last_setattr = setattr_owners_.find(attributes.inode_id);
  const bool may_predate_setattr = last_setattr != nullptr && last_setattr->node_id != node_id &&
                                   last_setattr->owner != get_owner(attributes);
  if (recorded != nullptr &&
      (may_predate_setattr || change_count != get_change_count() ||
       get_permissions(*recorded) != get_permissions(attributes) || nodes_.find_pending_change(node_id)))
    co_await refresh_directory(attributes.inode_id, node_id);
  co_return watch;
}

Task<OwnerWatcher::Watch> OwnerWatcher::watch_special_file(Attributes attributes) {
  if (!needs_owner_watch(attributes.type)) co_return Watch();
  co_return co_await add_watch(to_integer(attributes.inode_id), attributes.inode_id);
}

Task<> OwnerWatcher::watch_root() {
  root_watch_ = co_await add_watch(kRootNodeId, kRootInode);
  co_await watches_.renew_watch(kRootInode);
  // The kernel's owner of the root is uid 0 until its first getattr.
  co_await directory_refresher_.look_up_root();
}

// The shard announces no change to its writer.
Task<> OwnerWatcher::refresh_other_nodes(NodeId node_id, Attributes attributes) {
  setattr_owners_.insert(attributes.inode_id, {node_id, get_owner(attributes)});
  for (const NodeId other_id : list_watched_nodes(attributes.inode_id)) {
    const Attributes* recorded = nodes_.find_attributes(other_id);
    if (other_id != node_id && recorded != nullptr &&
        (get_owner(*recorded) != get_owner(attributes) || nodes_.find_pending_change(other_id)))
      co_await refresh_directory(attributes.inode_id, other_id);
  }
}

Task<Attributes> OwnerWatcher::prepare_setattr_reply(Setattr setattr, Attributes attributes) {
  const InodeId inode_id = attributes.inode_id;
  if (attributes.type == FileType::kDirectory) {
    co_await refresh_other_nodes(setattr.node_id, attributes);
  } else {
    setattr_thread_ids_.insert(inode_id, setattr.thread_id);
  }
  while (true) {
    const Attributes recorded =
        nodes_.record_attributes(setattr.node_id, attributes, setattr.record_count, setattr.thread_id);
    co_await walks_.wait_for_checks(setattr.node_id);
    // Of two sets of permissions, the one that was recorded later can be the older.
    const bool is_current = setattr.change_count == get_change_count() &&
                            get_permissions(recorded) == get_permissions(attributes);
    if (is_current || RIDGE_IS_BUG_PLANTED("setattr-restores-old-owner")) co_return recorded;
    setattr.record_count = nodes_.get_record_count();
    setattr.change_count = get_change_count();
    const Result<InodeReply> reply = co_await names_.get_inode({.is_prechecked = true}, inode_id);
    if (!reply) co_return recorded;
    attributes = reply->attributes;
  }
}

std::vector<NodeId> OwnerWatcher::list_watched_nodes(InodeId inode_id) const {
  std::vector<NodeId> node_ids;
  for (auto entry = watched_nodes_.lower_bound({inode_id, 0});
       entry != watched_nodes_.end() && entry->first == inode_id; entry = watched_nodes_.upper_bound(*entry))
    node_ids.push_back(entry->second);
  return node_ids;
}

Task<> OwnerWatcher::refresh_owner(InodeId inode_id) {
  for (const NodeId node_id : list_watched_nodes(inode_id)) {
    const bool is_special = InodeId{node_id} == inode_id && inode_id != kRootInode;
    auto refresh = is_special ? refresh_special_file(inode_id) : refresh_directory(inode_id, node_id);
    co_await refresh;
  }
}

Task<> OwnerWatcher::refresh_special_file(InodeId inode_id) {
  if (const pid_t* thread_id = setattr_thread_ids_.find(inode_id))
    co_await inspector_.wait_for_preempted_threads({*thread_id});
  co_await refresher_.refresh_inode(inode_id);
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
    break;
  }
  const bool is_refreshed = co_await directory_refresher_.refresh_node(node_id, kNoThreadId);
  // A getattr finishes the pending change of a node without a path, although its reply may be discarded.
  if (node_id != kRootNodeId && (!is_refreshed || !nodes_.find_path(node_id)))
    co_await directory_refresher_.refresh_unreachable_node(node_id);
}

}  // namespace ridge
