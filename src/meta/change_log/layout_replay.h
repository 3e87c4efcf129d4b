#pragma once

#include "meta/files/file_state.h"

namespace ridge {

// Applies `change` if its file has the same contents and an older layout. With `follows_rollback`, the shard
// had gone back to an old disk, so the change is newer whatever its version. The shard must not serve
// requests.
Task<> replay_layout_change(FileState& state, LayoutChange change, bool follows_rollback);

}  // namespace ridge
