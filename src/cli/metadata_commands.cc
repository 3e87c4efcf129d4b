// Commands on metadata nodes and their replicas, and wait-to-stop.

#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/file_command.h"
#include "cli/node_config_option.h"
#include "cli/progress.h"
#include "cli/replica_survey.h"
#include "cli/server_selection.h"
#include "cli/table.h"
#include "cli/wait_report.h"
#include "cluster/health.h"
#include "cluster/operator_command.h"
#include "config/client_config.h"
#include "root/format.h"
#include "runtime/real/real_runtime.h"

namespace ridge {
namespace {

constexpr Duration kHealthPollInterval = 100ms;

struct OverrideArguments {
  std::string node_name;
  std::optional<uint32_t> shard_id;
  bool should_force_sole_voter = false;
  bool is_data_loss_accepted = false;
};

Task<Result<ExitCode>> run_metadata_list(ClusterContext context) {
  const std::shared_ptr<const ClusterMap> map = context.session.get_connection().get_map();
  std::vector<Json> rows;
  for (const MetaNodeInfo& node : map->meta_nodes) {
    const auto has_replica = [&](const ShardInfo& shard) {
      return std::ranges::count(shard.replicas, node.id) > 0;
    };
    rows.push_back({{"name", node.name},
                    {"id", node.id},
                    {"state", node.is_removed ? "removed"
                              : node.is_up    ? "up"
                                              : "down"},
                    {"address", format_address(node.address)},
                    {"replica_count", std::ranges::count_if(map->shards, has_replica)}});
  }
  context.output.write(format_rows(rows, context.is_json));
  co_return ExitCode::kSuccess;
}

Task<Status> wait_for_metadata_health(ClusterConnection& connection, TimePoint deadline,
                                      std::vector<Address> configured_addresses = {}) {
  std::string cause;
  const ProgressLine progress([&] { return escape_for_terminal(cause); });
  while (true) {
    Status health = co_await check_joining_nodes(connection, configured_addresses);
    if (health) health = co_await check_metadata_health(connection);
    if (health || health.has_error_code(ErrorCode::kPermissionDenied)) co_return health;
    cause = health.error().message;
    if (get_time() >= deadline) co_return make_error(ErrorCode::kTimeout, "timeout: {}", cause);
    co_await sleep_for(kHealthPollInterval);
  }
}

Task<Result<ExitCode>> run_metadata_wait(ClusterContext context) {
  RIDGE_CO_TRY(co_await wait_for_metadata_health(context.session.get_connection(), context.deadline,
                                                 context.session.get_meta_addresses()));
  if (context.is_json) context.output.write_json({{"result", "ok"}});
  co_return ExitCode::kSuccess;
}

Task<Result<ExitCode>> run_metadata_remove(std::shared_ptr<std::string> name, ClusterContext context) {
  ClusterConnection& connection = context.session.get_connection();
  RIDGE_CO_ASSIGN(const MapEpochReply reply,
                  co_await send_operator_command(connection, RemoveMetaNodeRequest{*name}));
  RIDGE_CO_TRY(co_await connection.require_map_epoch(reply.epoch));
  co_return co_await run_metadata_wait(context);
}

// `name` is the node or the failure domain that has the metadata nodes `stopped_ids`.
Status check_majority_remains(const ClusterMap& map, const std::vector<MetaNodeId>& stopped_ids,
                              const std::string& name) {
  for (const ShardInfo& shard : map.shards) {
    const size_t stopped_count = std::ranges::count_if(
        shard.replicas, [&](MetaNodeId id) { return std::ranges::count(stopped_ids, id) > 0; });
    if (shard.replicas.size() > 2 * stopped_count) continue;
    return make_error(
        ErrorCode::kRefused,
        "metadata shard {} has {} replicas, so it is unavailable while {} is stopped; stopping {} "
        "of them needs {}",
        shard.id, shard.replicas.size(), name, stopped_count, 2 * stopped_count + 1);
  }
  return {};
}

// Each wait can take hours, and another node can fail meanwhile. So they are repeated until the conditions of
// all hold together. `stopped_ids` and `name` are those of check_majority_remains().
Task<Result<WaitResult>> wait_for_redundancy(std::vector<MetaNodeId> stopped_ids, std::string name,
                                             std::vector<std::string> server_names,
                                             ClusterConnection& connection, WaitOptions options) {
  options.is_for_maintenance = true;
  options.stopped_server_names = std::move(server_names);
  while (true) {
    if (!stopped_ids.empty()) RIDGE_CO_TRY(co_await wait_for_metadata_health(connection, options.deadline));
    const std::shared_ptr<const ClusterMap> map = connection.get_map();
    WaitResult result;
    // Repair waits for the other servers, and resync for the files whose only fresh copy is on one server.
    for (const auto wait : {wait_for_repair, wait_for_resync, wait_for_repair}) {
      RIDGE_CO_ASSIGN(result, co_await wait(connection, options));
      if (result.outcome != WaitOutcome::kProtected) co_return result;
    }
    const bool is_healthy = stopped_ids.empty() || co_await check_metadata_health(connection);
    RIDGE_CO_TRY(check_majority_remains(*connection.get_map(), stopped_ids, name));
    if (is_healthy && has_same_intact_blobs(*map, *connection.get_map())) co_return result;
    if (get_time() >= options.deadline)
      co_return Error{ErrorCode::kTimeout, "timeout: another node has failed"};
  }
}

Task<Result<ExitCode>> run_wait_to_stop(std::shared_ptr<ServerSelection> selection, ClusterContext context) {
  ClusterConnection& connection = context.session.get_connection();
  const std::shared_ptr<const ClusterMap> map = connection.get_map();
  if (selection->names.size() > 1)
    co_return report_usage_error("wait-to-stop takes one NODE; use --domain for the servers of a rack");
  std::vector<std::string> names = selection->names;
  if (names.empty()) {
    RIDGE_CO_ASSIGN(names, resolve_selection(*map, *selection));
  }
  // A host may run a metadata node and a storage server with one name, and a removed node may have joined
  // again.
  std::vector<MetaNodeId> meta_node_ids;
  for (const MetaNodeInfo& node : map->meta_nodes) {
    if (std::ranges::count(names, node.name) > 0) meta_node_ids.push_back(node.id);
  }
  const std::string name = selection->names.empty() ? selection->domain_name : names.front();
  RIDGE_CO_TRY(check_majority_remains(*map, meta_node_ids, name));
  const bool is_meta_node = !meta_node_ids.empty();
  if (!check_server_name(*map, names.front())) {
    if (is_meta_node) co_return co_await run_metadata_wait(context);
    co_return make_error(ErrorCode::kNotFound,
                         "no node is named {:?}; see 'ridge server list' and 'ridge metadata list'",
                         names.front());
  }
  co_return co_await run_cluster_wait(std::bind_front(wait_for_redundancy, meta_node_ids, name, names),
                                      context);
}

// Fails if no node answers.
Task<Result<std::vector<ReplicaReport>>> query_replicas(RpcClient& client, const ConnectionOptions& options) {
  ReplicaSurvey survey = co_await survey_replicas(client, options.meta_addresses);
  for (const Error& error : survey.errors) print_error(error.message);
  if (!survey.has_answer) co_return make_error(ErrorCode::kUnreachable, "no metadata node answers");
  co_return std::move(survey.replicas);
}

Json convert_replica_to_json(const ReplicaReport& replica) {
  constexpr std::array kRoleNames = {"recovering", "learner", "follower", "leader", "stalled"};
  const GroupStatus& group = replica.group;
  std::vector<std::string> awaited_addresses;
  awaited_addresses.reserve(group.awaited_members.size());
  for (const GroupMember& member : group.awaited_members)
    awaited_addresses.push_back(format_address(member.address));
  return {
      {"shard", group.shard_id},
      {"node", replica.node_name},
      {"role", to_integer(group.role) < kRoleNames.size() ? kRoleNames[to_integer(group.role)] : "unknown"},
      {"term", group.term},
      {"last_index", group.last_index},
      {"commit_index", group.commit_index},
      {"voter_count", group.voters.size()},
      {"waiting_for", awaited_addresses}};
}

Task<Result<ExitCode>> print_replicas(const GlobalOptions& global) {
  RIDGE_CO_ASSIGN(const ConnectionOptions options, load_recovery_config(global.config_path));
  RpcClient client(options.key, options.transport);
  RIDGE_CO_ASSIGN(const std::vector<ReplicaReport> replicas, co_await query_replicas(client, options));
  std::vector<Json> rows;
  std::ranges::transform(replicas, std::back_inserter(rows), convert_replica_to_json);
  RIDGE_CO_TRY(print_text(format_rows(rows, global.is_json)));
  co_return ExitCode::kSuccess;
}

Task<Result<ExitCode>> override_replicas(const GlobalOptions& global, const OverrideArguments& arguments) {
  RIDGE_CO_ASSIGN(
      const ConnectionOptions options,
      load_recovery_config(global.config_path.empty() ? kDefaultNodeConfigPath : global.config_path));
  if (options.key.identity.role != Role::kServer) {
    co_return make_error(ErrorCode::kPermissionDenied,
                         "an override needs the cluster secret; pass --config with the path of node.toml");
  }
  RpcClient client(options.key, options.transport);
  RIDGE_CO_ASSIGN(const std::vector<ReplicaReport> replicas, co_await query_replicas(client, options));
  const auto has_leader = [&](ShardId shard_id) {
    return std::ranges::any_of(replicas, [&](const ReplicaReport& replica) {
      // A sole voter whose disk the targets have exposed as old is elected, but does not serve.
      if (arguments.should_force_sole_voter && replica.node_name == arguments.node_name &&
          replica.group.voters.size() == 1 && !replica.is_serving)
        return false;
      return replica.group.shard_id == shard_id && replica.group.leader_id != MetaNodeId{};
    });
  };
  std::vector<ShardId> shard_ids;
  for (const ReplicaReport& replica : replicas) {
    const ShardId shard_id = replica.group.shard_id;
    const bool is_selected = replica.node_name == arguments.node_name &&
                             arguments.shard_id.value_or(to_integer(shard_id)) == to_integer(shard_id);
    if (!is_selected || has_leader(shard_id)) continue;
    RIDGE_CO_TRY(co_await client.call(replica.address, kNodeRoute,
                                      OverrideReplicaRequest{shard_id, arguments.should_force_sole_voter}));
    shard_ids.push_back(shard_id);
  }
  if (shard_ids.empty()) {
    co_return make_error(ErrorCode::kNotFound,
                         "{} has no such replica without a leader; see 'ridge metadata replicas'",
                         arguments.node_name);
  }
  RIDGE_CO_TRY(print_text(
      format_fields({{"node", arguments.node_name}, {"overridden_shards", shard_ids}}, global.is_json)));
  co_return ExitCode::kSuccess;
}

void add_override_command(CommandLine& command_line) {
  const auto arguments = std::make_shared<OverrideArguments>();
  CLI::App& command = command_line.add_command(
      "metadata override", "Let a node's replicas without a leader vote although safety cannot be proven",
      [arguments](const GlobalOptions& global) {
        return RealRuntime().run(override_replicas(global, *arguments));
      });
  describe_node_config_option(command);
  command.add_option("NODE", arguments->node_name, "A surviving metadata node")->required();
  add_count_option(command, "--shard", arguments->shard_id, 0, kMaxShardCount,
                   "Only this shard; 0 is the root group");
  command.add_flag("--sole-voter", arguments->should_force_sole_voter,
                   "Make the node the only voter, after a majority was destroyed; use it on one node only");
  command
      .add_flag("--accept-data-loss", arguments->is_data_loss_accepted,
                "Confirm that acknowledged changes may be lost")
      ->required();
}

}  // namespace

void add_metadata_commands(CommandLine& command_line) {
  command_line.add_group("metadata", "Inspect and repair the metadata service");
  add_cluster_command(command_line, "metadata list", "List the metadata nodes", run_metadata_list);
  add_waiting_command(command_line, "metadata wait", "Wait until every replica of every shard has caught up",
                      run_metadata_wait);
  const auto name = std::make_shared<std::string>();
  add_waiting_command(command_line, "metadata remove",
                      "Move a node's replicas to other nodes; stop the node afterwards",
                      std::bind_front(run_metadata_remove, name))
      .add_option("NODE", *name, "Metadata node")
      ->required();
  command_line.add_command(
      "metadata replicas", "Show each replica, and the nodes that it waits for; needs no leader",
      [](const GlobalOptions& global) { return RealRuntime().run(print_replicas(global)); });
  add_override_command(command_line);
  const auto selection = std::make_shared<ServerSelection>();
  CLI::App& wait_to_stop = add_waiting_command(
      command_line, "wait-to-stop", "Wait until a node or a failure domain can be stopped without an outage",
      std::bind_front(run_wait_to_stop, selection));
  add_selection_options(wait_to_stop, *selection, "One metadata node or storage server");
}

}  // namespace ridge
