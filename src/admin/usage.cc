#include "admin/usage.h"

#include "layout/pools.h"
#include "layout/writable_space.h"
#include "runtime/task_group.h"

namespace ridge {
namespace {

constexpr Duration kSpaceQueryTimeout = 2s;

Task<> fetch_space_limits(ClusterConnection& connection, GetSpaceLimitsRequest request,
                          GetSpaceLimitsRequest::Reply& limits) {
  if (auto reply = co_await connection.call_shard(get_shard_id(request.inode_id), request))
    limits = std::move(*reply);
  std::ignore = co_await connection.refresh_map();
}

// Reports the limit that leaves the least, so that df(1) shows the usage of that tree.
void apply_limit(SpaceReport& report, const TreeReport& tree, uint64_t Usage::* member) {
  const uint64_t limit = tree.limit.value_or(Usage()).*member;
  const uint64_t available = limit - std::min(limit, tree.usage.*member);
  if (limit == 0 || (report.capacity.*member != 0 && report.available.*member < available)) return;
  report.capacity.*member = limit;
  report.available.*member = available;
}

}  // namespace

Task<SpaceReport> measure_space(ClusterConnection& connection, Credentials credentials, InodeId inode_id) {
  GetSpaceLimitsRequest::Reply limits{make_file_layout(connection.get_settings().default_policy)};
  co_await with_timeout(kSpaceQueryTimeout,
                        fetch_space_limits(connection, {{std::move(credentials)}, inode_id}, limits));
  absl::flat_hash_map<PoolId, uint64_t> pool_capacity_bytes;
  BytesByPool writable_capacity_bytes;
  BytesByPool available_bytes;
  for (const TargetInfo& target : connection.get_map()->targets) {
    if (target.state != TargetState::kFailed) pool_capacity_bytes[target.pool_id] += target.capacity_bytes;
    if (!is_target_writable(target)) continue;
    writable_capacity_bytes[target.pool_id][target.domain_id] += target.capacity_bytes;
    available_bytes[target.pool_id][target.domain_id] += target.available_bytes;
  }
  uint64_t capacity_bytes = UINT64_MAX;
  for (const PoolId pool_id : list_synchronized_pools(limits.layout)) {
    capacity_bytes = std::min(capacity_bytes, get_logical_bytes(select_pool_mirrors(limits.layout, pool_id),
                                                                pool_capacity_bytes[pool_id]));
  }
  // The second value is the larger one only while writes use other pools.
  SpaceReport report{
      {std::max<uint64_t>(
          {capacity_bytes, count_writable_space(writable_capacity_bytes, limits.layout).logical_bytes, 1})},
      {count_writable_space(available_bytes, limits.layout).logical_bytes}};
  for (const TreeReport& tree : limits.trees) {
    if (tree.limit && tree.limit->stored_bytes != 0) {
      apply_limit(report,
                  {{},
                   {get_logical_bytes(limits.layout, tree.usage.stored_bytes)},
                   Usage{std::max<uint64_t>(get_logical_bytes(limits.layout, tree.limit->stored_bytes), 1)}},
                  &Usage::byte_count);
    }
    apply_limit(report, tree, &Usage::byte_count);
    apply_limit(report, tree, &Usage::file_count);
  }
  co_return report;
}

Task<Result<TreeReport>> get_tree_report(ClusterConnection& connection, Credentials credentials,
                                         InodeId directory_id) {
  return connection.call_shard(get_shard_id(directory_id),
                               GetQuotaRequest{{std::move(credentials)}, directory_id});
}

Task<Result<absl::btree_map<uint32_t, Usage>>> list_owner_usage(ClusterConnection& connection,
                                                                QuotaKind kind) {
  absl::btree_map<uint32_t, Usage> usages;
  for (uint32_t id = 1; id <= connection.get_map()->get_shard_count(); ++id) {
    for (ListOwnerUsageRequest request{.kind = kind};;) {
      RIDGE_CO_ASSIGN(const auto page, co_await connection.call_shard(ShardId{id}, request));
      if (page.owners.empty()) break;
      for (const OwnerUsage& owner : page.owners) usages[owner.owner_id] += owner.usage;
      request.first_owner_id = uint64_t{page.owners.back().owner_id} + 1;
    }
  }
  for (auto& [owner_id, usage] : usages) usage = usage.get_saturated_counts();
  co_return usages;
}

}  // namespace ridge
