#include "cli/session.h"

#include "cli/mount_channel.h"
#include "client/process_identity.h"
#include "config/node_config.h"
#include "config/quantities.h"
#include "config/settings.h"
#include "node/server_connection.h"
#include "runtime/real/real_runtime.h"

namespace ridge {
namespace {

Credentials get_command_credentials(const Identity& identity) {
  Credentials credentials = get_process_credentials();
  credentials.is_prechecked = identity.role >= Role::kAdmin;
  if (identity.role == Role::kUser) credentials.user_id = identity.user_id;
  return credentials;
}

Task<Result<ExitCode>> connect_and_run(const GlobalOptions& global, const ClusterCommand& command,
                                       Output& output, std::optional<Duration> timeout,
                                       ConfigLoader load_config) {
  const TimePoint deadline = timeout ? get_time() + *timeout : TimePoint::max();
  RIDGE_CO_ASSIGN(const std::unique_ptr<Session> session,
                  co_await Session::connect(global.config_path, timeout, load_config));
  Result<ExitCode> result = co_await command({*session, output, global.is_json, deadline});
  RIDGE_CO_TRY(co_await session->get_client().close());
  co_return result;
}

Task<Result<ExitCode>> run_with_output(const GlobalOptions& global, const ClusterCommand& command,
                                       std::optional<Duration> timeout, ConfigLoader load_config) {
  Output output;
  Task<Result<ExitCode>> task = connect_and_run(global, command, output, timeout, load_config);
  const std::optional<Result<ExitCode>> result =
      timeout ? co_await with_timeout(*timeout + kTimeoutGracePeriod, std::move(task)) : co_await task;
  co_await output.flush();
  if (!result) {
    co_return make_error(ErrorCode::kTimeout,
                         "timeout after {}: the cluster is unreachable or does not answer",
                         format_duration(*timeout));
  }
  RIDGE_CO_TRY(output.get_status());
  co_return *result;
}

}  // namespace

Result<ConnectionOptions> load_recovery_config(const std::string& path) {
  RIDGE_ASSIGN(const std::string config_path, find_client_config(path));
  RIDGE_ASSIGN(const SettingsReader reader, SettingsReader::open(config_path));
  if (!reader.has_key("secret_file")) return load_client_config(config_path);
  RIDGE_ASSIGN(NodeConfig config, load_node_config(config_path));
  config.node.name = "operator";
  return ConnectionOptions{.meta_addresses = config.node.meta_addresses,
                           .key = derive_server_key(config.node),
                           .transport = config.node.transport};
}

Task<Result<std::unique_ptr<Session>>> Session::connect(std::string config_path,
                                                        std::optional<Duration> timeout,
                                                        ConfigLoader load_config, std::string local_path) {
  Result<ConnectionOptions> config = load_config(config_path);
  std::unique_ptr<MountChannel> channel;
  if (config_path.empty() &&
      (config.has_error_code(ErrorCode::kNotFound) || config.has_error_code(ErrorCode::kPermissionDenied))) {
    RIDGE_CO_ASSIGN(channel, co_await MountChannel::open(std::move(local_path)));
    if (channel != nullptr) config = channel->make_connection_options();
  }
  RIDGE_CO_ASSIGN(ConnectionOptions options, std::move(config));
  if (timeout) options.connect_timeout = std::max(options.connect_timeout, *timeout);
  RIDGE_CO_ASSIGN(std::unique_ptr<Client> client, co_await Client::connect({.connection = options}));
  co_return std::unique_ptr<Session>(new Session(std::move(channel), std::move(client), options));
}

Session::~Session() = default;

Session::Session(std::unique_ptr<MountChannel> channel, std::unique_ptr<Client> client,
                 const ConnectionOptions& options)
    : channel_(std::move(channel)),
      client_(std::move(client)),
      meta_addresses_(options.meta_addresses),
      connect_timeout_(options.connect_timeout),
      credentials_(get_command_credentials(options.key.identity)),
      file_admin_(client_->get_shard_caller(), credentials_) {}

Task<Status> Session::check_reachability() {
  const std::optional<Status> status =
      co_await with_timeout(connect_timeout_, get_connection().refresh_map());
  co_return status.value_or(
      make_error(ErrorCode::kUnreachable, "the metadata nodes are unreachable or have no leader"));
}

Result<ExitCode> run_cluster_command(const GlobalOptions& global, const ClusterCommand& command,
                                     std::optional<Duration> timeout, ConfigLoader load_config) {
  RealRuntime runtime;
  return runtime.run(run_with_output(global, command, timeout, load_config));
}

}  // namespace ridge
