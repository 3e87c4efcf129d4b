#pragma once

#include "cli/command_line.h"
#include "cli/file_batch.h"

namespace ridge {

void add_trash_commands(CommandLine& command_line);

Task<Result<Duration>> fetch_trash_retention(FileBatch& batch, const StoreEntry& directory);
// With --dry-run, it changes nothing.
Task<Status> set_trash_retention(FileBatch& batch, Duration retention, const StoreEntry& directory);

}  // namespace ridge
