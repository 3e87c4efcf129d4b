#pragma once

#include "cli/command_line.h"

namespace ridge {

// Each function is defined in the file of its name, such as local_commands.cc.
void add_audit_command(CommandLine& command_line);
void add_backup_command(CommandLine& command_line);
void add_copy_command(CommandLine& command_line);
void add_key_commands(CommandLine& command_line);
void add_layout_commands(CommandLine& command_line);
void add_lifecycle_commands(CommandLine& command_line);
void add_listing_commands(CommandLine& command_line);
void add_local_commands(CommandLine& command_line);
void add_limit_commands(CommandLine& command_line);
void add_maintenance_commands(CommandLine& command_line);
void add_metadata_commands(CommandLine& command_line);
void add_mirror_commands(CommandLine& command_line);
void add_mount_command(CommandLine& command_line);
void add_namespace_commands(CommandLine& command_line);
void add_policy_commands(CommandLine& command_line);
void add_node_commands(CommandLine& command_line);
void add_quota_commands(CommandLine& command_line);
void add_repair_commands(CommandLine& command_line);
void add_secret_commands(CommandLine& command_line);
void add_server_commands(CommandLine& command_line);
void add_status_commands(CommandLine& command_line);
void add_top_command(CommandLine& command_line);
void add_tree_commands(CommandLine& command_line);
void add_upgrade_commands(CommandLine& command_line);

}  // namespace ridge
