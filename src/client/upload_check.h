#pragma once

// A server can be lost between the first blob of a long upload and its commit.

#include "client/client_context.h"

namespace ridge {

// Fetches the cluster map, but keeps the present one if the root group does not answer soon.
Task<> refresh_map_before_commit(ClientContext& context);

// Returns kDataUnavailable if the unnamed file has lost bytes, or bytes that stay unavailable for
// kStoreRetryPeriod. With immediate sync, it also restores the redundancy that an outage has removed.
Task<Status> wait_until_upload_is_readable(ClientContext& context, Credentials credentials, InodeId inode_id);

}  // namespace ridge
