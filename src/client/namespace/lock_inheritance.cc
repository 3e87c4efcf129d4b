#include "client/namespace/lock_inheritance.h"

#include <spdlog/spdlog.h>

namespace ridge {
namespace {

constexpr Duration kPollInterval = 200ms;
constexpr Duration kListTimeout = 5s;
constexpr Duration kUpdateTimeout = 60s;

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
  earlier_mounts_found_.set();
  if (std::ranges::none_of((*reply)->holders, [this](const LockHolder& holder) {
        return holder.fence.holder_id == 0 || may_be_in_use_(holder.mount);
      }))
    co_return caller_.get_lock_fences().set_inherited_holders(location_shard_id, {});
  for (uint32_t shard = 1; shard <= caller_.get_connection().get_map()->get_shard_count(); ++shard) {
    caller_.get_lock_fences().expect_inherited_holders(ShardId{shard});
    start_follower(ShardId{shard});
  }
}

LockInheritance::Follower& LockInheritance::start_follower(ShardId shard_id) {
  Follower& follower = followers_[shard_id];
  if (!std::exchange(follower.is_running, true)) tasks_.spawn(follow_holders(shard_id, follower));
  return follower;
}

Task<Status> LockInheritance::update_holders(ShardId shard_id) {
  if (shard_id == ShardId{} || to_integer(shard_id) > caller_.get_connection().get_map()->get_shard_count())
    co_return make_error(ErrorCode::kInvalidArgument, "the cluster has no metadata shard {}", shard_id);
  const TimePoint deadline = get_time() + kUpdateTimeout;
  if (co_await earlier_mounts_found_.wait_until(deadline)) {
    const uint64_t request_number = ++followers_[shard_id].request_count;
    Follower& follower = start_follower(shard_id);
    follower.changed.notify_all();
    while (follower.served_count < request_number && get_time() < deadline)
      co_await follower.changed.wait_until(deadline);
    if (follower.served_count >= request_number) co_return {};
  }
  co_return make_error(ErrorCode::kUnreachable,
                       "metadata shard {} has not listed the locks of the earlier mounts at this path",
                       shard_id);
}

// After a lazy unmount, the earlier mount still runs and releases its locks.
Task<> LockInheritance::follow_holders(ShardId shard_id, Follower& follower) {
  const ListLockHoldersRequest request{.location_id = location_id_};
  uint64_t request_count = 0;
  const auto get_poll_delay = [&] { return request_count == follower.request_count ? kPollInterval : 0s; };
  for (std::vector<LockHolder> holders;; co_await follower.changed.wait_for(get_poll_delay())) {
    request_count = follower.request_count;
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
    if (!new_holders.empty() && !std::exchange(has_logged_holder_, true)) {
      spdlog::warn(
          "a process may still have a lock of the earlier mount with device number {}; if another owner "
          "takes it, changes fail until no process or mount namespace uses that mount",
          new_holders.front().mount.device_id);
    }
    const auto has_ended = [&](const LockHolder& holder) {
      return std::ranges::count(new_holders, holder.fence, &LockHolder::fence) == 0;
    };
    if (std::ranges::any_of(holders, has_ended)) co_await save_changes_();
    holders = std::move(new_holders);
    caller_.get_lock_fences().set_inherited_holders(shard_id, holders);
    if (reply && *reply) follower.served_count = request_count;
    follower.changed.notify_all();
    if (holders.empty() && follower.served_count == follower.request_count) break;
  }
  follower.is_running = false;
}

}  // namespace ridge
