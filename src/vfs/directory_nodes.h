#pragma once

#include <absl/cleanup/cleanup.h>
#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>
#include <sys/types.h>

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/namespace_types.h"
#include "vfs/bounded_cache.h"

namespace ridge {

// The number by which the kernel identifies one of its inodes.
using NodeId = uint64_t;
inline constexpr NodeId kRootNodeId = 1;

// A name in the kernel's directory tree.
struct NodeLink {
  NodeLink() = default;
  NodeLink(NodeId parent_node_id, std::string_view entry_name)
      : parent_id(parent_node_id), name(entry_name) {}
  auto operator<=>(const NodeLink&) const = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const NodeLink& link) {  // NOLINT(readability-identifier-naming)
    return Hash::combine(std::move(hash), link.parent_id, link.name);
  }

  NodeId parent_id = 0;
  std::string name;
};

// Assigns the node ids of directories (journal/260-directory-nodes.md). Any other node id is an inode id.
//
// The kernel keeps a directory's node below one parent. If a lookup returns it below another, the kernel
// tries to move it, and fails with ESTALE or ELOOP if a lock is taken or its tree has the opposite nesting.
// So a directory gets one node for each parent node, and a directory that another client moved is new to the
// kernel.
class DirectoryNodes {
 public:
  DirectoryNodes();

  // The kernel must have a reference to `node_id`.
  InodeId get_inode_id(NodeId node_id) const;
  const std::string& get_name(NodeId node_id) const { return nodes_.at(node_id).link.name; }
  size_t get_node_count() const { return nodes_.size(); }

  // Returns nullopt unless exactly one node has `link`, so that a reply with it moves and replaces no entry.
  std::optional<NodeId> find_node(const NodeLink& link) const;
  // Returns the node that a reply has last named as `link`. The earlier ones are of directories that another
  // client has moved or removed.
  std::optional<NodeId> find_last_node(const NodeLink& link) const;
  // Returns one of the directory's nodes.
  std::optional<NodeId> find_any_node(InodeId inode_id) const;
  // Returns the path from the root, which begins with ".", or nullopt if find_node() fails on it.
  std::optional<std::string> find_path(NodeId node_id) const;
  // Returns the parent first. It omits the root, and ends at a node whose parent is unknown. Above a node
  // whose move is not finished, the ancestors of its earlier name follow those of its destination.
  absl::InlinedVector<NodeId, 16> list_ancestors(NodeId node_id) const;
  bool is_ancestor(NodeId ancestor_id, NodeId node_id) const;
  // The next lookup of the node's name gets a new node.
  void retire_node(NodeId node_id) {
    if (nodes_.contains(node_id)) remove_from_indexes(node_id);
  }
  void add_reference(NodeId node_id) { ++nodes_.at(node_id).reference_count; }
  // Returns the node for a reply that names the directory as `link`. Each call adds one reference.
  NodeId add_reference(const NodeLink& link, InodeId inode_id);
  // The same with a node that no other reply will name.
  NodeId add_temporary_node(const NodeLink& link, InodeId inode_id);
  bool is_temporary(NodeId node_id) const {
    return nodes_.contains(node_id) && nodes_.at(node_id).is_temporary;
  }
  // Returns the node that add_reference() would use, unless that is a new one.
  std::optional<NodeId> find_child(NodeId parent_id, InodeId inode_id) const;
  void remove_references(NodeId node_id, uint64_t count);
  // Call it when the kernel has taken the reply to a rename, which moves the node itself.
  // `node_id` is zero unless the source is a directory.
  void record_rename(const NodeLink& source, const NodeLink& destination, NodeId node_id);
  // Call it when `link` is removed or is not a directory.
  void remove_link(const NodeLink& link);

  // Call it for each lookup after which the kernel may get an entry of the name, of any type.
  void record_name(const NodeLink& link);
  // False if the kernel has certainly no entry of the name.
  bool may_have_entry(const NodeLink& link) const;
  // The same two for an entry that is neither a directory nor a regular file. No name contains a slash.
  void record_special_name(const NodeLink& link) { record_name({link.parent_id, link.name + '/'}); }
  bool may_have_special_entry(const NodeLink& link) const {
    return may_have_entry({link.parent_id, link.name + '/'});
  }

  // The attributes in the replies.

