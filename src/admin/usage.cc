#include "admin/usage.h"

namespace ridge {

Task<Result<TreeReport>> get_tree_report(ClusterConnection& connection, Credentials credentials,
                                         InodeId directory_id) {
  return connection.call_shard(get_shard_id(directory_id),
                               GetQuotaRequest{{std::move(credentials)}, directory_id});
}

Task<Result<absl::btree_map<uint32_t, Usage>>> list_owner_usage(ClusterConnection& connection) {
  absl::btree_map<uint32_t, Usage> usages;
  for (uint32_t id = 1; id <= connection.get_map()->get_shard_count(); ++id) {
    for (ListOwnerUsageRequest request;;) {
      RIDGE_CO_ASSIGN(const auto page, co_await connection.call_shard(ShardId{id}, request));
      if (page.owners.empty()) break;
      for (const OwnerUsage& owner : page.owners) usages[owner.user_id] += owner.usage;
      request.first_user_id = uint64_t{page.owners.back().user_id} + 1;
    }
  }
  for (auto& [user_id, usage] : usages) usage = usage.get_saturated_counts();
  co_return usages;
}

}  // namespace ridge
