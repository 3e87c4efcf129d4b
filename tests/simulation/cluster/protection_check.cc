#include "simulation/cluster/protection_check.h"

#include "admin/layout_fetcher.h"
#include "layout/pools.h"
#include "runtime/task_group.h"
#include "simulation/cluster/hooks.h"
#include "simulation/cluster/random.h"
#include "simulation/files/file_cluster.h"

namespace ridge {
namespace {

class ProtectionCheck : public FileCluster {
 public:
  // A write replaces the lost chunk while the pass that found it repairs the others.
  Task<> check_rewritten_lost_file() {
    co_await start_servers(3);
    TestFile file = co_await put_file("file", 0, kTwoMirrors);
    for (ChunkIndex index = 1; index <= 4; ++index) co_await write_chunk(file, index, 200'000);
    CO_ASSERT_EQ(co_await wait_for_resync(), WaitOutcome::kProtected);
    co_await set_paused(true);
    co_await write_chunk(file, 0, 1000);
    const std::string server_name = (co_await list_servers(file, 0)).front();
    cluster->wipe_node(server_name);
    co_await sleep_for(10s);
    co_await set_paused(false);
    set_disk_conditions({.bytes_per_second = 100'000});
    co_await change_server(server_name, ServerAction::kFail);
    co_await sleep_for(1ms * draw_integer(200, 1500));
    co_await write_chunk(file, 0, 1000);
    co_await expect_protection(file, 1);
  }

  // The drain flags further chunks of a lost file while a pass runs.
  Task<> check_drain_of_lost_file() {
    co_await start_servers(4);
    TestFile file = co_await put_file("file", 0, kOneMirror);
    std::vector<std::string> server_names;
    for (ChunkIndex index = 0; index < 150; ++index) {
      if (index % 5 == 0) client = co_await reconnect_client();
      co_await write_chunk(file, index, 1000);
      server_names.push_back((co_await list_servers(file, index)).front());
    }
    const std::string lost_name = server_names.front();
    const std::string drained_name =
        *std::ranges::find_if(server_names, [&](const std::string& name) { return name != lost_name; });
    // A lost file without a name does not fail the wait.
    CO_ASSERT_ASSIGN(const OpenFile handle, co_await client->open_file({}, file.name, O_RDONLY));
    co_await remove_file(file);
    co_await destroy_server(lost_name);
    co_await sleep_for(1ms * draw_integer(0, 3000));
    set_disk_conditions({.latency = {1ms, 1ms * draw_integer(1, 200)}});
    co_await change_server(drained_name, ServerAction::kDrain);
    CO_ASSERT_EQ(co_await wait_for_repair(), WaitOutcome::kProtected) << "no convergence of a drain";
    const LayoutReport report = co_await describe_layout(file);
    EXPECT_EQ(std::ranges::count(report.mirrors.front().server_names, drained_name), 0)
        << "unsafe answer of a drain";
  }

  // A task meets a read error in one unit, and reports it after the error has ended.
  Task<> check_late_read_error() {
    co_await start_servers(3);
    co_await set_paused(true);
    const TestFile file = co_await put_file("file", 400'000, kParityPolicy);
    const std::vector<std::string> server_names = co_await list_servers(file, 0);
    CO_ASSERT_EQ(server_names.size(), 2U);
    SimulatedDisk& slow_disk = cluster->get_host(server_names[1]).get_disk();
    slow_disk.set_conditions({.bytes_per_second = draw_integer(11'000, 20'000)});
    invert_bit(server_names[0], file.contents.substr(1000, 32));
    co_await set_paused(false);
    co_await sleep_for(2s);
    invert_bit(server_names[0], file.contents.substr(1000, 32));
    co_await sleep_for(20s);
    slow_disk.set_conditions({});
    co_await sleep_for(1min);
    CO_ASSERT_EQ((co_await list_lost_files()).size(), 0U) << "an intact file is lost";
    co_await expect_protection(file, 1);
  }

  // The file keeps its earlier contents until the close, and its writer keeps it stale.
  Task<> check_drain_beside_writer() {
    co_await start_servers(6);
    const TestFile file =
        co_await put_protected_file("file", 100'000, draw_value({kTwoMirrors, kParityPolicy}));
    const std::string server_name = (co_await list_servers(file, 0)).front();
    CO_ASSERT_ASSIGN(OpenFile handle, co_await client->open_file({}, file.name, O_WRONLY | O_TRUNC));
    set_disk_conditions({.latency = {10ms, 10ms}});
    TaskGroup writer;
    writer.spawn(write_continuously(handle));
    co_await sleep_for(1s);
    co_await change_server(server_name, ServerAction::kDrain);
    EXPECT_EQ(co_await wait_for_repair(20s), WaitOutcome::kProtected) << "no convergence of a drain";
    is_stopping_ = true;
    co_await writer.join();
    CO_ASSERT_OK(co_await handle.close());
  }

  // Resync folds the new mirrors of a conversion without the old ones, and the owner then keeps one of each.
  Task<> check_unfinished_conversion(uint32_t mirror_count) {
    co_await start_pools();
    std::vector<TestFile> files =
        co_await put_files(12, 50'000, {.data_mirror_count = mirror_count, .pool_ids = {flash_}});
    CO_ASSERT_EQ(co_await wait_for_resync(), WaitOutcome::kProtected);
    for (TestFile& file : files) co_await write_range(file, 50'000, 50'000);
    CO_ASSERT_EQ(co_await wait_for_resync(), WaitOutcome::kProtected);
    for (const TestFile& file : files) {
      CO_ASSERT_OK(
          co_await admin->change_mirrors(file.id, {.count = mirror_count,
                                                   .pool_id = kDefaultPool,
                                                   .replaced_mirror_ids = {MirrorId{1}, MirrorId{2}}}));
      co_await expect_protection(file, 1);
      const uint32_t expected_count = co_await change_unfinished_conversion(file, mirror_count);
      co_await expect_protection(file, expected_count > 1 ? 1 : 0);
      CO_ASSERT_OK(co_await admin->convert_mirrors(file.id, {}, {.should_keep_mirrors = true}));
      EXPECT_EQ((co_await describe_layout(file)).mirrors.size(), expected_count) << "wrong mirror count";
      co_await expect_protection(file, expected_count - 1);
    }
  }

  // Six units share four failure domains. The files have too few hidden bytes for a fold, until the targets
  // fill up.
  Task<> check_fold_for_space() {
    co_await start_servers(4, 16 * kMiB);
    std::vector<TestFile> files = co_await put_files(24, 100'000, {2, {2, 1}, SyncMode::kImmediate});
    for (TestFile& file : files) co_await truncate_file(file, 80'000);
    CO_ASSERT_EQ(co_await wait_for_resync(), WaitOutcome::kProtected);
    std::vector<uint32_t> tolerances;
    tolerances.reserve(files.size());
    for (const TestFile& file : files) tolerances.push_back((co_await describe_layout(file)).fault_tolerance);
    const uint64_t written_bytes = (co_await get_counters()).statistics.written_bytes;
    const Bytes contents = Bytes::take_string(std::string(200'000, 'x'));
    for (int index = 0;
         co_await client->put_file({}, fmt::format("filler-{}", index), contents, {.policy = kOneMirror});
         ++index)
      co_await sleep_for(50ms);
    co_await sleep_for(1min);
    EXPECT_GT((co_await get_counters()).statistics.written_bytes, written_bytes) << "no file was folded";
    for (size_t index = 0; index < files.size(); ++index)
      EXPECT_GE((co_await describe_layout(files[index])).fault_tolerance, tolerances[index])
          << "fault tolerance lowered";
  }

 private:
  Task<> start_servers(uint32_t storage_count, uint64_t capacity_bytes = kGiB) {
    write_shape.resync_buffer_bytes = 0;
    co_await start_cluster({.meta_count = 1,
                            .storage_count = storage_count,
                            .thread_count = 1,
                            .shard_count = 1,
                            .meta = {.root = {.failure_delay = 10min}, .files = {.rebalance_interval = 0s}},
                            .target = {.capacity_bytes = capacity_bytes, .cache_bytes = 0},
                            .has_trash = get_hooks().has_default_trash});
  }

  // Each of four failure domains has a server of the default pool and one of the pool flash.
  Task<> start_pools() {
    cluster.emplace(get_simulator(),
                    SimulatedClusterOptions{.meta_count = 1,
                                            .storage_count = 8,
                                            .servers_per_domain = 2,
                                            .thread_count = 1,
                                            .shard_count = 1,
                                            .meta = {.root = {.default_pool_name = "disk"}}});
    for (uint32_t index = 0; index < 8; ++index)
      cluster->get_storage_options(fmt::format("storage-{}", index)).pool_name =
          index % 2 == 0 ? "disk" : "flash";
    CO_ASSERT_OK(co_await cluster->start());
    client = co_await reconnect_client();
  }

  // A new client has another write set.
  Task<std::unique_ptr<Client>> reconnect_client() {
    std::unique_ptr<Client> new_client = co_await connect_client();
    admin.emplace(new_client->get_shard_caller(), Credentials());
    co_return new_client;
  }

  // Returns the number of mirrors that the file is meant to have afterwards.
  Task<uint32_t> change_unfinished_conversion(const TestFile& file, uint32_t mirror_count) {
    switch (draw_integer(0, 3)) {
      case 0:
        co_return mirror_count;
      case 1:
        EXPECT_OK(
            co_await admin->convert_mirrors(file.id, {.pool_ids = {flash_}}, {.should_keep_mirrors = true}));
        co_return mirror_count;
      case 2:
        if (mirror_count == 1) break;
        for (const uint32_t mirror_id : {4, 2}) EXPECT_OK(co_await delete_mirror(file, mirror_id));
        co_return 2;
      default:
        break;
    }
    EXPECT_OK(co_await admin->convert_mirrors(file.id,
                                              {.data_mirror_count = 2, .pool_ids = {flash_, kDefaultPool}}));
    EXPECT_EQ((co_await describe_layout(file)).fault_tolerance, 1U) << "unsafe answer of a conversion";
    co_return 2;
  }

  void set_disk_conditions(DiskConditions conditions) {
    for (const std::string& name : cluster->get_storage_names())
      cluster->get_host(name).get_disk().set_conditions(conditions);
  }

  // Inverts a bit of the byte that follows `prefix` on the server's disk.
  void invert_bit(const std::string& server_name, std::string_view prefix) {
    SimulatedDisk& disk = cluster->get_host(server_name).get_disk();
    for (const auto& [path, file] : disk.take_snapshot().files) {
      const size_t offset = file.read(0, file.get_size()).view().find(prefix);
      if (offset != std::string::npos) return disk.corrupt_byte(path, offset + prefix.size());
    }
    ADD_FAILURE() << server_name << " does not have the bytes";
  }

  // It does not update `file.contents`, which would be as large as the sparse file.
  Task<> write_chunk(const TestFile& file, ChunkIndex index, size_t size) {
    CO_ASSERT_ASSIGN(OpenFile handle, co_await client->open_file({}, file.name, O_WRONLY));
    CO_ASSERT_OK(co_await handle.write(index * kChunkSize, Bytes::take_string(make_random_bytes(size))));
    CO_ASSERT_OK(co_await handle.close());
  }

  Task<> write_continuously(OpenFile& handle) {
    while (!is_stopping_) {
      CO_ASSERT_OK(co_await handle.write(uint64_t{1000} * draw_integer(0, 20),
                                         Bytes::take_string(make_random_bytes(1000))));
      CO_ASSERT_OK(co_await handle.sync());
    }
  }

  // Returns the servers of the data units of the chunk's newest layer.
  Task<std::vector<std::string>> list_servers(const TestFile& file, ChunkIndex index) {
    const LayoutFetcher fetcher(client->get_shard_caller(), {});
    const GetLayoutReply page = (co_await fetcher.fetch_page(file.id, index, 1)).value();
    std::vector<std::string> names;
    for (const BlobRef& blob : get_current_copy(page.chunks.at(0)).layers.back().units)
      names.push_back(get_server_name(*get_connection().get_map(), blob.target_id));
    co_return names;
  }

  Task<> expect_protection(const TestFile& file, uint32_t fault_tolerance) {
    CO_ASSERT_EQ(co_await wait_for_resync(), WaitOutcome::kProtected) << "no convergence of resync";
    EXPECT_GE((co_await describe_layout(file)).fault_tolerance, fault_tolerance) << "unsafe answer of a wait";
    increment_counter("check: protection");
  }

  const PoolId flash_ = derive_pool_id("flash");
  bool is_stopping_ = false;
};

}  // namespace

Task<> check_protection(uint64_t seed) {
  get_hooks().has_injected_fault = true;
  ProtectionCheck check;
  std::array cases = {check.check_rewritten_lost_file(),    check.check_drain_of_lost_file(),
                      check.check_late_read_error(),        check.check_drain_beside_writer(),
                      check.check_unfinished_conversion(1), check.check_unfinished_conversion(2),
                      check.check_fold_for_space()};
  co_await cases[seed % cases.size()];
}

}  // namespace ridge
