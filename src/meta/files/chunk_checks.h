#pragma once

// Checks that keep a damaged chunk from a worker or a client. A failure quarantines the file, and then fails
// an assertion, so that no caller takes the chunk for a hole.

#include "meta/inode.h"

namespace ridge {

void assert_valid_chunk(InodeId inode_id, const Status& validation_status);

// normalize_chunk(), which must leave a current copy.
void normalize_stored_chunk(const Inode& inode, Chunk& chunk);

}  // namespace ridge
