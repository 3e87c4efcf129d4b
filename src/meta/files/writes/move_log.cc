#include "meta/files/writes/move_log.h"

#include <algorithm>

#include "meta/intent_locks.h"
#include "meta/records.h"
#include "protocol/namespace_messages.h"

namespace ridge {
namespace {

constexpr size_t kMaxMoveCount = 65536;
constexpr Duration kRequestTime = 1s;

}  // namespace

void MoveLog::record_move(InodeId inode_id) {
  moves_.push_back({get_time(), inode_id});
  if (moves_.size() <= kMaxMoveCount) return;
  start_time_ = moves_.front().time;
  moves_.pop_front();
  ++first_cursor_;
}

Task<Result<bool>> MoveLog::is_in_trees(InodeId directory_id, TreeMembership& membership) {
  // Reads at different times can show a cycle, which ends at one of these entries.
  std::vector<InodeId> path;
  while (membership.try_emplace(directory_id, false).second) {
    path.push_back(directory_id);
    const Result<InodeReply> reply = co_await shard_.get_connection().call_shard(
        get_shard_id(directory_id), GetInodeRequest{.inode_id = directory_id});
    // The inode has left a directory that was removed, so the log has a later move.
    if (reply.has_error_code(ErrorCode::kStaleHandle)) co_return false;
    RIDGE_CO_TRY(reply);
    directory_id = reply->attributes.parent_id;
  }
  const bool is_member = membership.at(directory_id);
  for (const InodeId id : path) membership[id] = is_member;
  co_return is_member;
}

Task<Status> MoveLog::add_inode(const Identity& identity, InodeId inode_id, TreeMembership& membership,
                                ListMovedInodesReply& reply) {
  co_await yield_now();
  const Result<Inode> inode =
      shard_.get_inodes().load(*BackgroundTransaction(shard_.get_leadership()), inode_id);
  if (!inode || (inode->type != FileType::kRegular && inode->type != FileType::kDirectory)) co_return {};
  for (const Link& link : inode->links) {
    RIDGE_CO_ASSIGN(const bool is_member, co_await is_in_trees(link.directory_id, membership));
    if (!is_member) continue;
    const Status access = co_await shard_.check_reachability(make_caller(identity, {}), inode_id);
    if (access.has_error_code(ErrorCode::kStaleHandle)) break;
    RIDGE_CO_TRY(access);
    (inode->type == FileType::kRegular ? reply.file_ids : reply.directory_ids).push_back(inode_id);
    break;
  }
  co_return {};
}

Task<Result<ListMovedInodesReply>> MoveLog::list_moved_inodes(const Identity& identity,
                                                              ListMovedInodesRequest request) {
  if (request.root_ids.size() > kMaxMoveLogRootCount) {
    co_return make_error(ErrorCode::kTooLarge, "a request has {} directories; the limit is {}",
                         request.root_ids.size(), kMaxMoveLogRootCount);
  }
  // A deposed leader lacks the newest moves.
  shard_.get_leadership().begin_transaction();
  co_await shard_.get_leadership().commit_transaction();

  TreeMembership membership{{kRootInode, false}};
  for (const InodeId root_id : request.root_ids) membership[root_id] = true;
  const TimePoint request_time = get_time();
  ListMovedInodesReply reply{.covered_age =
                                 std::clamp<Duration>(request.max_age, 0s, request_time - start_time_)};
  uint64_t cursor = request.cursor;
  if (cursor == 0) {
    cursor =
        first_cursor_ + (std::ranges::lower_bound(moves_, request_time - reply.covered_age, {}, &Move::time) -
                         moves_.begin());
    // A rename that is only prepared here may already be visible on another shard.
    for (const InodeId inode_id : shard_.get_intent_locks().list_locked_inodes())
      RIDGE_CO_TRY(co_await add_inode(identity, inode_id, membership, reply));
  }
  for (; cursor != first_cursor_ + moves_.size(); ++cursor) {
    if (cursor - first_cursor_ > moves_.size())
      co_return make_error(ErrorCode::kConflict, "shard {} no longer has the requested moves",
                           shard_.get_id());
    if (get_time() >= request_time + kRequestTime) {
      reply.next_cursor = cursor;
      break;
    }
    RIDGE_CO_TRY(co_await add_inode(identity, moves_[cursor - first_cursor_].inode_id, membership, reply));
  }
  co_return reply;
}

}  // namespace ridge
