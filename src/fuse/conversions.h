#pragma once

// Conversions between the kernel's types and those of the client library.

#include <fuse_lowlevel.h>

#include "protocol/namespace_types.h"
#include "vfs/kernel_channel.h"

namespace ridge {

struct stat to_stat(const Attributes& attributes);
fuse_entry_param to_entry(const EntryReply& entry);
// `changed_fields` is a mask of FUSE_SET_ATTR values. Times are clamped to the years 1678 to 2262.
AttributeChange to_attribute_change(const struct stat& values, int changed_fields);

FileInfo to_file_info(const fuse_file_info& file);
fuse_file_info to_fuse_file_info(const FileInfo& info);

FileLock to_file_lock(const struct flock& lock, uint64_t owner_id);
struct flock to_flock(const FileLock& lock);

}  // namespace ridge
