#pragma once

// Conversions between the kernel's types and those of the client library.

#include <fuse_lowlevel.h>

#include "protocol/namespace_types.h"

namespace ridge {

// The kernel caches no name and no attribute, because a paused or partitioned mount could not invalidate
// them.
inline constexpr double kCacheTimeoutS = 0;

struct stat to_stat(const Attributes& attributes);
// For a directory, replace the result's `ino` with an id from DirectoryNodes.
fuse_entry_param to_entry(const Attributes& attributes);
// `changed_fields` is a mask of FUSE_SET_ATTR values. Times are clamped to the years 1678 to 2262.
AttributeChange to_attribute_change(const struct stat& values, int changed_fields);

FileLock to_file_lock(const struct flock& lock, uint64_t owner_id);
struct flock to_flock(const FileLock& lock);

}  // namespace ridge
