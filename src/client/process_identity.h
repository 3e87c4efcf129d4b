#pragma once

#include "protocol/session_messages.h"

namespace ridge {

// Returns the calling thread's umask. Unlike umask(2) it never changes it, so it is safe while other threads
// create files.
uint32_t get_process_umask();
// Returns the effective user, the groups and the umask of this process.
Credentials get_process_credentials();

}  // namespace ridge
