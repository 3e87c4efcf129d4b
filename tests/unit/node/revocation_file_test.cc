#include "node/revocation_file.h"

#include "runtime/task_group.h"
#include "support/simulated_cluster.h"

namespace ridge {
namespace {

Task<> end_read_errors(SimulatedDisk& disk) {
  co_await sleep_for(50ms);
  disk.set_conditions({});
}

SIMULATION_TEST(RevocationFile, KeepsItsKeysAfterAFailedRead) {
  CO_ASSERT_OK(co_await RevocationFile("/revoked-keys").add_keys(std::vector<uint64_t>(1, 7)));
  SimulatedDisk& disk = get_simulator().get_host("test").get_disk();
  disk.set_conditions({.read_error_probability = 1});
  TaskGroup tasks;
  tasks.spawn(end_read_errors(disk));
  RevocationFile file("/revoked-keys");
  EXPECT_OK(co_await file.load_keys());
  EXPECT_THAT(file.get_key_ids(), testing::ElementsAre(7));
}

}  // namespace
}  // namespace ridge
