#include "admin/moved_files.h"

#include "base/simulation_hooks.h"
#include "cluster/all_shards.h"
#include "protocol/move_log_messages.h"

namespace ridge {
namespace {

// Covers the time until the shard has the request.
constexpr Duration kAgeMargin = 1s;
constexpr int kMaxRoundCount = 8;
// New directories may be renamed in every round, so the update also ends after this many without a change.
constexpr int kUnchangedRoundCount = 2;
constexpr size_t kMaxConcurrentTreeCount = 64;

using MoveVisitor = absl::FunctionRef<Status(const ListMovedInodesReply&)>;

Task<Result<EmptyReply>> read_move_log(ClusterConnection& connection, InodeId root_id, TimePoint start_time,
                                       MoveVisitor visitor, ShardId shard_id) {
  ListMovedInodesRequest request{{root_id}, 2 * (get_time() - start_time + kAgeMargin)};
  do {
    RIDGE_CO_ASSIGN(const ListMovedInodesReply reply, co_await connection.call_shard(shard_id, request));
    if (request.cursor == 0 && reply.covered_age < get_time() - start_time)
      co_return make_error(ErrorCode::kConflict, "shard {} does not know all recent moves", shard_id);
    RIDGE_CO_TRY(visitor(reply));
    request.cursor = reply.next_cursor;
  } while (request.cursor != 0);
  co_return EmptyReply();
}

// Visits the inodes below `root_id` that were moved since `start_time`. Returns kConflict if some are
// unknown.
Task<Status> visit_moves(ClusterConnection& connection, InodeId root_id, TimePoint start_time,
                         MoveVisitor visitor) {
  RIDGE_CO_TRY(co_await run_on_shards<EmptyReply>(
      connection, std::bind_front(read_move_log, std::ref(connection), root_id, start_time, visitor)));
  co_return {};
}

// One round of update_moved_directories().
class TreeUpdater {
 public:
  TreeUpdater(NamespaceClient& names, DirectoryWalk& walk) : names_(names), walk_(walk) {}

  // Returns true if a directory has changed.
  Task<Result<bool>> update_trees(const std::vector<InodeId>& root_ids) {
    TaskGroup tasks;
    for (const InodeId root_id : root_ids) {
      tasks.spawn(update_tree(root_id));
      co_await tasks.join(kMaxConcurrentTreeCount - 1);
    }
    co_await tasks.join();
    RIDGE_CO_TRY(status_);
    co_return has_changed_;
  }

 private:
  void record_error(const Error& error) {
    if (status_ && !is_removal_error(error))
      status_ = add_context(error, "a directory that was moved meanwhile");
  }

  Task<> update_directory(InodeId inode_id, FileType type) {
    if (type != FileType::kDirectory) co_return;
    walk_.visited_ids.insert_id(inode_id);
    const Result<bool> has_changed = co_await walk_.update_directory(inode_id);
    if (!has_changed) co_return record_error(has_changed.error());
    has_changed_ |= *has_changed;
  }

  Task<> update_tree(InodeId root_id) {
    co_await update_directory(root_id, FileType::kDirectory);
    co_await walk_tree(
        names_, walk_.credentials, root_id, "",
        {.visit_entry =
             [this](const TreeEntry& found) {
               return update_directory(found.entry.inode_id, found.entry.type);
             },
         .report_error = [this](const std::string& /*path*/, const Error& error) { record_error(error); }});
  }

  NamespaceClient& names_;
  DirectoryWalk& walk_;
  Status status_;
  bool has_changed_ = false;
};

}  // namespace

Task<Status> check_moved_files(ClusterConnection& connection, InodeId root_id, TimePoint start_time,
                               absl::FunctionRef<bool(InodeId)> is_listed) {
  co_return co_await visit_moves(connection, root_id, start_time, [&](const ListMovedInodesReply& reply) {
    if (reply.directory_ids.empty() && std::ranges::all_of(reply.file_ids, is_listed)) return Status();
    return Status(Error{ErrorCode::kConflict, "an inode was renamed in the tree"});
  });
}

Task<Status> update_moved_directories(NamespaceClient& names, ClusterConnection& connection,
                                      DirectoryWalk walk) {
  if (RIDGE_IS_BUG_PLANTED("setting-omits-moved-directories")) co_return {};
  for (int round = 0, unchanged_count = 0; round < kMaxRoundCount; ++round) {
    std::vector<InodeId> missed_ids;
    const auto add_missed_ids = [&](const ListMovedInodesReply& reply) {
      for (const InodeId inode_id : reply.directory_ids) {
        if (walk.visited_ids.insert_id(inode_id)) missed_ids.push_back(inode_id);
      }
      return Status();
    };
    const TimePoint start_time = std::exchange(walk.start_time, get_time());
    const Status listing = co_await visit_moves(connection, walk.root_id, start_time, add_missed_ids);
    if (listing && missed_ids.empty()) co_return {};
    if (listing.has_error_code(ErrorCode::kConflict)) {
      walk.visited_ids = {};
      missed_ids = {walk.root_id};
    } else {
      RIDGE_CO_TRY(listing);
    }
    RIDGE_CO_ASSIGN(const bool has_changed, co_await TreeUpdater(names, walk).update_trees(missed_ids));
    unchanged_count = listing && !has_changed ? unchanged_count + 1 : 0;
    if (unchanged_count == kUnchangedRoundCount) co_return {};
  }
  co_return Error{ErrorCode::kConflict,
                  "directories below it keep being moved, so some may be unchanged; repeat the command"};
}

}  // namespace ridge
