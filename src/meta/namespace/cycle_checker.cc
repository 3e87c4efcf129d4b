#include "meta/namespace/cycle_checker.h"

#include <absl/container/flat_hash_set.h>

#include "base/simulation_hooks.h"
#include "meta/intent_locks.h"
#include "meta/namespace/namespace.h"
#include "meta/records.h"

namespace ridge {
namespace {

Error make_changing_error(InodeId directory_id) {
  return make_error(ErrorCode::kConflict, "directory inode {} changed during a directory move", directory_id);
}

Result<GetParentReply> read_parent(Shard& shard, Transaction& transaction, InodeId directory_id) {
  if (shard.get_intent_locks().is_inode_locked(directory_id) &&
      !RIDGE_IS_BUG_PLANTED("move-ignores-moving-ancestor"))
    return make_changing_error(directory_id);
  const Result<Inode*> directory = shard.get_inodes().load_directory(transaction, directory_id);
  if (!directory || (*directory)->links.empty()) return make_changing_error(directory_id);
  return GetParentReply{(*directory)->links.front().directory_id};
}

}  // namespace

Task<Status> CycleChecker::check_move(DirectoryMove move, bool& may_form_cycle) {
  if (get_shard_id(move.directory_id) == shard_.get_id()) {
    if (shard_.get_intent_locks().is_inode_locked(move.directory_id))
      co_return make_changing_error(move.directory_id);
    shard_.get_intent_locks().set_inode_lock(locked_id_ = move.directory_id, true);
  }
  absl::flat_hash_set<InodeId> visited_ids{move.directory_id};
  for (InodeId ancestor_id = move.new_parent_id; ancestor_id != kRootInode;) {
    if (!visited_ids.insert(ancestor_id).second) {
      may_form_cycle = true;
      co_return make_changing_error(ancestor_id);
    }
    RIDGE_CO_ASSIGN(const GetParentReply reply, co_await get_parent(ancestor_id));
    ancestor_id = reply.parent_id;
  }
  RIDGE_RECORD_BRANCH("directory moved under the shared lock");
  co_return {};
}

Status CycleChecker::unlock_directory() {
  if (locked_id_ == InodeId{}) return {};
  if (std::exchange(is_unlocked_, true)) return make_changing_error(locked_id_);
  shard_.get_intent_locks().set_inode_lock(locked_id_, false);
  return {};
}

Task<Result<GetParentReply>> CycleChecker::get_parent(InodeId directory_id) {
  if (get_shard_id(directory_id) == shard_.get_id())
    co_return read_parent(shard_, *BackgroundTransaction(shard_.get_leadership()), directory_id);
  co_return co_await shard_.get_connection().call_shard(get_shard_id(directory_id),
                                                        GetParentRequest{directory_id});
}

Task<Result<GetParentReply>> handle_get_parent(Namespace& services, const Identity& identity,
                                               GetParentRequest request) {
  co_return co_await services.shard.run_read<GetParentReply>(
      identity, {}, InodeId{}, [&](RequestContext& context) {
        return read_parent(services.shard, context.transaction, request.directory_id);
      });
}

}  // namespace ridge
