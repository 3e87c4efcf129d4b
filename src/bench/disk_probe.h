#pragma once

#include <cstdint>
#include <string>

#include "base/result.h"
#include "base/units.h"

namespace ridge {

// Returns the time to write `byte_count` incompressible bytes with direct I/O, in large sequential requests
// to several preallocated files, and to sync them. The files are unnamed and in `directory`.
Result<Duration> probe_disk(const std::string& directory, uint64_t byte_count);

}  // namespace ridge
