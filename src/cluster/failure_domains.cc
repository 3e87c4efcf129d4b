#include "cluster/failure_domains.h"

namespace ridge {

Result<std::vector<std::string>> list_domain_server_names(const ClusterMap& map,
                                                          std::string_view domain_name) {
  std::vector<std::string> names;
  for (const ServerInfo& server : map.servers) {
    if (server.domain_name == domain_name) names.push_back(server.name);
  }
  if (!names.empty()) return names;
  return make_error(ErrorCode::kNotFound,
                    "there is no failure domain {:?}; 'ridge server list' shows the domain of each server",
                    domain_name);
}

}  // namespace ridge
