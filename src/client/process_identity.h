#pragma once

#include "protocol/session_messages.h"

namespace ridge {

// Returns the effective user and groups of this process.
Credentials get_process_credentials();

// Returns the umask. Unlike umask(2) it never changes it, so it is safe while other threads create files.
uint32_t get_process_umask();

}  // namespace ridge
