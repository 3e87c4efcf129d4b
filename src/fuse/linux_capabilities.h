#pragma once

#include <sys/types.h>

#include "protocol/session_messages.h"

namespace ridge {

// Returns the mask of the first 32 capabilities, or nullopt if the thread has ended.
std::optional<uint32_t> find_effective_capabilities(pid_t thread_id);

// Returns the thread's effective capabilities that concern file permissions. Returns none if it has ended.
LinuxCapabilities read_linux_capabilities(pid_t thread_id);

// True if the thread is known to lack CAP_FSETID, without which even root's writes clear the set-id bits.
bool lacks_set_id_capability(pid_t thread_id);

}  // namespace ridge
