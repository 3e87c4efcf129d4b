#pragma once

#include "protocol/session_messages.h"

namespace ridge {

// Returns the effective user, the groups and the umask of this process.
Credentials get_process_credentials();

}  // namespace ridge
