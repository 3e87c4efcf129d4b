// Which blobs repair replaces if a chunk has too few free failure domains for all of them.

#include "simulation/files/file_cluster.h"

namespace ridge {
namespace {

class RepairOrder : public FileCluster {
 protected:
  // Stores a 2+2 file on four servers.
  Task<> create_file() {
    co_await start_cluster({.storage_count = 4});
    file = co_await put_protected_file("file", 100'000, {.geometry = {2, 2}});
    server_names = co_await list_unit_servers();
    CO_ASSERT_EQ(server_names.size(), 4U);
  }

  Task<std::vector<TargetId>> list_unit_targets() {
    const InodeReply reply =
        (co_await client->get_namespace().get_inode({}, file.id, {.access = kReadAccess, .chunk_limit = 1}))
            .value();
    std::vector<TargetId> target_ids;
    visit_blobs(reply.chunks.at(0), [&](const BlobRef& blob) { target_ids.push_back(blob.target_id); });
    co_return target_ids;
  }

  Task<std::vector<std::string>> list_unit_servers() {
    std::vector<std::string> names;
    (co_await get_connection().refresh_map()).value();
    for (const TargetId target_id : co_await list_unit_targets())
      names.push_back(get_server_name(*get_connection().get_map(), target_id));
    co_return names;
  }

  Task<> replace_disk(std::string server_name) {
    cluster->wipe_node(server_name);
    cluster->start_node(server_name);
    co_await sleep_for(20s);
  }

  // The server of the first unit returns, but those of the last two are destroyed before repair can use it.
  Task<> expect_survival_of_two_losses() {
    co_await destroy_server(server_names[2]);
    co_await destroy_server(server_names[3]);
    cluster->start_node(server_names[0]);
    co_await change_server(server_names[0], ServerAction::kEnable);
    co_await sleep_for(20s);
    CO_ASSERT_EQ((co_await list_lost_files()).size(), 0U);
    co_await expect_contents(file);
  }

  TestFile file;
  std::vector<std::string> server_names;  // Of the data units, then the parity units.
};

SIMULATION_TEST_F(RepairOrder, AReplacedDiskComesBeforeAServerThatWasDeclaredFailed) {
  co_await create_file();
  co_await change_server(server_names[0], ServerAction::kFail);
  co_await replace_disk(server_names[3]);
  EXPECT_EQ(co_await list_unit_servers(), server_names);
  co_await expect_survival_of_two_losses();
}

SIMULATION_TEST_F(RepairOrder, ADestroyedServerComesBeforeOneThatIsOnlyDown) {
  co_await create_file();
  cluster->get_host(server_names[0]).kill();
  co_await destroy_server(server_names[3]);
  co_await sleep_for(2min);
  cluster->start_node("storage-4");
  co_await sleep_for(20s);
  server_names[3] = "storage-4";
  EXPECT_EQ(co_await list_unit_servers(), server_names);
  co_await expect_survival_of_two_losses();
}

SIMULATION_TEST_F(RepairOrder, ALostBlobComesBeforeOneThatIsBeingDrained) {
  co_await create_file();
  co_await change_server(server_names[0], ServerAction::kDrain);
  co_await replace_disk(server_names[3]);
  EXPECT_EQ((co_await describe_layout(file)).fault_tolerance, 2);
  co_await expect_survival_of_two_losses();
}

}  // namespace
}  // namespace ridge
