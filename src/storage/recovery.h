#pragma once

#include "storage/blob_index.h"
#include "storage/target_directory.h"

namespace ridge::storage {

// Fills an empty index from the footers. A segment without an intact footer is scanned, made durable and
// sealed. Torn and corrupt records in it are left out, and the records after them are kept.
Task<Status> recover_index(TargetDirectory& directory, BlobIndex& index);

}  // namespace ridge::storage
