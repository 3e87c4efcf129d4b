#pragma once

#include "root/options.h"
#include "root/placement_groups.h"
#include "root/state.h"

namespace ridge {

// Keeps the pools and placement groups of the cluster map. The caller commits its changes.
class PoolRegistry {
 public:
  // Divides the servers of a store without placement groups, and commits that.
  PoolRegistry(RootState& state, const RootOptions& options);

  // Returns the id that the pool has or will get. An empty `name` stands for kDefaultPool.
  PoolId get_pool_id(std::string_view name) const;
  // Returns kRefused if the name is invalid or its id is taken, or if `target`, which may be null, is in
  // another pool.
  Status check_pool(std::string_view name, const TargetRecord* target) const;
  // Adds the pool unless it exists, and returns its id.
  PoolId add_pool(std::string_view name);
  // Returns the group for a new target, whose server, domain and pool are set.
  PlacementGroupId select_group(const TargetInfo& target) const;
  // Call it when servers were added or lost.
  void update_groups();

 private:
  std::string get_default_pool_name(std::string_view first_name) const;
  std::vector<GroupedServer> list_members(PoolId pool_id) const;

  RootState& state_;
  const RootOptions options_;
};

}  // namespace ridge
