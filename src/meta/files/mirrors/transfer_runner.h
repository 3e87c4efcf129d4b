#pragma once

#include "meta/files/file_state.h"

namespace ridge {

// Advances all ChunkTransfers of the shard in turn, whatever the backlog of resync or of deletions. It never
// returns.
Task<> run_transfers(FileState& state);

// For the replay of a change log, which precedes run_transfers().
Task<> finish_transfer(FileState& state, InodeId destination_id);

}  // namespace ridge
