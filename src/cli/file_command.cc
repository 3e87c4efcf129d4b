#include "cli/file_command.h"

#include <absl/strings/str_split.h>

#include "layout/pools.h"

namespace ridge {
namespace {

Result<SyncMode> parse_sync_mode(std::string_view text) {
  for (const SyncMode mode : {SyncMode::kDelayed, SyncMode::kImmediate}) {
    if (text == format_sync_mode(mode)) return mode;
  }
  return make_error(ErrorCode::kInvalidArgument, "invalid mode '{}': expected delayed or immediate", text);
}

Result<std::vector<std::string>> parse_pool_names(std::string_view text) {
  std::vector<std::string> names = absl::StrSplit(std::string(text), ',');
  for (const std::string& name : names) RIDGE_TRY(validate_pool_name(name));
  return names;
}

}  // namespace

void add_file_options(CLI::App& command, FileArguments& arguments, const FileCommandOptions& options) {
  command.add_option("PATH", arguments.paths, "ridge:/path, or a path inside a mount");
  command.add_flag("-r,-R,--recursive", arguments.is_recursive, "Include everything below directories");
  command
      .add_option("--files-from", arguments.list_path,
                  "Read further PATHs from FILE, one per line; - is stdin")
      ->type_name("FILE");
  command.add_flag("-0,--null", arguments.is_nul_separated, "PATHs are separated by NUL bytes");
  if (options.is_mutating) command.add_flag("--dry-run", arguments.is_dry_run, "Report, but change nothing");
  if (options.is_quiet) command.add_flag("-v,--verbose", arguments.is_verbose, "Print a line for each file");
}

void take_last_path(CLI::App& command, FileArguments& arguments, std::string& destination) {
  command.callback([&] {
    if (arguments.paths.size() < (arguments.list_path.empty() ? 2 : 1)) {
      throw CLI::ValidationError("expected SOURCE... DESTINATION");
    }
    destination = std::move(arguments.paths.back());
    arguments.paths.pop_back();
  });
}

CLI::App& add_cluster_command(CommandLine& command_line, const std::string& name,
                              const std::string& description, ClusterCommand body) {
  return command_line.add_command(name, description, [body = std::move(body)](const GlobalOptions& global) {
    return run_cluster_command(global, body);
  });
}

CLI::App& add_waiting_command(CommandLine& command_line, const std::string& name,
                              const std::string& description, ClusterCommand body) {
  const auto timeout = std::make_shared<std::optional<Duration>>();
  CLI::App& command = command_line.add_command(
      name, description, [timeout, body = std::move(body)](const GlobalOptions& global) {
        return run_cluster_command(global, body, *timeout);
      });
  add_timeout_option(command, *timeout);
  return command;
}

Result<Policy> PolicyOptions::apply_to(Policy policy, const ClusterMap& map) const {
  if (data_mirror_count || geometry) {
    policy.data_mirror_count = data_mirror_count.value_or(1);
    policy.geometry = geometry.value_or(Geometry());
  }
  policy.sync_mode = sync_mode.value_or(policy.sync_mode);
  if (pool_names.empty()) return policy;
  policy.pool_ids.clear();
  for (const std::string& name : pool_names) {
    RIDGE_ASSIGN(policy.pool_ids.emplace_back(), resolve_pool_name(map, name));
  }
  if (policy.pool_ids == std::vector{kDefaultPool}) policy.pool_ids.clear();
  return policy;
}

CLI::Option* add_mirror_count_option(CLI::App& command, PolicyOptions& options) {
  return add_count_option(command, "-N", options.data_mirror_count, 1, UINT32_MAX,
                          "Number of data mirrors; without --ec they have no parity");
}

CLI::Option* add_geometry_option(CLI::App& command, PolicyOptions& options) {
  return add_parsed_option(command, "--ec", options.geometry, parse_geometry,
                           "Parity: K data units and P parity units; without -N, for one data mirror")
      ->type_name("K+P");
}

CLI::Option* add_pool_option(CLI::App& command, PolicyOptions& options) {
  return add_parsed_option(command, "--pool", options.pool_names, parse_pool_names,
                           "One pool for all data mirrors, or one for each (default: unchanged)")
      ->type_name("NAME,...");
}

void add_policy_options(CLI::App& command, PolicyOptions& options) {
  add_mirror_count_option(command, options);
  add_geometry_option(command, options);
  add_pool_option(command, options);
  add_parsed_option(command, "--sync", options.sync_mode, parse_sync_mode,
                    "delayed: resync in the background; immediate: before close returns (default: unchanged)")
      ->type_name("MODE");
}

CLI::Option* add_timeout_option(CLI::App& command, std::optional<Duration>& timeout) {
  return add_parsed_option(command, "--timeout", timeout, parse_duration, "Exit with code 1 after this time")
      ->type_name("DURATION");
}

Status check_placement(Session& session, const Policy& policy) {
  const Status status = check_policy_placement(policy, *session.get_connection().get_map());
  if (status) return {};
  return Error{ErrorCode::kRefused, status.error().message};
}

Task<Result<Policy>> set_directory_policy(FileBatch& batch, const StoreEntry& directory,
                                          const PolicyOptions& options) {
  Session& session = batch.get_session();
  RIDGE_CO_ASSIGN(const Policy policy, options.apply_to(directory.attributes.policy.value_or(Policy{}),
                                                        *session.get_connection().get_map()));
  RIDGE_CO_TRY(check_placement(session, policy));
  if (batch.get_arguments().is_dry_run) co_return policy;
  // `directory` can be out of date, so the shard supplies the settings that `options` omit.
  const AttributeChange change{.policy = policy,
                               .should_keep_mirrors = !options.data_mirror_count && !options.geometry,
                               .should_keep_sync_mode = !options.sync_mode,
                               .should_keep_pools = options.pool_names.empty()};
  RIDGE_CO_ASSIGN(const InodeReply reply,
                  co_await session.get_namespace().set_attributes(session.get_credentials(),
                                                                  directory.attributes.inode_id, change));
  co_return reply.attributes.policy.value_or(policy);
}

Status check_server_name(const ClusterMap& map, const std::string& name) {
  if (std::ranges::count(map.servers, name, &ServerInfo::name) > 0) return {};
  return make_error(ErrorCode::kNotFound,
                    "there is no storage server '{}'; 'ridge server list' shows the names", name);
}

std::string describe_policy(const Policy& policy, const ClusterMap& map) {
  if (map.pools.size() < 2) return format_policy(policy);
  return format_policy(policy) +
         format_pool_option(policy.pool_ids.empty() ? std::vector{kDefaultPool} : policy.pool_ids, map);
}

Json convert_policy_to_json(const Policy& policy, const ClusterMap& map) {
  std::vector<std::string> pool_names(policy.data_mirror_count);
  for (size_t index = 0; index < pool_names.size(); ++index)
    pool_names[index] = get_pool_name(map, get_policy_pool(policy, index));
  return {{"mirror_count", policy.data_mirror_count},
          {"ec", policy.geometry.has_parity() ? Json(format_geometry(policy.geometry)) : Json()},
          {"k", policy.geometry.data_unit_count},
          {"p", policy.geometry.parity_unit_count},
          {"sync", format_sync_mode(policy.sync_mode)},
          {"pools", pool_names}};
}

}  // namespace ridge
