#pragma once

#include "protocol/relay_messages.h"
#include "protocol/session_messages.h"

namespace ridge {

// Sets RequestHeader::lock_fences in a mutation that a command can send, also inside a RelayRequest. Leaves
// other requests unchanged. Fails if `message` is malformed.
Status set_lock_fences(MethodId method, const std::vector<SessionFence>& fences, RelayedMessage& message);

}  // namespace ridge
