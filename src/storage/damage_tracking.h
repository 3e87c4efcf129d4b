#pragma once

// Keeps BlobLocation::is_damaged right across restarts, and after other programs have deleted segments.

#include "storage/blob_index.h"
#include "storage/list_file.h"

namespace ridge::storage {

// Returns the file "damaged", which lists the damaged blobs of `index`.
ListFile make_damage_file(const TargetDirectory& directory, const BlobIndex& index);

// Marks the blobs of that file as damaged, unless they have been written again.
Task<> load_damage_file(const TargetDirectory& directory, BlobIndex& index);

// Marks the blobs whose segment file is not in the directory as damaged.
Task<Status> find_missing_segments(TargetDirectory& directory, BlobIndex& index);

}  // namespace ridge::storage
