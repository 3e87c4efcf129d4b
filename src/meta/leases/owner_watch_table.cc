#include "meta/leases/owner_watch_table.h"

#include <absl/container/btree_map.h>

#include "base/simulation_hooks.h"

namespace ridge {
namespace {

constexpr size_t kMaxWatchCount = 262144;
// It covers a failover of the mailbox's shard. After a longer outage, its mounts refresh all watched inodes.
constexpr Duration kDeliveryTimeout = 15s;

}  // namespace

OwnerWatchTable::OwnerWatchTable(Leadership& leadership, ClusterConnection& connection)
    : connection_(connection),
      incomplete_until_(leadership.get_term() > 1 && !RIDGE_IS_BUG_PLANTED("owner-watches-lost-in-failover")
                            ? get_time() + kOwnerWatchLifetime
                            : TimePoint::min()) {}

void OwnerWatchTable::add_watch(InodeId inode_id, SessionId session_id) {
  if (generations_.front().has_open(inode_id, session_id)) return;
  if (watch_count_ == kMaxWatchCount) {
    incomplete_until_ = get_time() + kOwnerWatchLifetime;
    return;
  }
  generations_.front().insert_open(inode_id, session_id);
  ++watch_count_;
  if (tasks_.size() == 0) tasks_.spawn(expire_watches());
}

Task<> OwnerWatchTable::expire_watches() {
  for (bool has_watches = true; has_watches; has_watches = std::exchange(watch_count_, 0) > 0) {
    co_await sleep_for(kOwnerWatchLifetime);
    generations_.back() = std::exchange(generations_.front(), {});
  }
}

Task<Result<RenewOwnerWatchesReply>> OwnerWatchTable::renew_watches(const Identity& /*identity*/,
                                                                    RenewOwnerWatchesRequest request) {
  if (request.inode_ids.size() > kMaxRenewedWatchCount) {
    co_return make_error(ErrorCode::kTooLarge, "inode_ids has {} entries; the limit is {}",
                         request.inode_ids.size(), kMaxRenewedWatchCount);
  }
  RenewOwnerWatchesReply reply;
  for (const InodeId inode_id : request.inode_ids) {
    const auto has_watch = [&](const OpenTable& table) {
      return table.has_open(inode_id, request.session_id);
    };
    if (std::ranges::none_of(generations_, has_watch)) reply.new_inode_ids.push_back(inode_id);
    add_watch(inode_id, request.session_id);
  }
  co_return reply;
}

Task<> OwnerWatchTable::announce_change(InodeId inode_id, SessionId writer_id) {
  const uint32_t shard_count = connection_.get_map()->get_shard_count();
  absl::btree_map<ShardId, absl::btree_set<SessionId>> watcher_ids;
  if (get_time() < incomplete_until_) {
    RIDGE_RECORD_BRANCH("owner change sent to all mailboxes");
    for (uint32_t number = 1; number <= shard_count; ++number) watcher_ids.try_emplace(ShardId{number});
  } else {
    for (const OpenTable& table : generations_) {
      for (const SessionId session_id : table.list_sessions(inode_id)) {
        if (session_id != writer_id)
          watcher_ids[get_mailbox_shard(session_id, shard_count)].insert(session_id);
      }
    }
  }
  TaskGroup deliveries;
  for (const auto& [shard_id, session_ids] : watcher_ids)
    deliveries.spawn(
        deliver_change(shard_id, {inode_id, writer_id, {session_ids.begin(), session_ids.end()}}));
  co_await deliveries.join();
}

Task<> OwnerWatchTable::deliver_change(ShardId shard_id, DeliverOwnerChangeRequest request) {
  co_await with_timeout(kDeliveryTimeout, connection_.call_shard(shard_id, request));
}

}  // namespace ridge
