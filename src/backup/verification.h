#pragma once

#include "backup/backup_file.h"

namespace ridge {

// Reads a whole backup, and compares its keys with the counters that it holds. Fails with kCorrupt if keys
// are missing, even though the file has the right checksums.
Task<Result<BackupSummary>> verify_backup(std::string path);

}  // namespace ridge
