#pragma once

// Indexes of the chunks whose flags depend on targets that hold none of their blobs. A key is `prefix`, an
// inode id and a chunk index.

#include "meta/files/file_state.h"

namespace ridge {

bool has_indexed_chunks(Transaction& transaction, FileKey prefix);

// Derives the flags of the next few chunks again, and advances `cursor`, which is empty at the start and at
// the end. Returns true if a chunk changed.
bool recheck_indexed_chunks(FileState& state, FileKey prefix, std::string& cursor);

}  // namespace ridge
