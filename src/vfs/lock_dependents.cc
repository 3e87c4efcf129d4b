#include "vfs/lock_dependents.h"

#include "client/namespace/lock_coverage.h"

namespace ridge {
namespace {

// A new thread, uid or locked handle causes an inspection, so this only bounds the delay for a descriptor
// from a socket.
constexpr Duration kInspectionInterval = 5s;

}  // namespace

template <typename Ids>
bool LockDependents::renew_inspection(Inspection<Ids>& inspection, uint32_t user_id) const {
  if (inspection.user_id == user_id && get_time() < inspection.expiry_time &&
      inspection.max_locked_handle_id == max_locked_handle_id_)
    return false;
  inspection = {user_id, get_time() + kInspectionInterval, max_locked_handle_id_};
  return true;
}

bool LockDependents::needs_descriptors(pid_t thread_id, uint32_t user_id) const {
  const LockFences& fences = client_.get_shard_caller().get_lock_fences();
  return thread_id != 0 && fences.has_fences() && fences.has_locks_of_other_users(user_id);
}

Task<LockDependents::InodeIds> LockDependents::list_inherited_files(pid_t thread_id, uint32_t user_id) {
  InodeIds inode_ids = co_await inspector_.list_open_files(thread_id);
  if (inode_ids)
    std::erase_if(*inode_ids, [&](InodeId id) { return !client_.is_open_only_by_other_users(id, user_id); });
  co_return inode_ids;
}

Task<> LockDependents::record_descriptors(pid_t thread_id, uint32_t user_id) {
  auto& inspection = inherited_files_.find_or_insert(thread_id);
  // A running inspection is not renewed, so that a later request cannot overtake those that wait for it.
  if ((!inspection.ids || inspection.ids->has_value()) && renew_inspection(inspection, user_id))
    inspection.ids = SharedResult<InodeIds>::start_task(tasks_, list_inherited_files(thread_id, user_id));
  const auto result = inspection.ids;
  co_await result->wait();
  const InodeIds& inode_ids = result->get_value();
  LockFences& fences = client_.get_shard_caller().get_lock_fences();
  for (const InodeId inode_id : inode_ids ? *inode_ids : fences.list_locked_files())
    fences.add_dependent_user(inode_id, user_id);
}

void LockDependents::record_ancestors(pid_t thread_id, uint32_t user_id) {
  LockFences& fences = client_.get_shard_caller().get_lock_fences();
  if (!fences.has_fences()) return;
  for (const uint32_t lock_user_id : fences.list_lock_users()) {
    if (is_user_covered(user_id, lock_user_id)) continue;
    auto& inspection = ancestor_users_.find_or_insert(thread_id);
    if (renew_inspection(inspection, user_id)) inspection.ids = inspector_.list_ancestor_users(thread_id);
    if (!inspection.ids || std::ranges::count(*inspection.ids, lock_user_id) > 0)
      fences.add_delegate(user_id, lock_user_id);
  }
}

}  // namespace ridge
