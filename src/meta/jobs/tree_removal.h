#pragma once

// The TreeOperation of `ridge rm -r`.

#include "meta/jobs/tree_operation.h"

namespace ridge {

Task<Status> remove_tree_files(TreeStep& step, std::span<const NamedEntry> files, TreePageResult& result);
// Returns kNotFound if the name no longer refers to that inode.
Task<Status> remove_tree_entry(TreeStep& step, const NamedEntry& named);

}  // namespace ridge
