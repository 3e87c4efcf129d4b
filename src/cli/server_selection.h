#pragma once

#include "cli/command_line.h"
#include "layout/cluster_map.h"

namespace ridge {

// The operands NODE... or --domain NAME. At most one member is set.
struct ServerSelection {
  std::vector<std::string> names;
  std::string domain_name;
};

// Returns the option --domain. `selection` must outlive `command`.
CLI::Option* add_selection_options(CLI::App& command, ServerSelection& selection,
                                   const std::string& description, bool is_required = true);

// Returns the names of the selected servers, or kNotFound for an unknown server or domain.
Result<std::vector<std::string>> resolve_selection(const ClusterMap& map, const ServerSelection& selection);

}  // namespace ridge
