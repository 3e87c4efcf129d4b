#include "vfs/lock_dependents.h"

namespace ridge {
namespace {

// A new thread, uid or locked handle causes an inspection, so this only bounds the delay for a descriptor
// from a socket.
constexpr Duration kInspectionInterval = 5s;

}  // namespace

void LockDependents::record_request(pid_t thread_id, uint32_t user_id) {
  LockFences& fences = client_.get_shard_caller().get_lock_fences();
  if (thread_id == 0 || !fences.has_locks_of_other_users(user_id)) return;
  Inspection& inspection = inspections_.find_or_insert(thread_id);
  auto& inode_ids = inspection.inherited_inode_ids;
  if (inspection.user_id != user_id || get_time() >= inspection.expiry_time ||
      inspection.max_locked_handle_id != max_locked_handle_id_) {
    inspection = {user_id, get_time() + kInspectionInterval, max_locked_handle_id_,
                  inspector_.list_open_files(thread_id)};
    if (inode_ids)
      std::erase_if(*inode_ids,
                    [&](InodeId id) { return !client_.is_open_only_by_other_users(id, user_id); });
  }
  for (const InodeId inode_id : inode_ids ? *inode_ids : fences.list_locked_files())
    fences.add_dependent_user(inode_id, user_id);
}

}  // namespace ridge
