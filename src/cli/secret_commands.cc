// secret stage, activate, retire and status. They change only the local secret file.

#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/node_config_option.h"
#include "cli/table.h"
#include "config/small_file.h"
#include "rpc/secret_rotation.h"
#include "runtime/real/real_runtime.h"

namespace ridge {
namespace {

using RotationStep = Result<ClusterSecret> (*)(ClusterSecret);

// `step` is null for `secret status`.
Result<ExitCode> run_step(RotationStep step, const char* next_action, const GlobalOptions& global) {
  RIDGE_ASSIGN(const NodeConfig config, load_selected_node_config(global));
  ClusterSecret secret = config.node.cluster_secret;
  if (step != nullptr) {
    RealRuntime runtime;
    const Runtime::Scope scope(runtime);
    RIDGE_ASSIGN(secret, step(secret));
    RIDGE_TRY(rewrite_private_file(config.secret_path, format_cluster_secret(secret) + "\n"));
  }
  RIDGE_TRY(print_text(format_fields(
      {{"secret_file", config.secret_path},
       {"state", get_rotation_state(secret)},
       {"generation", secret.generation},
       {"alternate_generation", secret.alternate ? Json(secret.alternate->generation) : Json()}},
      global.is_json)));
  if (step != nullptr && !global.is_json) {
    RIDGE_TRY(print_text(fmt::format(
        "\nCopy the secret file to every server, and restart them one at a time.\n{}", next_action)));
  }
  return ExitCode::kSuccess;
}

}  // namespace

void add_secret_commands(CommandLine& command_line) {
  command_line.add_group("secret", "Rotate the cluster secret");
  const auto add_step = [&](const char* name, const char* description, RotationStep step,
                            const char* next_action) {
    describe_node_config_option(
        command_line.add_command(name, description, std::bind_front(run_step, step, next_action)));
  };
  add_step("secret stage", "Step 1: add a new secret that servers accept but do not use", stage_secret,
           "Then run 'ridge secret activate'.\n");
  add_step("secret activate", "Step 2: derive keys from the new secret", activate_staged_secret,
           "Then replace every client key with 'ridge key rotate', and run 'ridge secret retire'.\n");
  add_step("secret retire", "Step 3: drop the previous secret, and so all of its keys",
           retire_previous_secret, "");
  add_step("secret status", "Show the state of the local secret file", nullptr, "");
}

}  // namespace ridge
