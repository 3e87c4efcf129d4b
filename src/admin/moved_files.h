#pragma once

#include <span>

#include "client/namespace/namespace_client.h"

namespace ridge {

// Returns regular files below the directories `root_ids`, sorted. They include all that a walk which began at
// `start_time` has missed, because they or their directories were renamed during it.
Task<Result<std::vector<InodeId>>> list_moved_files(NamespaceClient& names, ClusterConnection& connection,
                                                    Credentials credentials,
                                                    std::span<const InodeId> root_ids, TimePoint start_time);

}  // namespace ridge
