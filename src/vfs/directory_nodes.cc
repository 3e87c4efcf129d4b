#include "vfs/directory_nodes.h"

#include "base/simulation_hooks.h"
#include "protocol/partitioning.h"
#include "protocol/session_messages.h"

namespace ridge {
namespace {

// The set then fills a table of 640 KiB.
constexpr size_t kMaxNameHashCount = 100'000;

uint32_t hash_link(const NodeLink& link) {
  return static_cast<uint32_t>(hash_name(InodeId{link.parent_id}, link.name));
}

// There is no shard 0, so no inode has such an id.
bool is_directory_node(NodeId node_id) { return get_shard_id(InodeId{node_id}) == ShardId{}; }

}  // namespace

DirectoryNodes::DirectoryNodes() { nodes_[kRootNodeId] = {.inode_id = kRootInode}; }

InodeId DirectoryNodes::get_inode_id(NodeId node_id) const {
  return is_directory_node(node_id) ? nodes_.at(node_id).inode_id : InodeId{node_id};
}

std::optional<NodeId> DirectoryNodes::find_node(const NodeLink& link) const {
  const auto entry = ids_by_link_.lower_bound({link, 0});
  const auto has_link = [&](auto other) { return other != ids_by_link_.end() && other->first == link; };
  return has_link(entry) && !has_link(std::next(entry)) ? std::optional(entry->second) : std::nullopt;
}

std::optional<NodeId> DirectoryNodes::find_last_node(const NodeLink& link) const {
  const auto first = ids_by_link_.lower_bound({link, 0});
  const auto end = ids_by_link_.upper_bound({link, UINT64_MAX});
  if (first == end) return std::nullopt;
  const auto get_link_number = [this](const auto& entry) { return nodes_.at(entry.second).link_number; };
  return std::ranges::max_element(first, end, {}, get_link_number)->second;
}

std::optional<NodeId> DirectoryNodes::find_child(NodeId parent_id, InodeId inode_id) const {
  const auto entry = ids_by_inode_and_parent_.find({inode_id, parent_id});
  return entry == ids_by_inode_and_parent_.end() ? std::nullopt : std::optional(entry->second);
}

std::optional<NodeId> DirectoryNodes::find_any_node(InodeId inode_id) const {
  if (inode_id == kRootInode) return kRootNodeId;
  const auto entry = ids_by_inode_and_parent_.lower_bound({inode_id, 0});
  if (entry == ids_by_inode_and_parent_.end() || entry->first.first != inode_id) return std::nullopt;
  return entry->second;
}

std::optional<std::string> DirectoryNodes::find_path(NodeId node_id) const {
  std::string path;
  while (node_id != kRootNodeId) {
    const auto entry = nodes_.find(node_id);
    if (entry == nodes_.end() || find_node(entry->second.link) != node_id || path.size() > kMaxPathLength)
      return std::nullopt;
    path.insert(0, "/" + entry->second.link.name);
    node_id = entry->second.link.parent_id;
  }
  return "." + path;
}

absl::InlinedVector<NodeId, 16> DirectoryNodes::list_ancestors(NodeId node_id) const {
  absl::InlinedVector<NodeId, 16> ancestor_ids;
  absl::InlinedVector<NodeId, 4> pending_ids;
  const auto push_parents = [&](const Node& node) {
    if (node.earlier_link) pending_ids.push_back(node.earlier_link->parent_id);
    pending_ids.push_back(node.link.parent_id);
  };
  if (const auto entry = nodes_.find(node_id); entry != nodes_.end()) push_parents(entry->second);
  while (!pending_ids.empty()) {
    const auto entry = nodes_.find(pending_ids.back());
    pending_ids.pop_back();
    if (entry == nodes_.end() || entry->first == kRootNodeId ||
        std::ranges::count(ancestor_ids, entry->first) > 0)
      continue;
    ancestor_ids.push_back(entry->first);
    push_parents(entry->second);
  }
  return ancestor_ids;
}

bool DirectoryNodes::is_ancestor(NodeId ancestor_id, NodeId node_id) const {
  return std::ranges::count(list_ancestors(node_id), ancestor_id) > 0;
}

void DirectoryNodes::record_name(const NodeLink& link) {
  if (link.parent_id >= first_hashed_node_id_) name_hashes_.insert(hash_link(link));
  if (name_hashes_.size() < kMaxNameHashCount) return;
  name_hashes_.clear();
  first_hashed_node_id_ = last_node_id_ + 1;
}

bool DirectoryNodes::may_have_entry(const NodeLink& link) const {
  return link.parent_id < first_hashed_node_id_ || name_hashes_.contains(hash_link(link));
}

Attributes DirectoryNodes::record_attributes(NodeId node_id, const Attributes& attributes,
                                             uint64_t record_count, pid_t setattr_thread_id) {
  const auto entry = nodes_.find(node_id);
  if (entry == nodes_.end()) return attributes;
  Node& node = entry->second;
  if (setattr_thread_id != 0) node.last_change.setattr_thread_id = setattr_thread_id;
  if (node.attributes && get_permissions(*node.attributes) != get_permissions(attributes)) {
    if (node.record_number > record_count) return *node.attributes;
    ++node.last_change.number;
    node.last_change.is_from_setattr = setattr_thread_id != 0;
    node.is_change_pending = true;
  }
  node.attributes = attributes;
  node.record_number = ++record_count_;
  return attributes;
}

void DirectoryNodes::record_cached_attributes(NodeId node_id, const Attributes& attributes) {
  if (Node& node = nodes_.at(node_id); !node.attributes) node.attributes = attributes;
}

const Attributes* DirectoryNodes::find_attributes(NodeId node_id) const {
  const auto entry = nodes_.find(node_id);
  return entry == nodes_.end() || !entry->second.attributes ? nullptr : &*entry->second.attributes;
}

std::optional<DirectoryNodes::PendingChange> DirectoryNodes::find_pending_change(NodeId node_id) const {
  const auto entry = nodes_.find(node_id);
  if (entry == nodes_.end() || !entry->second.is_change_pending) return std::nullopt;
  return entry->second.last_change;
}

void DirectoryNodes::finish_change(NodeId node_id, uint64_t change_number) {
  const auto entry = nodes_.find(node_id);
  if (entry != nodes_.end() && entry->second.last_change.number == change_number)
    entry->second.is_change_pending = false;
}

NodeId DirectoryNodes::add_reference(const NodeLink& link, InodeId inode_id) {
  auto entry = ids_by_inode_and_parent_.find({inode_id, link.parent_id});
  if (RIDGE_IS_BUG_PLANTED("moved-directory-keeps-node"))
    entry = std::ranges::find(ids_by_inode_and_parent_, inode_id,
                              [](const auto& other) { return other.first.first; });
  const NodeId node_id = entry == ids_by_inode_and_parent_.end() || should_replace_node(entry->second)
                             ? ++last_node_id_
                             : entry->second;
  if (entry != ids_by_inode_and_parent_.end() && entry->second != node_id)
    nodes_.at(entry->second).is_replaced = true;
  Node& node = nodes_[node_id];
  // The kernel needs no lock to change a node's name within its parent.
  if (node.link != link) {
    remove_from_indexes(node_id);
    node.inode_id = inode_id;
    node.link = link;
    add_to_indexes(node_id);
  }
  ++node.reference_count;
  node.link_number = ++last_link_number_;
  return node_id;
}

NodeId DirectoryNodes::add_temporary_node(const NodeLink& link, InodeId inode_id) {
  nodes_[++last_node_id_] = {.inode_id = inode_id, .link = link, .reference_count = 1, .is_temporary = true};
  return last_node_id_;
}

void DirectoryNodes::remove_references(NodeId node_id, uint64_t count) {
  if (!is_directory_node(node_id) || node_id == kRootNodeId) return;
  Node& node = nodes_.at(node_id);
  node.reference_count -= count;
  if (node.reference_count > 0) return;
  remove_from_indexes(node_id);
  nodes_.erase(node_id);
}

void DirectoryNodes::remove_link(const NodeLink& link) {
  while (const std::optional<NodeId> node_id = find_last_node(link)) remove_from_indexes(*node_id);
}

void DirectoryNodes::record_rename(const NodeLink& source, const NodeLink& destination, NodeId node_id) {
  if (may_have_special_entry(source)) record_special_name(destination);
  remove_link(destination);
  if (!nodes_.contains(node_id)) return;
  remove_from_indexes(node_id);
  nodes_.at(node_id).link = destination;
  finish_move(node_id);
}

void DirectoryNodes::mark_as_working_directory(NodeId node_id) {
  for (auto entry = nodes_.find(node_id);
       entry != nodes_.end() && !std::exchange(entry->second.contains_working_directory, true);) {
    entry = nodes_.find(entry->second.link.parent_id);
  }
}

std::optional<NodeId> DirectoryNodes::find_movable_node(NodeId parent_id, InodeId inode_id) const {
  if (ids_by_inode_and_parent_.contains({inode_id, parent_id})) return std::nullopt;
  for (auto entry = ids_by_inode_and_parent_.lower_bound({inode_id, 0});
       entry != ids_by_inode_and_parent_.end() && entry->first.first == inode_id; ++entry) {
    const Node& node = nodes_.at(entry->second);
    if (may_be_ancestor(entry->second, parent_id)) continue;
    const auto old_parent = nodes_.find(node.link.parent_id);
    if (old_parent != nodes_.end() && old_parent->second.inode_id != nodes_.at(parent_id).inode_id) {
      return entry->second;
    }
  }
  return std::nullopt;
}

void DirectoryNodes::begin_move(NodeId node_id, const NodeLink& destination) {
  remove_from_indexes(node_id);
  Node& node = nodes_.at(node_id);
  node.earlier_link = std::exchange(node.link, destination);
  ++node.reference_count;
}

void DirectoryNodes::finish_move(NodeId node_id) {
  add_to_indexes(node_id);
  Node& node = nodes_.at(node_id);
  node.earlier_link.reset();
  node.link_number = ++last_link_number_;
  if (node.contains_working_directory) mark_as_working_directory(node.link.parent_id);
}

void DirectoryNodes::cancel_move(NodeId node_id) {
  const auto entry = nodes_.find(node_id);
  if (entry == nodes_.end() || !entry->second.earlier_link) return;
  entry->second.link = *entry->second.earlier_link;
  finish_move(node_id);
}

void DirectoryNodes::add_requests(NodeId node_id, int count) {
  if (!uses_aliases_) return;
  // The kernel may forget the node once the caller of a request is killed.
  if (const auto entry = nodes_.find(node_id); entry != nodes_.end()) entry->second.request_count += count;
}

void DirectoryNodes::add_opens(NodeId node_id, int count) {
  if (const auto entry = nodes_.find(node_id); entry != nodes_.end()) entry->second.open_count += count;
}

bool DirectoryNodes::pin_replacement(NodeId node_id) {
  std::vector<InodeId> inode_ids;
  bool is_replaced = false;
  for (auto entry = nodes_.find(node_id); entry != nodes_.end() && inode_ids.size() < nodes_.size();
       entry = nodes_.find(entry->second.link.parent_id)) {
    inode_ids.push_back(entry->second.inode_id);
    is_replaced |= entry->second.is_replaced;
  }
  if (!is_replaced) return false;
  for (const InodeId inode_id : inode_ids) pinned_directories_.insert(inode_id, true);
  return true;
}

bool DirectoryNodes::should_replace_node(NodeId node_id) const {
  const Node& node = nodes_.at(node_id);
  if (node.request_count == 0 || node.open_count > 0 || pinned_directories_.find(node.inode_id) != nullptr ||
      node.contains_working_directory)
    return false;
  NodeLink first_link;
  first_link.parent_id = node_id;
  const auto child = ids_by_link_.lower_bound({first_link, 0});
  return child == ids_by_link_.end() || child->first.parent_id != node_id;
}

void DirectoryNodes::add_to_indexes(NodeId node_id) {
  Node& node = nodes_.at(node_id);
  const std::pair key(node.inode_id, node.link.parent_id);
  if (const auto entry = ids_by_inode_and_parent_.find(key); entry != ids_by_inode_and_parent_.end()) {
    remove_from_indexes(entry->second);
  }
  ids_by_inode_and_parent_.emplace(key, node_id);
  ids_by_link_.emplace(node.link, node_id);
  node.is_indexed = true;
  node.is_temporary = false;
}

void DirectoryNodes::remove_from_indexes(NodeId node_id) {
  Node& node = nodes_.at(node_id);
  if (!std::exchange(node.is_indexed, false)) return;
  ids_by_inode_and_parent_.erase({node.inode_id, node.link.parent_id});
  ids_by_link_.erase({node.link, node_id});
}

bool DirectoryNodes::may_be_ancestor(NodeId ancestor_id, NodeId node_id) const {
  for (size_t depth = 0; depth < nodes_.size() && node_id != ancestor_id; ++depth) {
    if (node_id == kRootNodeId) return false;
    const auto entry = nodes_.find(node_id);
    if (entry == nodes_.end() || !entry->second.is_indexed) break;
    node_id = entry->second.link.parent_id;
  }
  return true;
}

}  // namespace ridge
