#pragma once

// What a mount needs from its host. Without one of these it would start, and then answer wrongly or deadlock.

#include <cstdint>

#include "base/result.h"

namespace ridge {

// Checks the system calls, which a seccomp filter can also remove, and /proc. The process must have only
// one thread.
Status check_host_requirements();

// Takes the minor version and the flags of the kernel's FUSE_INIT. Returns the flags for the reply.
Result<uint64_t> negotiate_fuse_flags(uint32_t minor_version, uint64_t offered_flags);

}  // namespace ridge
