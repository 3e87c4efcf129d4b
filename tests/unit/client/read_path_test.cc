#include "admin/file_admin.h"
#include "unit/client/client_fixture.h"

namespace ridge {
namespace {

constexpr uint64_t kFileCount = 24;

class ReadPath : public ClientFixture {
 public:
  Task<> put_protected_files(Policy policy, ClientOptions options = {}) {
    CO_ASSERT_OK(co_await start(policy, std::move(options)));
    for (uint64_t index = 0; index < kFileCount; ++index)
      CO_ASSERT_OK(
          co_await other_client->put_file(root_user, in_root(std::to_string(index)), to_chain(data)));
    CO_ASSERT_OK(co_await wait_until_protected());
  }

  Task<> read_file(uint64_t index) {
    EXPECT_TRUE(has_bytes(co_await client->get_file(root_user, in_root(std::to_string(index))), data));
  }

  // Returns the virtual time that it took.
  Task<Duration> read_all_files() {
    const TimePoint start_time = get_time();
    TaskGroup reads;
    for (uint64_t index = 0; index < kFileCount; ++index) reads.spawn(read_file(index));
    co_await reads.join();
    co_return get_time() - start_time;
  }

  void restart_servers() {
    for (const std::string& name : cluster.get_storage_names()) {
      cluster.get_host(name).kill();
      cluster.start_node(name);
    }
  }

