#pragma once

// For commands whose --config names a node configuration. RIDGE_CONFIG does not apply to them.

#include "cli/command_line.h"
#include "config/node_config.h"

namespace ridge {

inline void describe_node_config_option(CLI::App& command) {
  command.get_option("--config")
      ->description(fmt::format("Node configuration (default: {})", kDefaultNodeConfigPath));
}

inline Result<NodeConfig> load_selected_node_config(const GlobalOptions& global) {
  return load_node_config(global.config_path.empty() ? kDefaultNodeConfigPath : global.config_path);
}

}  // namespace ridge
