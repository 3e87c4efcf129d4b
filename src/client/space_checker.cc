#include "client/space_checker.h"

#include "cluster/trash_space.h"
#include "layout/pools.h"
#include "layout/writable_space.h"
#include "runtime/task_group.h"

namespace ridge {
namespace {

// Keeps the root group off the path of programs that allocate each file.
constexpr Duration kMaxMapAge = 1s;
constexpr Duration kMapRefreshTimeout = 2s;

}  // namespace

Task<Status> SpaceChecker::check_space(FileLayout layout, uint64_t byte_count) {
  if (byte_count == 0) co_return {};
  if (get_time() >= next_refresh_time_) {
    std::ignore = co_await with_timeout(kMapRefreshTimeout, connection_.refresh_map());
    next_refresh_time_ = get_time() + kMaxMapAge;
  }
  const std::shared_ptr<const ClusterMap> map_owner = connection_.get_map();
  const ClusterMap& map = *map_owner;
  BytesByPool available_bytes;
  for (const TargetInfo& target : map.targets) {
    if (is_target_usable(target)) available_bytes[target.pool_id][target.domain_id] += target.available_bytes;
  }
  // The bound keeps the sum for the widest layout below 2^64.
  byte_count = std::min(byte_count, kMaxFileSize / 64);
  for (const SpaceLimit& limit : list_space_limits(available_bytes, layout)) {
    const uint64_t required_bytes = byte_count + get_redundancy_bytes(limit.mirrors, byte_count);
    if (limit.placeable_bytes >= required_bytes) continue;
    // The writes purge the trash.
    uint64_t trash_bytes = 0;
    for (const auto& [pool_id, bytes_by_domain] : available_bytes) {
      if (limit.pool_id.value_or(pool_id) == pool_id)
        trash_bytes += co_await measure_trash(connection_, pool_id);
    }
    if (limit.placeable_bytes + trash_bytes >= required_bytes) continue;
    co_return make_error(
        ErrorCode::kNoSpace,
        "{} bytes need {} with their mirrors and parity, but only {} of those can be placed in {}",
        byte_count, required_bytes, limit.placeable_bytes,
        limit.pool_id ? "pool " + get_pool_name(map, *limit.pool_id) : "all pools");
  }
  co_return {};
}

}  // namespace ridge
