#include "admin/outage_count.h"

#include <map>

#include "base/inode_set.h"
#include "cluster/all_shards.h"
#include "protocol/tree_wait_messages.h"

namespace ridge {
namespace {

struct ExposedTree {
  InodeSet inode_ids;
  InodeSet listable_inode_ids;
  ExposedFileCounts counts;
};

using ExposedTrees = std::map<InodeId, ExposedTree>;  // By root.

Task<Result<EmptyReply>> scan_shard(ClusterConnection& connection, ExposedTrees& trees,
                                    ListUnprotectedFilesRequest request, ShardId shard_id) {
  while (true) {
    RIDGE_CO_ASSIGN(auto reply, co_await connection.call_shard(shard_id, request));
    for (const ExposedFile& file : reply.exposed_files) {
      ExposedTree& tree = trees[file.root_id];
      tree.counts.file_count += tree.inode_ids.insert_id(file.inode_id);
      if (file.is_listable)
        tree.counts.listable_file_count += tree.listable_inode_ids.insert_id(file.inode_id);
    }
    if (!reply.next_cursor) co_return EmptyReply();
    request.cursor = std::move(*reply.next_cursor);
  }
}

}  // namespace

struct ExposedFileCounter::Scan {
  ExposedTrees trees;
  std::optional<Status> status;
};

Task<Result<ExposedFileCounts>> ExposedFileCounter::count_files(InodeId directory_id) {
  if (!next_scan_) next_scan_ = std::make_shared<Scan>();
  const std::shared_ptr<Scan> scan = next_scan_;
  const ExposedTree& tree = scan->trees[directory_id];
  const Semaphore::Permit permit = co_await scan_mutex_.acquire();
  if (next_scan_ == scan) next_scan_.reset();
  if (!scan->status) scan->status = co_await run_scan(*scan);
  if (!*scan->status) co_return scan->status->error();
  co_return tree.counts;
}

Task<Status> ExposedFileCounter::run_scan(Scan& scan) {
  ListUnprotectedFilesRequest request{{credentials_}, kRootInode, map_.epoch};
  for (const TargetInfo& target : map_.targets) {
    if (target.state == TargetState::kDown) request.down_target_ids.push_back(target.id);
  }
  for (const auto& [root_id, tree] : scan.trees) request.outage_root_ids.push_back(root_id);
  RIDGE_CO_TRY(co_await run_on_shards<EmptyReply>(
      connection_, std::bind_front(scan_shard, std::ref(connection_), std::ref(scan.trees), request)));
  co_return {};
}

}  // namespace ridge
