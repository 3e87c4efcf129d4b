#include "admin/outage_count.h"

#include <numeric>

#include "base/inode_set.h"
#include "cluster/all_shards.h"
#include "protocol/tree_wait_messages.h"

namespace ridge {
namespace {

Task<Result<uint64_t>> count_listed_files(ClusterConnection& connection, ListUnprotectedFilesRequest request,
                                          ShardId shard_id) {
  InodeSet inode_ids;
  for (uint64_t file_count = 0;;) {
    RIDGE_CO_ASSIGN(auto reply, co_await connection.call_shard(shard_id, request));
    for (const TreeFile& file : reply.files) file_count += inode_ids.insert_id(file.inode_id);
    if (!reply.next_cursor) co_return file_count;
    request.cursor = std::move(*reply.next_cursor);
  }
}

}  // namespace

Task<Result<uint64_t>> count_files_exposed_by_outage(ClusterConnection& connection, Credentials credentials,
                                                     InodeId directory_id, const ClusterMap& map) {
  ListUnprotectedFilesRequest request{{std::move(credentials)}, directory_id, map.epoch};
  for (const TargetInfo& target : map.targets) {
    if (target.state == TargetState::kDown) request.down_target_ids.push_back(target.id);
  }
  request.is_outage_only = true;
  RIDGE_CO_ASSIGN(const std::vector<uint64_t> file_counts,
                  co_await run_on_shards<uint64_t>(
                      connection, std::bind_front(count_listed_files, std::ref(connection), request)));
  co_return std::reduce(file_counts.begin(), file_counts.end());
}

}  // namespace ridge
