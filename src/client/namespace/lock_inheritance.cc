#include "client/namespace/lock_inheritance.h"

#include <spdlog/spdlog.h>

namespace ridge {
namespace {

constexpr Duration kPollInterval = 200ms;
constexpr Duration kListTimeout = 5s;

}  // namespace

LockInheritance::LockInheritance(ShardCaller& caller, uint64_t location_id,
                                 std::function<bool(const MountIdentity&)> may_be_in_use,
                                 std::function<Task<>()> save_changes)
    : caller_(caller),
      location_id_(location_id),
      may_be_in_use_(std::move(may_be_in_use)),
      save_changes_(std::move(save_changes)) {
  const ShardId shard_id =
      get_location_shard(location_id_, caller_.get_connection().get_map()->get_shard_count());
  caller_.get_lock_fences().expect_inherited_holders(shard_id);
  tasks_.spawn(find_earlier_mounts(shard_id));
}

Task<> LockInheritance::find_earlier_mounts(ShardId location_shard_id) {
  const ListLockHoldersRequest request{.location_id = location_id_};
  std::optional<Result<ListLockHoldersReply>> reply;
  for (;; co_await sleep_for(kPollInterval)) {
    reply = co_await with_timeout(kListTimeout, caller_.call_read(location_shard_id, request));
    if (reply && *reply) break;
  }
  if (std::ranges::none_of((*reply)->holders, may_be_in_use_, &LockHolder::mount))
    co_return caller_.get_lock_fences().set_inherited_holders(location_shard_id, {});
  for (uint32_t shard = 1; shard <= caller_.get_connection().get_map()->get_shard_count(); ++shard) {
    caller_.get_lock_fences().expect_inherited_holders(ShardId{shard});
    tasks_.spawn(follow_holders(ShardId{shard}));
  }
}

// After a lazy unmount, the earlier mount still runs and releases its locks.
Task<> LockInheritance::follow_holders(ShardId shard_id) {
  const ListLockHoldersRequest request{.location_id = location_id_};
  for (std::vector<LockHolder> holders;; co_await sleep_for(kPollInterval)) {
    const auto reply = co_await with_timeout(kListTimeout, caller_.call_read(shard_id, request));
    if (holders.empty() && !(reply && *reply)) continue;
    std::vector<LockHolder> new_holders = holders;
    // A holder that the shard has forgotten has lost its locks.
    if (reply && *reply) {
      std::erase_if(new_holders, [&](const LockHolder& holder) {
        return std::ranges::any_of((*reply)->holders, [&](const LockHolder& listed) {
          return listed.fence.holder_id == holder.fence.holder_id;
        });
      });
      std::ranges::copy_if((*reply)->holders, std::back_inserter(new_holders), &LockHolder::holds_locks);
    }
    std::erase_if(new_holders, [this](const LockHolder& holder) { return !may_be_in_use_(holder.mount); });
    if (holders.empty() && !new_holders.empty()) {
      spdlog::warn(
          "a process may still have a lock of the earlier mount with device number {}; if another owner "
          "takes "
          "it, changes fail until no process or mount namespace uses that mount",
          new_holders.front().mount.device_id);
    }
    const auto has_ended = [&](const LockHolder& holder) {
      return std::ranges::count(new_holders, holder.fence, &LockHolder::fence) == 0;
    };
    if (std::ranges::any_of(holders, has_ended)) co_await save_changes_();
    holders = std::move(new_holders);
    caller_.get_lock_fences().set_inherited_holders(shard_id, holders);
    if (holders.empty()) co_return;
  }
}

}  // namespace ridge
