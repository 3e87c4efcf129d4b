#include "admin/moved_files.h"

#include <absl/container/btree_set.h>

#include "admin/cluster_view.h"
#include "client/namespace/tree_walk.h"
#include "protocol/move_log_messages.h"

namespace ridge {
namespace {

// Covers the time until the shard has the request.
constexpr Duration kAgeMargin = 1s;

class MovedFileLister {
 public:
  MovedFileLister(NamespaceClient& names, ClusterConnection& connection, const Credentials& credentials)
      : names_(names), connection_(connection), credentials_(credentials) {}

  Task<Result<std::vector<InodeId>>> list_files(std::span<const InodeId> root_ids, TimePoint start_time) {
    absl::btree_set<InodeId> walked_ids;
    // A round that has walked a directory may have missed moves itself.
    for (bool has_walked = true; std::exchange(has_walked, false);) {
      const TimePoint round_time = get_time();
      for (auto remaining_ids = root_ids; !remaining_ids.empty();) {
        const auto batch = remaining_ids.first(std::min(remaining_ids.size(), kMaxMoveLogRootCount));
        remaining_ids = remaining_ids.subspan(batch.size());
        const auto replies = co_await run_on_shards<EmptyReply>(
            connection_, std::bind_front(&MovedFileLister::read_move_log, this, batch, start_time));
        if (!replies.has_error_code(ErrorCode::kConflict)) RIDGE_CO_TRY(replies);
        if (replies) continue;
        directory_ids_.insert(batch.begin(), batch.end());
        walked_ids.clear();
      }
      start_time = round_time;
      for (const InodeId directory_id : std::exchange(directory_ids_, {})) {
        if (!walked_ids.insert(directory_id).second) continue;
        has_walked = true;
        RIDGE_CO_TRY(co_await add_tree(directory_id));
      }
    }
    co_return std::vector(file_ids_.begin(), file_ids_.end());
  }

 private:
  // Returns kConflict if the log does not reach back to `start_time`.
  Task<Result<EmptyReply>> read_move_log(std::span<const InodeId> root_ids, TimePoint start_time,
                                         ShardId shard_id) {
    ListMovedInodesRequest request{{root_ids.begin(), root_ids.end()},
                                   2 * (get_time() - start_time + kAgeMargin)};
    do {
      RIDGE_CO_ASSIGN(const ListMovedInodesReply reply, co_await connection_.call_shard(shard_id, request));
      if (request.cursor == 0 && reply.covered_age < get_time() - start_time)
        co_return make_error(ErrorCode::kConflict, "shard {} does not know all recent moves", shard_id);
      file_ids_.insert(reply.file_ids.begin(), reply.file_ids.end());
      directory_ids_.insert(reply.directory_ids.begin(), reply.directory_ids.end());
      request.cursor = reply.next_cursor;
    } while (request.cursor != 0);
    co_return EmptyReply();
  }

  Task<> add_entry(const TreeEntry& found) {
    if (found.entry.type == FileType::kRegular) file_ids_.insert(found.entry.inode_id);
    co_return;
  }

  Task<Status> add_tree(InodeId directory_id) {
    Status status;
    const auto report_error = [&](const std::string& /*path*/, const Error& error) {
      if (!is_removal_error(error)) status = add_context(error, "cannot list a renamed directory");
    };
    co_await walk_tree(
        names_, credentials_, directory_id, "",
        {.visit_entry = std::bind_front(&MovedFileLister::add_entry, this), .report_error = report_error});
    co_return status;
  }

  NamespaceClient& names_;
  ClusterConnection& connection_;
  const Credentials& credentials_;
  absl::btree_set<InodeId> file_ids_;
  absl::btree_set<InodeId> directory_ids_;  // To be walked.
};

}  // namespace

Task<Result<std::vector<InodeId>>> list_moved_files(NamespaceClient& names, ClusterConnection& connection,
                                                    Credentials credentials,
                                                    std::span<const InodeId> root_ids, TimePoint start_time) {
  co_return co_await MovedFileLister(names, connection, credentials).list_files(root_ids, start_time);
}

}  // namespace ridge
