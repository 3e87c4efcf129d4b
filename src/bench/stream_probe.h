#pragma once

#include <cstdint>
#include <string>

#include "base/result.h"
#include "base/units.h"

namespace ridge {

// Returns the stream limit: the time of the least work that stores `byte_count` bytes in another process,
// with a stream for each core. A stream does a checksum, OpenSSL's AES-128-GCM in records of 16 KiB, loopback
// TCP, decryption, a checksum, and direct writes to an unnamed file in `directory`.
Result<Duration> probe_streams(const std::string& directory, uint64_t byte_count);

}  // namespace ridge
