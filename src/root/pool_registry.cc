#include "root/pool_registry.h"

#include <absl/container/btree_map.h>

#include <algorithm>

#include "base/simulation_hooks.h"
#include "layout/pools.h"

namespace ridge {
namespace {

// The ids that a restore has reserved belong to no server yet.
bool is_in_pool(const TargetRecord& target, PoolId pool_id) {
  return target.info.pool_id == pool_id && target.disk_id != 0;
}

}  // namespace

PoolRegistry::PoolRegistry(RootState& state, const RootOptions& options) : state_(state), options_(options) {
  if (state_.get_header().pools.empty() && !list_members(kDefaultPool).empty())
    state_.put_pool({kDefaultPool, kDefaultPoolName, state_.get_header().settings.reserved_bytes});
  update_groups();
  state_.commit_without_waiting();
}

std::string PoolRegistry::get_default_pool_name(std::string_view first_name) const {
  if (!state_.get_header().pools.empty()) return state_.get_header().pools.front().name;
  if (!options_.default_pool_name.empty()) return options_.default_pool_name;
  return std::string(first_name.empty() ? kDefaultPoolName : first_name);
}

PoolId PoolRegistry::get_pool_id(std::string_view name) const {
  return name.empty() || name == get_default_pool_name(name) ? kDefaultPool : derive_pool_id(name);
}

Status PoolRegistry::check_pool(std::string_view name, const TargetRecord* target) const {
  if (!name.empty()) RIDGE_TRY(validate_pool_name(name));
  const PoolId pool_id = get_pool_id(name);
  for (const PoolInfo& pool : state_.get_header().pools) {
    if (pool.id == pool_id && !name.empty() && pool.name != name) {
      return make_error(ErrorCode::kRefused,
                        "the pool names {} and {} have the same hash; choose another name", name, pool.name);
    }
    if (target != nullptr && pool.id == target->info.pool_id && pool.id != pool_id) {
      return make_error(ErrorCode::kRefused,
                        "{0} holds target {1} of pool {2}, and a target cannot change its pool; set pool = "
                        "\"{2}\", or drain the target and empty its directory",
                        target->directory, target->info.id, pool.name);
    }
  }
  return {};
}

PoolId PoolRegistry::add_pool(std::string_view name) {
  if (state_.get_header().pools.empty()) state_.put_pool({kDefaultPool, get_default_pool_name(name)});
  const PoolId pool_id = get_pool_id(name);
  if (std::ranges::count(state_.get_header().pools, pool_id, &PoolInfo::id) == 0)
    state_.put_pool({pool_id, std::string(name)});
  return pool_id;
}

// The result is sorted by server id.
std::vector<GroupedServer> PoolRegistry::list_members(PoolId pool_id) const {
  absl::btree_map<ServerId, GroupedServer> members_by_id;
  for (const TargetRecord& record : state_.get_records<TargetRecord>()) {
    if (!is_in_pool(record, pool_id)) continue;
    const TargetInfo& target = record.info;
    const GroupedServer member{target.server_id, target.domain_id, target.group_id, target.is_declared_lost};
    // A server may have changed its domain since it lost a disk.
    GroupedServer& entry = members_by_id.try_emplace(target.server_id, member).first->second;
    if (entry.is_lost) entry = member;
  }
  std::vector<GroupedServer> members;
  members.reserve(members_by_id.size());
  for (const auto& [server_id, member] : members_by_id) members.push_back(member);
  return members;
}

PlacementGroupId PoolRegistry::select_group(const TargetInfo& target) const {
  const std::vector<GroupedServer> members = list_members(target.pool_id);
  const auto member = std::ranges::find(members, target.server_id, &GroupedServer::server_id);
  return member != members.end() ? member->group_id : choose_group(members, target.domain_id);
}

void PoolRegistry::update_groups() {
  const uint32_t group_size = options_.placement_group_size > 0
                                  ? options_.placement_group_size
                                  : get_default_group_size(state_.get_header().settings.default_policy);
  for (const PoolInfo& pool : state_.get_header().pools) {
    std::vector<GroupedServer> members = list_members(pool.id);
    regroup_servers(members, group_size);
    for (const TargetRecord& target : state_.get_records<TargetRecord>()) {
      if (!is_in_pool(target, pool.id)) continue;
      const PlacementGroupId group_id =
          std::ranges::lower_bound(members, target.info.server_id, {}, &GroupedServer::server_id)->group_id;
      if (group_id == target.info.group_id) continue;
      RIDGE_RECORD_BRANCH("target changed its placement group");
      TargetRecord record = target;
      record.info.group_id = group_id;
      state_.put_record(std::move(record));
    }
  }
}

}  // namespace ridge
