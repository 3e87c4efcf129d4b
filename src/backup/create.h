#pragma once

#include "backup/backup_file.h"
#include "cluster/connection.h"

namespace ridge {

// Writes the metadata of the whole cluster, as of one instant, to the new file `path`. Metadata writes pause
// for about one commit, and for at most a few seconds. After a failure there is no file, unless the error
// says so. `connection` has an admin key.
Task<Result<BackupSummary>> create_backup(ClusterConnection& connection, std::string path);

}  // namespace ridge