  // New permissions of a node, which the kernel may lack.
  struct PendingChange {
    uint64_t number = 0;
    pid_t setattr_thread_id = 0;  // The caller of the node's last setattr.
    bool is_from_setattr = false;
  };
  // Read it before a shard is asked for attributes.
  uint64_t get_record_count() const { return record_count_; }
  // Returns the attributes for the reply. Those are the recorded ones if they have other permissions that
  // were recorded after `record_count`, and so may be newer. Pass `setattr_thread_id` for a setattr.
  Attributes record_attributes(NodeId node_id, const Attributes& attributes, uint64_t record_count,
                               pid_t setattr_thread_id = 0);
  // For a reply from memory, which can have a new node.
  void record_cached_attributes(NodeId node_id, const Attributes& attributes);
  // The result is null if none are recorded, and valid until the next suspension.
  const Attributes* find_attributes(NodeId node_id) const;
  std::optional<PendingChange> find_pending_change(NodeId node_id) const;
  // Call it once the kernel has the permissions of that change.
  void finish_change(NodeId node_id, uint64_t change_number);

  // From now on add_reference() replaces a node that has requests, unless it has subdirectories, is open or
  // is a working directory.
  void enable_aliases() { uses_aliases_ = true; }
  bool uses_aliases() const { return uses_aliases_; }
  // The kernel keeps the flocks of a directory in its node, so all opens must share one node.
  void add_opens(NodeId node_id, int count);
  bool is_open(NodeId node_id) const { return nodes_.contains(node_id) && nodes_.at(node_id).open_count > 0; }
  // Returns true if the node or an ancestor was replaced. The directories of its path then keep their nodes.
  bool pin_replacement(NodeId node_id);
  // The directory gets no further alias.
  void pin_directory(InodeId inode_id) { pinned_directories_.insert(inode_id, true); }
  // Counts a request that may hold the kernel's lock of the node, until the result is destroyed.
  [[nodiscard]] auto track_request(NodeId node_id) {
    add_requests(node_id, 1);
    return absl::Cleanup([this, node_id] { add_requests(node_id, -1); });
  }
  // Marks the node and its ancestors as parts of a working directory's path.
  void mark_as_working_directory(NodeId node_id);

  // getcwd(2) and ".." follow another client's rename only if the kernel does move the node.

  // Returns a node that the kernel has below another directory and may move below `parent_id`.
  std::optional<NodeId> find_movable_node(NodeId parent_id, InodeId inode_id) const;
  // Adds one reference. The node's parent is unknown, and no other reply names the node, until finish_move().
  void begin_move(NodeId node_id, const NodeLink& destination);
  void finish_move(NodeId node_id);
  // Call it if the kernel has certainly not tried the move. The node is then movable again.
  void cancel_move(NodeId node_id);

 private:
  struct Node {
    InodeId inode_id{};
    NodeLink link;
    std::optional<NodeLink> earlier_link;  // The kernel may still have this one, until finish_move().
    std::optional<Attributes> attributes;
    uint64_t record_number = 0;
    PendingChange last_change;
    bool is_change_pending = false;
    uint64_t reference_count = 0;
    uint64_t link_number = 0;  // It rises with each reply or rename that gives a node its `link`.
    int request_count = 0;
    int open_count = 0;
    bool is_replaced = false;
    bool is_temporary = false;
    // True if the kernel has the node below `link.parent_id`, and the node is in both indexes.
    bool is_indexed = false;
    bool contains_working_directory = false;
  };

  void add_requests(NodeId node_id, int count);
  bool should_replace_node(NodeId node_id) const;
  void add_to_indexes(NodeId node_id);
  void remove_from_indexes(NodeId node_id);
  bool may_be_ancestor(NodeId ancestor_id, NodeId node_id) const;

  absl::flat_hash_map<NodeId, Node> nodes_;
  absl::btree_map<std::pair<InodeId, NodeId>, NodeId> ids_by_inode_and_parent_;
  absl::btree_set<std::pair<NodeLink, NodeId>> ids_by_link_;
  // By inode, because the kernel forgets the first replacement of a node at once and looks up another.
  BoundedCache<InodeId, bool> pinned_directories_;
  NodeId last_node_id_ = kRootNodeId;
  // Of all names in the nodes from `first_hashed_node_id_` on. Its size is bounded.
  absl::flat_hash_set<uint32_t> name_hashes_;
  NodeId first_hashed_node_id_ = kRootNodeId;
  uint64_t record_count_ = 0;
  uint64_t last_link_number_ = 0;
  bool uses_aliases_ = false;
};

}  // namespace ridge
