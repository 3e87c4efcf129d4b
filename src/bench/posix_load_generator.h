#pragma once

#include <string>

#include "bench/commands.h"

namespace ridge {

// The main function of a client process that writes, verifies and deletes its files through `mount_point`,
// with one thread for each file in progress. It runs the commands from `channel` until it closes.
Status serve_posix_commands(const std::string& mount_point, MessageChannel& channel);

}  // namespace ridge
