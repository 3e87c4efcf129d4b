// A copy of a storage disk starts while its original runs, and the root group cannot reach the original.

#include "simulation/files/file_cluster.h"

namespace ridge {
namespace {

class DisplacedDisk : public FileCluster {
 public:
  ~DisplacedDisk() { get_simulator().get_host("writer").kill(); }

 protected:
  // With `should_update_map`, the writer gets the new map between its put and its commit.
  Task<> check_write_with_old_map(bool should_update_map) {
    co_await start_cluster({.storage_count = 1, .shard_count = 1});
    CO_ASSERT_ASSIGN(const std::string root_leader_name, co_await cluster->find_leader_name(kRootShard));
    CO_ASSERT_ASSIGN(const std::string shard_leader_name, co_await cluster->find_leader_name(ShardId{1}));
    CO_ASSERT_NE(root_leader_name, shard_leader_name);
    file_.contents = make_random_bytes(1000);
    const auto writer = get_simulator().get_host("writer").start_process([this] { return run_writer(); });
    co_await sleep_for(2s);

    SimulatedNetwork& network = get_simulator().get_network();
    network.block(root_leader_name, "writer");
    for (const std::string& name : cluster->get_meta_names()) {
      network.block(name, "storage-0");
      network.block("storage-0", name);
    }
    SimulatedDisk& original_disk = cluster->get_host("storage-0").get_disk();
    cluster->get_host("storage-copy").get_disk().restore_snapshot(original_disk.take_snapshot());
    cluster->get_storage_options("storage-copy").node.name = "storage-0";
    cluster->start_node("storage-copy");
    const uint64_t old_sequence = get_connection().get_map()->targets.at(0).reconcile_sequence;
    while (get_connection().get_map()->targets.at(0).reconcile_sequence == old_sequence)
      co_await sleep_for(100ms);
    co_await sleep_for(1s);

    if (should_update_map) original_disk.set_conditions({.latency = {3s, 3s}});
    copy_started_.set();
    // The put starts after about 1 s. Its commit then waits up to 2 s for a newer map.
    co_await sleep_for(should_update_map ? 2500ms : 5s);
    network.unblock(root_leader_name, "writer");
    co_await writer->wait_for_exit();
    cluster->get_host("storage-0").kill();
    co_await expect_contents(file_);
  }

 private:
  Task<> run_writer() {
    const std::unique_ptr<Client> writer = co_await connect_client();
    co_await copy_started_.wait();
    CO_ASSERT_EQ(writer->get_connection().get_map()->targets.at(0).address.host, "storage-0");
    EXPECT_OK(
        co_await writer->put_file({}, file_.name, Bytes::copy_from(file_.contents), {.policy = kOneMirror}));
  }

  TestFile file_{.name = "file"};
  Event copy_started_;
};

SIMULATION_TEST_F(DisplacedDisk, CommitWithAnOldMapIsChecked) { co_await check_write_with_old_map(false); }

SIMULATION_TEST_F(DisplacedDisk, PutWithAnOldMapIsChecked) { co_await check_write_with_old_map(true); }

}  // namespace
}  // namespace ridge
