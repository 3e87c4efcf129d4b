#pragma once

// Divides the servers of one pool into placement groups, without I/O. See docs/placement.md.

#include <span>
#include <vector>

#include "base/ids.h"
#include "layout/policy.h"

namespace ridge {

struct GroupedServer {
  ServerId server_id{};
  DomainId domain_id{};
  PlacementGroupId group_id{};
  bool is_lost = false;  // It keeps its group, but does not count.
};

// Returns the group size with which 6 losses among 600 servers destroy a file with `policy` in under 5% of
// cases.
uint32_t get_default_group_size(const Policy& policy);

// Returns the group that a new server in `domain_id` joins.
PlacementGroupId choose_group(std::span<const GroupedServer> members, DomainId domain_id);

// Merges each group of under half of `group_size` servers into another, and forms new groups until there is
// one for each `group_size` servers. A new group takes the newest servers that give it the most failure
// domains.
void regroup_servers(std::span<GroupedServer> members, uint32_t group_size);

}  // namespace ridge
