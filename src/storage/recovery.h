#pragma once

#include "storage/blob_index.h"
#include "storage/target_directory.h"

namespace ridge::storage {

// Fills an empty index from the footers. A segment without an intact footer is scanned, made durable and
// sealed. Torn and corrupt records in it are left out, and the records after them are kept.
Task<Status> recover_index(TargetDirectory& directory, BlobIndex& index);

// Returns nullopt if the footer is missing, damaged or unreadable.
Task<std::optional<std::vector<FooterEntry>>> read_footer(DiskFile& file, DiskPosition file_end);

}  // namespace ridge::storage