  const std::string data = make_random_data(2 * kMiB);
};

SIMULATION_TEST_F(ReadPath, CacheServesReadsButNotVerification) {
  co_await put_protected_files(kParity, {.cache_bytes = 64 * kMiB});
  co_await read_all_files();
  for (const std::string& name : cluster.get_storage_names()) cluster.get_host(name).kill();
  co_await read_all_files();
  CO_ASSERT_ASSIGN(OpenFile file, co_await client->open_file(root_user, in_root("0"), O_RDONLY));
  EXPECT_TRUE(has_bytes(co_await file.read(1000, 10), data.substr(1000, 10)));
  CO_ASSERT_ASSIGN(const GetLayoutReply layout, co_await get_layout(file.get_inode_id()));
  EXPECT_FALSE((co_await client->get_chunk_reader().verify_chunk(layout.chunks.at(0))).empty());
  EXPECT_FALSE(co_await client->get_chunk_reader().read_mirror(layout.chunks.at(0), MirrorId{1}, {0, 10}));
}

SIMULATION_TEST_F(ReadPath, CachedBytesNeedAConfirmedLayout) {
  co_await put_protected_files(kTwoMirrors, {.cache_bytes = 64 * kMiB, .uses_leases = true});
  CO_ASSERT_ASSIGN(OpenFile file, co_await client->open_file(root_user, in_root("0"), O_RDONLY));
  EXPECT_TRUE(has_bytes(co_await file.read(0, 3), data.substr(0, 3)));
  CO_ASSERT_OK(co_await other_client->put_file(root_user, in_root("0"), to_chain("new")));
  EXPECT_TRUE(has_bytes(co_await file.read(0, 3), "new"));
  for (const std::string& name : cluster.get_meta_names()) cluster.get_host(name).kill();
  co_await sleep_for(10s);
  EXPECT_FALSE(co_await file.read(0, 3));
}

SIMULATION_TEST_F(ReadPath, AvoidsASlowDiskWhoseServerAnswersPings) {
  co_await put_protected_files(kParity);
  restart_servers();  // This empties their caches.
  CO_ASSERT_OK(co_await cluster.wait_until_ready());
  cluster.get_host("storage-0").get_disk().set_conditions({.latency = {10s, 10s}});
  EXPECT_LT(co_await read_all_files(), 1s);
}

SIMULATION_TEST_F(ReadPath, DoesNotReadAroundDisksThatAreAllBusy) {
  co_await put_protected_files(kParity);
  std::map<TargetId, uint64_t> data_bytes;
  uint64_t max_data_bytes = 0;
  for (uint64_t index = 0; index < kFileCount; ++index) {
    CO_ASSERT_ASSIGN(const OpenFile file,
                     co_await client->open_file(root_user, in_root(std::to_string(index)), O_RDONLY));
    CO_ASSERT_ASSIGN(const GetLayoutReply layout, co_await get_layout(file.get_inode_id()));
    const Layer& layer = layout.chunks.at(0).copies.at(0).layers.at(0);
    for (const BlobRef& blob : layer.units)
      max_data_bytes = std::max(max_data_bytes, data_bytes[blob.target_id] += layer.unit_size);
  }
  restart_servers();
  CO_ASSERT_OK(co_await cluster.wait_until_ready());
  for (const std::string& name : cluster.get_storage_names())
    cluster.get_host(name).get_disk().set_conditions({.bytes_per_second = kMiB});
  EXPECT_LT(to_seconds(co_await read_all_files()), 1.3 * static_cast<double>(max_data_bytes) / kMiB);
}

SIMULATION_TEST_F(ReadPath, RebuildReusesTheUnitsOfItsRead) {
  co_await put_protected_files(kParity);
  cluster.get_host("storage-0").kill();
  const uint64_t sent_bytes = get_simulator().get_network().get_sent_bytes();
  co_await read_all_files();
  EXPECT_LT(get_simulator().get_network().get_sent_bytes() - sent_bytes, (kFileCount + 1) * data.size());
}

SIMULATION_TEST_F(ReadPath, AvoidsAPausedServer) {
  co_await put_protected_files(kParity);
  co_await read_all_files();
  cluster.get_host("storage-0").pause();
  EXPECT_LT(co_await read_all_files(), 1s);
}

Task<> heal_network_after(Duration delay) {
  co_await sleep_for(delay);
  get_simulator().get_network().heal();
}

SIMULATION_TEST_F(ReadPath, WaitsPastItsTimeoutForServersThatAreUp) {
  co_await put_protected_files(kParity, {.unavailable_timeout = 10s});
  restart_servers();
  CO_ASSERT_OK(co_await cluster.wait_until_ready());
  for (const std::string& name : cluster.get_storage_names())
    get_simulator().get_network().block(name, "test");
  TaskGroup healing;
  healing.spawn(heal_network_after(35s));
  co_await read_all_files();
}

SIMULATION_TEST_F(ReadPath, ReadingDoesNotCommitBufferedWrites) {
  co_await put_protected_files(kTwoMirrors, {.write_back_delay = 1h});
  CO_ASSERT_ASSIGN(OpenFile patched, co_await client->open_file(root_user, in_root("0"), O_RDWR));
  CO_ASSERT_OK(co_await patched.write(1, to_chain("new")));
  EXPECT_TRUE(has_bytes(co_await patched.read(0, 4), data.substr(0, 1) + "new"));
  CO_ASSERT_ASSIGN(OpenFile appended, co_await client->open_file(root_user, in_root("1"), O_RDWR));
  CO_ASSERT_OK(co_await appended.append(to_chain("new")));
  EXPECT_TRUE(has_bytes(co_await appended.read(0, 4), data.substr(0, 4)));
  EXPECT_TRUE(has_bytes(co_await appended.read(data.size() - 1, 9), data.back() + std::string("new")));
  EXPECT_TRUE(has_bytes(co_await appended.read(data.size() + 3, 9), ""));
  for (const char* name : {"0", "1"})
    EXPECT_TRUE(has_bytes(co_await other_client->get_file(root_user, in_root(name)), data));

  for (const std::string& name : cluster.get_storage_names()) cluster.get_host(name).kill();
  EXPECT_TRUE(has_bytes(co_await patched.read(1, 3), "new"));
}

SIMULATION_TEST_F(ReadPath, ReaderOfASharedLogGetsEachAppendAtItsFinalOffset) {
  co_await put_protected_files(kTwoMirrors, {.write_back_delay = 1h});
  CO_ASSERT_ASSIGN(OpenFile local, co_await client->open_file(root_user, in_root("0"), O_RDWR | O_TRUNC));
  CO_ASSERT_ASSIGN(OpenFile reader, co_await client->open_file(root_user, in_root("0"), O_RDONLY));
  CO_ASSERT_ASSIGN(OpenFile remote, co_await other_client->open_file(root_user, in_root("0"), O_WRONLY));
  CO_ASSERT_OK(co_await local.append(to_chain("a")));
  EXPECT_TRUE(has_bytes(co_await reader.read(0, 9), "a"));
  CO_ASSERT_OK(co_await local.append(to_chain("c")));
  CO_ASSERT_OK(co_await remote.append(to_chain("b")));
  CO_ASSERT_OK(co_await remote.sync());
  EXPECT_TRUE(has_bytes(co_await local.read(0, 9), "abc"));
  CO_ASSERT_OK(co_await local.append(to_chain("d")));
  EXPECT_TRUE(has_bytes(co_await local.read(3, 9), "d"));
  CO_ASSERT_OK(co_await remote.append(to_chain("e")));
  CO_ASSERT_OK(co_await remote.sync());
  EXPECT_TRUE(has_bytes(co_await local.read(4, 9), "e"));
}

}  // namespace
}  // namespace ridge
