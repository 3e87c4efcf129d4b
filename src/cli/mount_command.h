#pragma once

#include "cli/command_line.h"

namespace ridge {

void add_mount_command(CommandLine& command_line);

}  // namespace ridge
