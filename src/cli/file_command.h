#pragma once

// Declares commands on files, and the options that several commands share.

#include <memory>

#include "cli/command_line.h"
#include "cli/file_batch.h"
#include "layout/policy.h"
#include "layout/policy_format.h"

namespace ridge {

// Adds PATH, -r, --files-from and -0. A mutating command also gets --dry-run, and a quiet one --verbose.
void add_file_options(CLI::App& command, FileArguments& arguments, const FileCommandOptions& options);

// Adds a command that calls body(batch, *arguments). `Arguments` is FileArguments or derives from it.
template <typename Arguments>
CLI::App& add_file_command(CommandLine& command_line, const std::string& name, const std::string& description,
                           const FileCommandOptions& options, std::shared_ptr<Arguments> arguments,
                           Task<Status> (*body)(FileBatch&, const Arguments&)) {
  CLI::App& command = command_line.add_command(name, description, [=](const GlobalOptions& global) {
    return FileBatch::run(global, *arguments, options,
                          [&](FileBatch& batch) { return body(batch, *arguments); });
  });
  add_file_options(command, *arguments, options);
  return command;
}

// After parsing, moves the last PATH to `destination`. It is a usage error if there is none, or no source.
void take_last_path(CLI::App& command, FileArguments& arguments, std::string& destination);

// Adds a command that calls body(context) with a connection.
CLI::App& add_cluster_command(CommandLine& command_line, const std::string& name,
                              const std::string& description, ClusterCommand body);

// The same, with --timeout.
CLI::App& add_waiting_command(CommandLine& command_line, const std::string& name,
                              const std::string& description, ClusterCommand body);

// The options -N, --ec, --sync and --pool.
struct PolicyOptions {
  std::optional<uint32_t> data_mirror_count;
  std::optional<Geometry> geometry;
  std::optional<SyncMode> sync_mode;
  std::vector<std::string> pool_names;

  // Either of -N and --ec replaces both the mirrors and the parity of `policy`. --sync replaces its sync
  // mode, and --pool its pools. Returns kRefused for an unknown pool.
  Result<Policy> apply_to(Policy policy, const ClusterMap& map) const;
};

CLI::Option* add_mirror_count_option(CLI::App& command, PolicyOptions& options);
CLI::Option* add_geometry_option(CLI::App& command, PolicyOptions& options);
CLI::Option* add_pool_option(CLI::App& command, PolicyOptions& options);
void add_policy_options(CLI::App& command, PolicyOptions& options);
CLI::Option* add_timeout_option(CLI::App& command, std::optional<Duration>& timeout);

// Returns kRefused if the policy is past a limit, or one of its pools has too few failure domains for it.
Status check_placement(Session& session, const Policy& policy);
// Returns the resulting policy. With --dry-run, it only calls check_placement().
Task<Result<Policy>> set_directory_policy(FileBatch& batch, const StoreEntry& directory,
                                          const PolicyOptions& options);
Status check_server_name(const ClusterMap& map, const std::string& name);

// Returns format_policy() with the pools, which it leaves out while the cluster has only one.
std::string describe_policy(const Policy& policy, const ClusterMap& map);
Json convert_policy_to_json(const Policy& policy, const ClusterMap& map);

}  // namespace ridge
