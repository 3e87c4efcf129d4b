#include "admin/moved_files.h"

#include "cluster/all_shards.h"
#include "protocol/move_log_messages.h"

namespace ridge {
namespace {

// Covers the time until the shard has the request.
constexpr Duration kAgeMargin = 1s;

Task<Result<EmptyReply>> check_move_log(ClusterConnection& connection, InodeId root_id, TimePoint start_time,
                                        absl::FunctionRef<bool(InodeId)> is_listed, ShardId shard_id) {
  ListMovedInodesRequest request{{root_id}, 2 * (get_time() - start_time + kAgeMargin)};
  do {
    RIDGE_CO_ASSIGN(const ListMovedInodesReply reply, co_await connection.call_shard(shard_id, request));
    if (request.cursor == 0 && reply.covered_age < get_time() - start_time)
      co_return make_error(ErrorCode::kConflict, "shard {} does not know all recent moves", shard_id);
    if (!reply.directory_ids.empty() || !std::ranges::all_of(reply.file_ids, is_listed))
      co_return make_error(ErrorCode::kConflict, "an inode of shard {} was renamed in the tree", shard_id);
    request.cursor = reply.next_cursor;
  } while (request.cursor != 0);
  co_return EmptyReply();
}

}  // namespace

Task<Status> check_moved_files(ClusterConnection& connection, InodeId root_id, TimePoint start_time,
                               absl::FunctionRef<bool(InodeId)> is_listed) {
  RIDGE_CO_TRY(co_await run_on_shards<EmptyReply>(
      connection, std::bind_front(check_move_log, std::ref(connection), root_id, start_time, is_listed)));
  co_return {};
}

}  // namespace ridge
