#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "meta/shard.h"
#include "protocol/move_log_messages.h"
#include "rpc/server.h"

namespace ridge {

// The shard's inodes that were most recently renamed or linked in this term.
class MoveLog {
 public:
  explicit MoveLog(Shard& shard) : shard_(shard) {}

  void add_handlers(RpcService& service) { service.add_handler(this, &MoveLog::list_moved_inodes); }
  void record_move(InodeId inode_id);

 private:
  struct Move {
    TimePoint time;
    InodeId inode_id{};
  };
  // Whether a directory is one of the request's roots or below one.
  using TreeMembership = absl::flat_hash_map<InodeId, bool>;

  Task<Result<bool>> is_in_trees(InodeId directory_id, TreeMembership& membership);
  Task<Status> add_inode(const Identity& identity, InodeId inode_id, TreeMembership& membership,
                         ListMovedInodesReply& reply);
  Task<Result<ListMovedInodesReply>> list_moved_inodes(const Identity& identity,
                                                       ListMovedInodesRequest request);

  Shard& shard_;
  std::deque<Move> moves_;
  // The cursor of the first of `moves_`. It is random, so that a cursor of another term is out of range.
  uint64_t first_cursor_ = get_runtime().get_random()() / 2 + 1;
  TimePoint start_time_ = get_time();  // No later move has been dropped.
};

}  // namespace ridge
