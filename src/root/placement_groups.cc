#include "root/placement_groups.h"

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <tuple>

namespace ridge {
namespace {

// The servers that count, by group and by group and domain.
class GroupCounts {
 public:
  explicit GroupCounts(std::span<const GroupedServer> members) {
    for (const GroupedServer& member : members) add_member(member, 1);
  }

  void add_member(const GroupedServer& member, int sign) {
    if (member.is_lost) return;
    sizes_[member.group_id] += sign;
    domain_sizes_[{member.group_id, member.domain_id}] += sign;
  }
  int count_servers(PlacementGroupId group_id) const {
    const auto entry = sizes_.find(group_id);
    return entry == sizes_.end() ? 0 : entry->second;
  }
  int count_servers(PlacementGroupId group_id, DomainId domain_id) const {
    const auto entry = domain_sizes_.find(std::pair(group_id, domain_id));
    return entry == domain_sizes_.end() ? 0 : entry->second;
  }
  std::vector<PlacementGroupId> list_groups_by_size() const {
    std::vector<PlacementGroupId> group_ids;
    for (const auto& [group_id, size] : sizes_) group_ids.push_back(group_id);
    std::ranges::stable_sort(group_ids, {}, [&](PlacementGroupId id) { return count_servers(id); });
    return group_ids;
  }

 private:
  absl::btree_map<PlacementGroupId, int> sizes_;
  absl::flat_hash_map<std::pair<PlacementGroupId, DomainId>, int> domain_sizes_;
};

// No stripe leaves its group by a merge, so no blob moves.
void merge_small_groups(std::span<GroupedServer> members, int group_size) {
  while (true) {
    const GroupCounts counts(members);
    const std::vector<PlacementGroupId> group_ids = counts.list_groups_by_size();
    if (group_ids.size() < 2 || 2 * counts.count_servers(group_ids[0]) >= group_size) return;
    for (GroupedServer& member : members) {
      if (member.group_id == group_ids[0]) member.group_id = group_ids[1];
    }
  }
}

// Takes up to `size` servers from the groups that have more than `donor_size`.
void form_group(std::span<GroupedServer> members, int size, int donor_size) {
  const PlacementGroupId new_id{to_integer(std::ranges::max(members, {}, &GroupedServer::group_id).group_id) +
                                1};
  GroupCounts counts(members);
  const auto is_available = [&](const GroupedServer& member) {
    return !member.is_lost && member.group_id != new_id && counts.count_servers(member.group_id) > donor_size;
  };
  while (counts.count_servers(new_id) < size) {
    GroupedServer& member = *std::ranges::max_element(members, {}, [&](const GroupedServer& candidate) {
      return std::tuple(is_available(candidate), counts.count_servers(candidate.group_id),
                        -counts.count_servers(new_id, candidate.domain_id),
                        counts.count_servers(candidate.group_id, candidate.domain_id), candidate.server_id);
    });
    if (!is_available(member)) return;
    counts.add_member(member, -1);
    member.group_id = new_id;
    counts.add_member(member, 1);
  }
}

}  // namespace

uint32_t get_default_group_size(const Policy& policy) {
  return policy.geometry.parity_unit_count >= 3 ? 60 : 25;
}

PlacementGroupId choose_group(std::span<const GroupedServer> members, DomainId domain_id) {
  const GroupCounts counts(members);
  const std::vector<PlacementGroupId> group_ids = counts.list_groups_by_size();
  if (group_ids.empty()) return {};
  return std::ranges::min(group_ids, {},
                          [&](PlacementGroupId id) { return counts.count_servers(id, domain_id); });
}

void regroup_servers(std::span<GroupedServer> members, uint32_t group_size) {
  merge_small_groups(members, static_cast<int>(group_size));
  const auto server_count = static_cast<int>(std::ranges::count(members, false, &GroupedServer::is_lost));
  const int group_count = server_count / static_cast<int>(group_size);
  for (auto index = static_cast<int>(GroupCounts(members).list_groups_by_size().size()); index < group_count;
       ++index) {
    const int size = server_count / group_count;
    form_group(members, size + (group_count - index <= server_count % group_count ? 1 : 0), size);
  }
}

}  // namespace ridge
