#pragma once

#include "meta/files/file_state.h"

namespace ridge {

// Applies `change` if its file has the same contents and an older layout. The shard must not serve requests.
Task<> replay_layout_change(FileState& state, LayoutChange change);

}  // namespace ridge
