#include "meta/files/resync/tree_locator.h"

#include <absl/container/btree_map.h>
#include <absl/container/node_hash_map.h>

#include "meta/intent_locks.h"
#include "meta/records.h"

namespace ridge {
namespace {

using NamedInode = GetNamedInodeRequest::Reply;

constexpr int kMaxSnapshotCount = 16;

NamedInode load_named_inode(Shard& shard, Transaction& transaction, InodeId inode_id) {
  const Result<Inode> inode = shard.get_inodes().load(transaction, inode_id);
  if (!inode) return {};
  return {{inode->links.begin(), inode->links.end()}, get_attributes(*inode)};
}

// Some inodes and their ancestors up to the tree's root, each read at another time.
class AncestorSnapshot {
 public:
  AncestorSnapshot(Shard& shard, const Caller& caller, InodeId root_id)
      : shard_(shard), caller_(caller), root_id_(root_id) {}

  Task<Status> read_inodes(std::vector<InodeId> inode_ids) {
    while (!inode_ids.empty()) {
      std::vector<Task<Status>> reads;
      std::vector<InodeId> level_ids;
      for (const InodeId inode_id : std::exchange(inode_ids, {})) {
        const auto [entry, is_new] = inodes_.try_emplace(inode_id);
        if (!is_new) continue;
        if (inode_id != root_id_) level_ids.push_back(inode_id);
        if (get_shard_id(inode_id) == shard_.get_id() && !shard_.get_intent_locks().is_inode_locked(inode_id))
          entry->second = load_named_inode(shard_, *BackgroundTransaction(shard_.get_leadership()), inode_id);
        else
          reads.push_back(fetch_inode(inode_id));
      }
      for (const Status& status : co_await when_all(std::move(reads))) RIDGE_CO_TRY(status);
      for (const InodeId inode_id : level_ids) {
        for (const Link& link : inodes_.at(inode_id).links) inode_ids.push_back(link.directory_id);
      }
    }
    co_return {};
  }

  // Returns TreeFile::path if the inode is in the tree. Appends the directories that it passed to `trace`.
  std::optional<std::string> find_path(InodeId inode_id, std::vector<InodeId>& trace) const {
    if (inode_id == root_id_) return std::nullopt;  // A file has nothing below it.
    for (const Link& file_link : inodes_.at(inode_id).links) {
      // Reads at different times can show a cycle.
      for (std::vector links{&file_link}; links.size() <= inodes_.size();) {
        const InodeId directory_id = trace.emplace_back(links.back()->directory_id);
        if (directory_id == root_id_) return make_path(links);
        const std::vector<Link>& directory_links = inodes_.at(directory_id).links;
        if (directory_links.empty()) break;
        links.push_back(&directory_links.front());
      }
    }
    return std::nullopt;
  }

  // Returns ExposedFile::is_listable for each of `directory_ids` that is above the inode.
  absl::btree_map<InodeId, bool> find_ancestors(InodeId inode_id, const InodeSet& directory_ids) const {
    absl::btree_map<InodeId, bool> ancestors;
    for (const Link& file_link : inodes_.at(inode_id).links) {
      bool is_listable = true;
      InodeId directory_id = file_link.directory_id;
      for (size_t depth = 0; depth < inodes_.size(); ++depth) {
        is_listable = is_listable && may_list(directory_id);
        if (directory_ids.has_id(directory_id)) ancestors[directory_id] |= is_listable;
        const std::vector<Link>& links = inodes_.at(directory_id).links;
        if (directory_id == root_id_ || links.empty()) break;
        directory_id = links.front().directory_id;
      }
    }
    return ancestors;
  }

 private:
  bool may_list(InodeId directory_id) const {
    return static_cast<bool>(
        check_access(caller_, inodes_.at(directory_id).attributes, kReadAccess | kExecuteAccess));
  }

  Task<Status> fetch_inode(InodeId inode_id) {
    RIDGE_CO_ASSIGN(inodes_.at(inode_id), co_await shard_.get_connection().call_shard(
                                              get_shard_id(inode_id), GetNamedInodeRequest{inode_id}));
    co_return {};
  }

  // `links` lead upwards.
  std::string make_path(const std::vector<const Link*>& links) const {
    std::string path;
    for (auto link = links.rbegin(); link != links.rend() && path.size() < kMaxPathLength; ++link) {
      if (!may_list((*link)->directory_id)) break;
      path += (path.empty() ? "" : "/") + (*link)->name;
    }
    return path;
  }

  Shard& shard_;
  const Caller& caller_;
  InodeId root_id_;
  absl::node_hash_map<InodeId, NamedInode> inodes_;
};

}  // namespace

// A file is outside the tree only if two successive snapshots show the same ancestors.
Task<Result<std::vector<TreeFile>>> locate_tree_files(Shard& shard, const Caller& caller, InodeId root_id,
                                                      std::vector<InodeId> inode_ids) {
  std::vector<TreeFile> files;
  absl::flat_hash_map<InodeId, std::vector<InodeId>> traces;
  for (int snapshot_count = 0; !inode_ids.empty(); ++snapshot_count) {
    if (snapshot_count == kMaxSnapshotCount)
      co_return make_error(ErrorCode::kBusy, "inode {} keeps moving between directories", inode_ids.front());
    co_await shard.get_leadership().yield_to_requests();
    AncestorSnapshot snapshot(shard, caller, root_id);
    RIDGE_CO_TRY(co_await snapshot.read_inodes(inode_ids));
    for (const InodeId inode_id : std::exchange(inode_ids, {})) {
      std::vector<InodeId> trace;
      if (std::optional<std::string> path = snapshot.find_path(inode_id, trace)) {
        files.push_back({inode_id, std::move(*path)});
      } else if (traces[inode_id] != trace) {
        traces[inode_id] = std::move(trace);
        inode_ids.push_back(inode_id);
      }
    }
  }
  co_return files;
}

Task<Result<std::vector<ExposedFile>>> locate_exposed_files(Shard& shard, const Caller& caller,
                                                            const InodeSet& root_ids,
                                                            std::vector<InodeId> inode_ids) {
  co_await shard.get_leadership().yield_to_requests();
  AncestorSnapshot snapshot(shard, caller, kRootInode);
  RIDGE_CO_TRY(co_await snapshot.read_inodes(inode_ids));
  absl::btree_map<InodeId, std::vector<ExposedFile>> files_by_root;
  for (const InodeId inode_id : inode_ids) {
    for (const auto& [root_id, is_listable] : snapshot.find_ancestors(inode_id, root_ids))
      files_by_root[root_id].push_back({root_id, inode_id, is_listable});
  }
  std::vector<ExposedFile> files;
  for (const auto& [root_id, root_files] : files_by_root) {
    const Status status = co_await shard.check_reachability(caller, root_id);
    if (status.has_error_code(ErrorCode::kPermissionDenied) || status.has_error_code(ErrorCode::kNotFound) ||
        status.has_error_code(ErrorCode::kStaleHandle))
      continue;
    RIDGE_CO_TRY(status);
    files.insert(files.end(), root_files.begin(), root_files.end());
  }
  co_return files;
}

Task<Result<NamedInode>> handle_get_named_inode(Shard& shard, const Identity& identity,
                                                GetNamedInodeRequest request) {
  co_return co_await shard.run_read<NamedInode>(
      identity, {}, InodeId{}, [&](RequestContext& context) -> Result<NamedInode> {
        RIDGE_TRY(shard.get_intent_locks().check_inode(request.inode_id));
        return load_named_inode(shard, context.transaction, request.inode_id);
      });
}

}  // namespace ridge
