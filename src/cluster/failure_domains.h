#pragma once

#include "base/result.h"
#include "layout/cluster_map.h"

namespace ridge {

// Returns kNotFound if no storage server is in the domain.
Result<std::vector<std::string>> list_domain_server_names(const ClusterMap& map,
                                                          std::string_view domain_name);

}  // namespace ridge
