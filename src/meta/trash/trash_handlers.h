#pragma once

#include "meta/namespace/namespace.h"

namespace ridge {

// Serves the requests of protocol/trash_messages.h that list, restore and purge entries, and set retentions.
void add_trash_handlers(RpcService& service, Namespace& services);

}  // namespace ridge
