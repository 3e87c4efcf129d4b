#include "simulation/cluster/mirror_checks.h"

#include <gmock/gmock.h>

#include "admin/file_admin.h"

namespace ridge {

Task<Status> compare_mirrors(Client& client, InodeId inode_id) {
  FileAdmin admin(client.get_shard_caller(), {});
  RIDGE_CO_ASSIGN(const VerifyReport report, co_await admin.verify_mirrors(inode_id));
  for (const VerifyFinding& finding : report.findings)
    EXPECT_THAT(finding.reason, testing::Not(testing::ContainsRegex("differ from|is not the parity")))
        << "two versions";
  co_return {};
}

}  // namespace ridge
