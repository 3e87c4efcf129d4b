#pragma once

#include <span>

#include "admin/trash_walker.h"

namespace ridge {

inline constexpr size_t kMaxConcurrentTrashEntryCount = 128;

// The components of the path that remain below a directory. Without any, all of its entries are selected.
using RemainingNames = std::span<const std::string>;

inline RemainingNames drop_first_name(RemainingNames names) {
  return names.empty() ? names : names.subspan(1);
}

// Reads directories and their trash entries for one walk, and reports its results. A path is empty for the
// root.
class TrashReader {
 public:
  using SubdirectoryVisitor = std::function<Task<>(const std::string& name, InodeId inode_id)>;

  // `follows_last_name` says that the walk's path ends with a slash, so a symbolic link there is followed.
  TrashReader(Client& client, TrashWalkOptions options, bool follows_last_name = false)
      : client_(client), options_(std::move(options)), follows_last_name_(follows_last_name) {}

  // Visits the present subdirectories that `names` selects.
  Task<Status> visit_subdirectories(std::string path, InodeId directory_id, RemainingNames names,
                                    SubdirectoryVisitor visit_subdirectory);
  // Merges the pages of all shards, as far as each of them is complete.
  Task<Result<ListTrashRequest::Reply>> read_page(ListTrashRequest request);

  Task<> report_result(const std::string& path, const TrashListing* entry, Status status);
  // Reports an error of reading the directory, unless it was removed concurrently.
  Task<> report_directory_status(std::string path, Status status);

  bool is_selected(const TrashListing& entry) const {
    return entry.get_removal_time() >= options_.first_deletion_time && !entry.restore_token.empty();
  }
  bool is_stopped() const { return is_stopped_; }
  Client& get_client() const { return client_; }
  const TrashWalkOptions& get_options() const { return options_; }

 private:
  Task<Result<ListTrashRequest::Reply>> read_shard_page(ShardId shard_id, ListTrashRequest request);

  Client& client_;
  TrashWalkOptions options_;
  bool follows_last_name_;
  bool is_stopped_ = false;
};

}  // namespace ridge
