#pragma once

#include "rpc/message.h"

namespace ridge {

// True if a command on a read-only mount may send the request. An unknown method counts as a change.
bool is_read_only_request(MethodId method, const ReceivedMessage& message);

}  // namespace ridge
