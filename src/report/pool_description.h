#pragma once

#include <vector>

#include "protocol/root_messages.h"
#include "report/text.h"

namespace ridge {

// The rows of `ridge pool list`.
std::vector<Json> list_pool_rows(const GetClusterStatusReply& status);

// Returns an upper bound on the chance that the simultaneous loss of `loss_count` random servers destroys
// some protected file with `policy`, while no blob is displaced: the chance that they exceed its tolerance in
// one group.
double compute_loss_probability(const ClusterMap& map, const Policy& policy, uint32_t loss_count);

}  // namespace ridge
