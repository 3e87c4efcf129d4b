#include "simulation/cluster/fold_check.h"

#include "admin/file_admin.h"
#include "simulation/cluster/hooks.h"
#include "simulation/cluster/random.h"
#include "support/simulation_test.h"

namespace ridge {

Task<> check_folds(Client& client, int file_count) {
  constexpr size_t kFileSize = 120'000;
  FileAdmin admin(client.get_shard_caller(), {});
  for (int index = 0; index < file_count; ++index) {
    const std::string name = fmt::format("folded-{}", index);
    // With immediate sync, the truncation makes no mirror stale.
    const Policy policy{2, draw_value<Geometry>({{2, 1}, {2, 1}, {3, 1}, {2, 2}}), SyncMode::kImmediate};
    const Result<Attributes> file = co_await client.put_file(
        {}, Link{kRootInode, name}, Bytes::take_string(std::string(kFileSize, 'x')), {.policy = policy});
    if (!file) continue;  // The cluster may be full, or lack failure domains.
    increment_counter("check: fold");
    CO_ASSERT_ASSIGN(const LayoutReport before, co_await admin.describe_layout(file->inode_id));
    CO_ASSERT_ASSIGN(OpenFile open_file, co_await client.open_file({}, name, O_WRONLY));
    CO_ASSERT_OK(co_await open_file.truncate(draw_integer(1, kFileSize / 3)));
    CO_ASSERT_OK(co_await open_file.close());
    CO_ASSERT_OK(co_await admin.wait_for_resync(file->inode_id, get_time() + 1min));
    CO_ASSERT_ASSIGN(const LayoutReport after, co_await admin.describe_layout(file->inode_id));
    EXPECT_GE(after.fault_tolerance, before.fault_tolerance) << "fault tolerance lowered: " << name;
  }
}

}  // namespace ridge
