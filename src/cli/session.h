#pragma once

#include <functional>
#include <memory>
#include <string>

#include "admin/file_admin.h"
#include "cli/global_options.h"
#include "cli/output.h"
#include "client/client.h"
#include "config/client_config.h"

namespace ridge {

class MountChannel;

using ConfigLoader = Result<ConnectionOptions> (*)(const std::string& path);

// Like load_client_config(), but `path` may also be a node configuration, which gives a key of Role::kServer.
// For the commands that must work while the cluster does not know which keys are revoked.
Result<ConnectionOptions> load_recovery_config(const std::string& path);

// A command's connection to the cluster, as the user who runs it. With an admin key, permissions are not
// checked.
class Session {
 public:
  // `config_path` is the argument of `load_config`. A command with a `timeout` waits that long for a
  // leader. If `config_path` is empty and no key is readable, it connects through the mount of `local_path`.
  static Task<Result<std::unique_ptr<Session>>> connect(std::string config_path,
                                                        std::optional<Duration> timeout,
                                                        ConfigLoader load_config = load_client_config,
                                                        std::string local_path = ".");
  ~Session();

  Client& get_client() { return *client_; }
  NamespaceClient& get_namespace() { return client_->get_namespace(); }
  ClusterConnection& get_connection() { return client_->get_connection(); }
  FileAdmin& get_file_admin() { return file_admin_; }
  const Credentials& get_credentials() const { return credentials_; }

  const std::vector<Address>& get_meta_addresses() const { return meta_addresses_; }

  // Succeeds if the root group answers within the connect timeout.
  Task<Status> check_reachability();

 private:
  Session(std::unique_ptr<MountChannel> channel, std::unique_ptr<Client> client,
          const ConnectionOptions& options);

  std::unique_ptr<MountChannel> channel_;  // Null with a key.
  std::unique_ptr<Client> client_;
  std::vector<Address> meta_addresses_;
  Duration connect_timeout_;
  Credentials credentials_;
  FileAdmin file_admin_;
};

// What a command on the whole cluster works with.
struct ClusterContext {
  Session& session;
  Output& output;
  bool is_json = false;
  TimePoint deadline;
};

using ClusterCommand = std::function<Task<Result<ExitCode>>(ClusterContext)>;

// Connects, runs `command` and flushes its output. With a `timeout`, it cancels a command that is still
// running a little after its deadline.
Result<ExitCode> run_cluster_command(const GlobalOptions& global, const ClusterCommand& command,
                                     std::optional<Duration> timeout = std::nullopt,
                                     ConfigLoader load_config = load_client_config);

// Time for a command to report the state in which its timeout found the cluster.
inline constexpr Duration kTimeoutGracePeriod = 4s;

}  // namespace ridge
