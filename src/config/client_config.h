#pragma once

#include <string>

#include "base/result.h"
#include "cluster/connection.h"

namespace ridge {

inline constexpr char kConfigVariable[] = "RIDGE_CONFIG";
inline constexpr char kDefaultClientConfigPath[] = "/etc/ridge/ridge.toml";

// Returns the absolute path of the client configuration: `path` if it is not empty, or else the value of
// RIDGE_CONFIG, or else /etc/ridge/ridge.toml if that exists.
Result<std::string> find_client_config(const std::string& path);

// Reads the file that find_client_config(path) names. See docs/configuration.md. It needs no Runtime.
Result<ConnectionOptions> load_client_config(const std::string& path);

// Sets the host, user and job to which the load of this process is attributed.
void set_load_labels(ConnectionOptions& options);

// Returns the contents of a client configuration file, which include the key.
std::string format_client_config(const ConnectionOptions& options);

// Returns the lines, for a client or a node, of the settings that differ from their defaults.
std::string format_transport_settings(const TransportOptions& options);

}  // namespace ridge
