#pragma once

// A small file that holds a checksum of 4 bytes, followed by its payload.

#include <string>

#include "base/result.h"
#include "runtime/task.h"

namespace ridge {

// Returns the payload. Fails with kCorrupt if the checksum is wrong.
Task<Result<std::string>> read_checksummed_file(std::string path);

// Like replace_file().
Task<Status> write_checksummed_file(std::string path, std::string_view payload);

}  // namespace ridge
