#pragma once

#include "admin/trash_reader.h"

namespace ridge {

// Restores the newest entry of each name at or below the path with the components `names`.
//
// The entries of one path have several sources: the present directory, its removed versions, and the aliases
// in those. They are merged by name and deletion time, with one page for each source in memory. All removed
// versions of the directories above the path are sources, but only one of each directory at or below it.
Task<> restore_trash(TrashReader& reader, RemainingNames names);

}  // namespace ridge
