#pragma once

#include <sys/types.h>

#include "protocol/session_messages.h"

namespace ridge {

// Returns the thread's effective capabilities that concern file permissions. Returns none if it has ended or
// is outside the mount's PID namespace.
LinuxCapabilities read_linux_capabilities(pid_t thread_id);

// True if the thread is known to lack CAP_FSETID, without which even root's writes clear the set-id bits.
bool lacks_set_id_capability(pid_t thread_id);

}  // namespace ridge
