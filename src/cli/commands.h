#pragma once

#include "cli/command_line.h"

namespace ridge {

// Each function is defined in the file of its name, such as local_commands.cc.
void add_local_commands(CommandLine& command_line);
void add_node_commands(CommandLine& command_line);

}  // namespace ridge
