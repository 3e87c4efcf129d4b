// key create, rotate, list and revoke.

#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include <charconv>
#include <nlohmann/json.hpp>

#include "admin/key_admin.h"
#include "cli/commands.h"
#include "cli/file_command.h"
#include "cli/node_config_option.h"
#include "cli/table.h"
#include "config/client_config.h"
#include "config/cluster_files.h"
#include "config/small_file.h"
#include "runtime/real/real_runtime.h"

namespace ridge {
namespace {

// Keys can be created before the cluster runs, so this wait is short.
constexpr Duration kRegistrationTimeout = 2s;

struct KeyArguments {
  std::string output_path;
  std::string role;
  std::string name;
  std::optional<uint32_t> user_id;
  std::vector<uint32_t> group_ids;
  uint64_t key_id = 0;
  bool allows_unlisted_key = false;
};

std::string format_key_id(uint64_t key_id) { return fmt::format("{:016x}", key_id); }

Result<uint64_t> parse_key_id(std::string_view text) {
  uint64_t key_id = 0;
  if (text.size() == 16 && std::from_chars(text.begin(), text.end(), key_id, 16).ptr == text.end())
    return key_id;
  return make_error(ErrorCode::kInvalidArgument,
                    "expected 16 hexadecimal digits, as 'ridge key list' prints");
}

ConnectionOptions make_connection_options(const NodeOptions& node, Key key) {
  return {.meta_addresses = node.meta_addresses, .key = std::move(key), .transport = node.transport};
}

// Writes a client configuration, and connects once with its key, which makes the root group list it.
Task<Result<ExitCode>> issue_key(const NodeOptions& node, Identity identity, const std::string& output_path,
                                 bool is_json) {
  ConnectionOptions client =
      make_connection_options(node, create_key(node.cluster_secret, std::move(identity)));
  RIDGE_CO_TRY(parse_key(format_key(client.key)));  // Checks the limits of the name and the group count.
  RIDGE_CO_TRY(create_private_file(output_path, format_client_config(client)));
  client.connect_timeout = kRegistrationTimeout;
  if (const auto connection = co_await ClusterConnection::connect(client); !connection)
    print_error("the key will be listed from its first use on: " + connection.error().message);
  RIDGE_CO_TRY(print_text(format_fields({{"config", output_path},
                                         {"role", get_role_name(client.key.identity.role)},
                                         {"key_id", format_key_id(client.key.identity.key_id)}},
                                        is_json)));
  co_return ExitCode::kSuccess;
}

Result<ExitCode> run_key_create(const GlobalOptions& global, const KeyArguments& arguments) {
  const bool is_user = arguments.role == "user";
  if (is_user != arguments.user_id.has_value() || is_user == arguments.group_ids.empty()) {
    return report_usage_error("--role user requires --uid and --gid, and the other roles do not take them");
  }
  RIDGE_ASSIGN(const NodeConfig config, load_selected_node_config(global));
  const Identity identity{.role = is_user                     ? Role::kUser
                                  : arguments.role == "mount" ? Role::kMount
                                                              : Role::kAdmin,
                          .user_id = arguments.user_id.value_or(0),
                          .group_ids = arguments.group_ids,
                          .name = arguments.name.empty() ? arguments.role : arguments.name};
  return RealRuntime().run(issue_key(config.node, identity, arguments.output_path, global.is_json));
}

Task<Result<ExitCode>> rotate_key(const NodeOptions& node, const KeyArguments& arguments, bool is_json) {
  const Identity secret_holder{.key_id = kSecretHolderKeyId, .role = Role::kAdmin, .name = "key rotate"};
  RIDGE_CO_ASSIGN(const auto connection, co_await ClusterConnection::connect(make_connection_options(
                                             node, derive_key(node.cluster_secret, secret_holder))));
  RIDGE_CO_ASSIGN(const ListKeysReply reply,
                  co_await connection->call_shard(kRootShard, ListKeysRequest{arguments.key_id}));
  if (reply.keys.empty() || reply.keys.front().identity.key_id != arguments.key_id ||
      !reply.keys.front().first_use_time) {
    co_return make_error(ErrorCode::kNotFound,
                         "the identity of key {:016x} is unknown; use 'ridge key create'", arguments.key_id);
  }
  co_return co_await issue_key(node, reply.keys.front().identity, arguments.output_path, is_json);
}

Result<ExitCode> run_key_rotate(const GlobalOptions& global, const KeyArguments& arguments) {
  RIDGE_ASSIGN(const NodeConfig config, load_selected_node_config(global));
  return RealRuntime().run(rotate_key(config.node, arguments, global.is_json));
}

Json describe_key(const KeyInfo& key) {
  const Identity& identity = key.identity;
  const auto get_if = [](bool is_known, Json value) { return is_known ? std::move(value) : Json(); };
  const auto format_time = [](std::optional<WallTime> time) {
    return time ? Json(format_utc_time(*time)) : Json();
  };
  const bool is_known = key.first_use_time.has_value();
  const bool is_user = is_known && identity.role == Role::kUser;
  return {{"key_id", format_key_id(identity.key_id)},
          {"state", key.revocation_time ? "revoked" : "active"},
          {"role", get_if(is_known, get_role_name(identity.role))},
          {"uid", get_if(is_user, identity.user_id)},
          {"gids", get_if(is_user, identity.group_ids)},
          {"secret_generation", get_if(is_known, identity.secret_generation)},
          {"first_use_time", format_time(key.first_use_time)},
          {"revocation_time", format_time(key.revocation_time)},
          {"name", get_if(is_known, identity.name)}};
}

Task<Result<ExitCode>> run_key_list(ClusterContext context) {
  RIDGE_CO_ASSIGN(std::vector<KeyInfo> keys, co_await list_keys(context.session.get_connection()));
  std::ranges::stable_sort(keys, {}, &KeyInfo::first_use_time);
  std::vector<Json> rows;
  std::ranges::transform(keys, std::back_inserter(rows), describe_key);
  context.output.write(format_rows(rows, context.is_json));
  co_return ExitCode::kSuccess;
}

Task<Result<ExitCode>> run_key_revoke(std::shared_ptr<KeyArguments> arguments, ClusterContext context) {
  RIDGE_CO_ASSIGN(const std::vector<std::string> unconfirmed_names,
                  co_await revoke_key(context.session.get_connection(),
                                      {arguments->key_id, arguments->allows_unlisted_key}));
  if (context.is_json) {
    context.output.write_json({{"result", "ok"},
                               {"key_id", format_key_id(arguments->key_id)},
                               {"unconfirmed_nodes", unconfirmed_names}});
  } else if (!unconfirmed_names.empty()) {
    print_error(
        fmt::format("the key is revoked, but these nodes refuse it only once they reach the root group: {}",
                    fmt::join(unconfirmed_names, ", ")));
  }
  co_return ExitCode::kSuccess;
}

void add_key_id_option(CLI::App& command, KeyArguments& arguments) {
  add_parsed_option(command, "KEY_ID", arguments.key_id, parse_key_id, "As 'ridge key list' prints it")
      ->required();
}

void add_output_option(CLI::App& command, KeyArguments& arguments) {
  describe_node_config_option(command);
  command.add_option("FILE", arguments.output_path, "Output file, which must not exist")->required();
}

}  // namespace

void add_key_commands(CommandLine& command_line) {
  const auto arguments = std::make_shared<KeyArguments>();
  command_line.add_group("key", "Manage client keys");
  CLI::App& create = command_line.add_command("key create", "Write a client configuration with a new key",
                                              bind_arguments(run_key_create, arguments));
  add_output_option(create, *arguments);
  create.add_option("--role", arguments->role, "admin; mount (may act as any user); or user")
      ->check(CLI::IsMember({"admin", "mount", "user"}))
      ->required();
  create.add_option("--name", arguments->name, "Name of the key's holder, for logs");
  add_count_option(create, "--uid", arguments->user_id, 0, UINT32_MAX, "User id of a user key");
  const auto add_group_ids = [arguments](const std::string& list) {
    for (const std::string& text : std::vector<std::string>(absl::StrSplit(list, ','))) {
      const Result<uint32_t> group_id = parse_count(text, 0, UINT32_MAX);
      if (!group_id) throw CLI::ValidationError(group_id.error().message);
      arguments->group_ids.push_back(*group_id);
    }
  };
  create.add_option("--gid", "Group ids of a user key, the primary one first")
      ->type_name("N,...")
      ->take_all()
      ->each(add_group_ids);

  CLI::App& rotate = command_line.add_command(
      "key rotate", "Write a new key for the holder of another; the old one works until it is revoked",
      bind_arguments(run_key_rotate, arguments));
  add_key_id_option(rotate, *arguments);
  add_output_option(rotate, *arguments);

  add_cluster_command(command_line, "key list", "List the keys", run_key_list);
  CLI::App& revoke = add_cluster_command(command_line, "key revoke",
                                         "Close the connections of a key, and refuse it permanently",
                                         std::bind_front(run_key_revoke, arguments));
  add_key_id_option(revoke, *arguments);
  revoke.add_flag("--unlisted", arguments->allows_unlisted_key, "Accept a key that has never been used");
}

}  // namespace ridge
