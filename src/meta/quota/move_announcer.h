#pragma once

#include "meta/quota/tree_tracker.h"
#include "rpc/server.h"

namespace ridge {

// Tells the shards which directories a move takes along, so that they need not visit the others.
class MoveAnnouncer {
 public:
  MoveAnnouncer(Shard& shard, TreeTracker& tracker) : shard_(shard), tracker_(tracker) {}

  void add_handlers(RpcService& service);

  // The caller holds the move lock exclusively. Returns the usage of the directory's tree. It fails if that
  // tree is large or has a quota in it, and the move is then correct without an announcement.
  Task<Result<Usage>> announce_move(InodeId directory_id, uint64_t move_id);

 private:
  using Listing = ListSubdirectoriesRequest::Reply;

  Task<Result<BeginTreeMoveRequest::Reply>> begin_move(const Identity& identity,
                                                       BeginTreeMoveRequest request);
  Task<Result<Listing>> list_partition(const Identity& identity, ListSubdirectoriesRequest request);
  Task<Result<Usage>> measure_move(const Identity& identity, MeasureTreeMoveRequest request);

  Task<Result<std::vector<Listing>>> list_partitions(InodeId directory_id);
  Task<Result<std::vector<InodeId>>> list_subdirectories(InodeId directory_id);
  Task<Result<std::vector<InodeId>>> list_tree(InodeId tree_id);

  Shard& shard_;
  TreeTracker& tracker_;
};

}  // namespace ridge
