#pragma once

#include "cli/file_batch.h"

namespace ridge {

// `ridge mirror split`. An empty `new_path` gives each new file the name PATH.mirror~ID.
Task<Status> split_mirrors(FileBatch& batch, MirrorId mirror_id, const std::string& new_path);

// Returns the JSON members that record the layout from which the shard decided a change.
Json describe_decision(const ChangeMirrorsReply& reply);

}  // namespace ridge
