#pragma once

#include "client/client.h"

namespace ridge {

// Runs `mirror verify`. During faults it may find unreadable blobs, but never two readable blobs that
// disagree.
Task<Status> compare_mirrors(Client& client, InodeId inode_id);

}  // namespace ridge
