#pragma once

#include "cli/command_line.h"

namespace ridge {

// Adds `ridge backup create`, `verify` and `restore`.
void add_backup_command(CommandLine& command_line);

}  // namespace ridge
