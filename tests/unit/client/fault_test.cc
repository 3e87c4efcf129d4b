#include "admin/cluster_admin.h"
#include "unit/client/client_fixture.h"

namespace ridge {
namespace {

using ClientFaults = ClientFixture;
using testing::HasSubstr;
constexpr int kCreateFlags = O_RDWR | O_CREAT;

Task<> restart_nodes_later(SimulatedCluster& cluster, std::set<std::string> node_names, Duration delay) {
  co_await sleep_for(delay);
  for (const std::string& name : node_names) cluster.start_node(name);
}

// Appends numbered lines, each with a sync, and records those that were acknowledged.
Task<> append_lines(ClientFixture& fixture, int line_count, std::string& acknowledged) {
  CO_ASSERT_ASSIGN(const auto client, co_await fixture.connect_client());
  CO_ASSERT_ASSIGN(OpenFile file, co_await client->open_file({}, in_root("log"), kCreateFlags));
  for (int index = 0; index < line_count; ++index) {
    const std::string line = fmt::format("line {}\n", index);
    CO_ASSERT_OK(co_await file.append(to_chain(line)));
    CO_ASSERT_OK(co_await file.sync());
    CO_ASSERT_OK(co_await client->put_file({}, in_root(std::to_string(index)), to_chain(line),
                                           {.create_mode = CreateMode::kExclusive}));
    acknowledged += line;
  }
}

SIMULATION_TEST_F(ClientFaults, WritesFailOverFromDeadAndPausedServers) {
  CO_ASSERT_OK(co_await start(kParity));
  CO_ASSERT_ASSIGN(const Attributes first,
                   co_await client->put_file(root_user, in_root("a"), to_chain(make_random_data(kMiB))));
  const std::set<std::string> used_servers = co_await list_servers(first.inode_id, MirrorId{1});
  CO_ASSERT_GE(used_servers.size(), 2U);
  cluster.get_host(*used_servers.begin()).crash();
  cluster.get_host(*used_servers.rbegin()).pause();

  const std::string data = make_random_data(2 * kChunkSize + 1);
  CO_ASSERT_ASSIGN(OpenFile file, co_await client->open_file(root_user, in_root("b"), kCreateFlags));
  CO_ASSERT_OK(co_await file.write(0, to_chain(data)));
  CO_ASSERT_OK(co_await file.close());
  EXPECT_TRUE(has_bytes(co_await other_client->get_file(root_user, in_root("b")), data));
}

SIMULATION_TEST_F(ClientFaults, ReadsThroughParityAfterTwoLosses) {
  CO_ASSERT_OK(co_await start(kParity));
  const std::string data = make_random_data(kChunkSize + 300'000);
  CO_ASSERT_ASSIGN(const Attributes attributes,
                   co_await client->put_file(root_user, in_root("a"), to_chain(data)));
  CO_ASSERT_OK(co_await wait_until_protected());
  const std::set<std::string> servers = co_await list_servers(attributes.inode_id, MirrorId{1});
  cluster.wipe_node(*servers.begin());
  cluster.wipe_node(*servers.rbegin());
  EXPECT_TRUE(has_bytes(co_await other_client->get_file(root_user, in_root("a")), data));
  CO_ASSERT_ASSIGN(OpenFile file, co_await client->open_file(root_user, in_root("a"), O_RDONLY));
  for (uint64_t offset = 0; offset < data.size(); offset += kMiB) {
    CO_ASSERT_TRUE(has_bytes(co_await file.read(offset, kMiB), data.substr(offset, kMiB)));
  }
}

SIMULATION_TEST_F(ClientFaults, RefusesStaleMirrorUntilPrimaryReturns) {
  CO_ASSERT_OK(co_await start());
  CO_ASSERT_ASSIGN(const Attributes attributes,
                   co_await client->put_file(root_user, in_root("a"), to_chain("old")));
  CO_ASSERT_OK(co_await wait_until_protected());
  CO_ASSERT_ASSIGN(OpenFile file, co_await other_client->open_file(root_user, attributes.inode_id, O_RDONLY));
  EXPECT_TRUE(has_bytes(co_await file.read(0, 3), "old"));
  CO_ASSERT_OK(co_await set_resync_paused(cluster.get_connection(), true));
  CO_ASSERT_OK(co_await client->put_file(root_user, in_root("a"), to_chain("new")));
  const std::set<std::string> servers = co_await list_servers(attributes.inode_id, MirrorId{1});
  CO_ASSERT_EQ(servers.size(), 1U);
  cluster.get_host(*servers.begin()).kill();

  const Result<ByteChain> result = co_await file.read(0, 3);
  CO_ASSERT_TRUE(result.has_error_code(ErrorCode::kDataUnavailable));
  EXPECT_THAT(result.error().message,
              testing::AllOf(HasSubstr("/a"), HasSubstr("mirror"), HasSubstr(*servers.begin())));
  EXPECT_ERROR(co_await client->get_file(root_user, "/a"), ErrorCode::kDataUnavailable);

  CO_ASSERT_ASSIGN(const auto waiting_client, co_await connect_client({.unavailable_timeout = 60s}));
  TaskGroup group;
  group.spawn(restart_nodes_later(cluster, servers, 20s));
  EXPECT_TRUE(has_bytes(co_await waiting_client->get_file(root_user, "/a"), "new"));
  EXPECT_TRUE(has_bytes(co_await file.read(0, 3), "new"));
}

SIMULATION_TEST_F(ClientFaults, ImmediateSyncWaitsForRestartingServers) {
  CO_ASSERT_OK(co_await start({.data_mirror_count = 2, .sync_mode = SyncMode::kImmediate},
                              {.unavailable_timeout = 40s}));
  std::string data = make_random_data(100'000);
  CO_ASSERT_ASSIGN(const Attributes attributes,
                   co_await client->put_file(root_user, in_root("a"), to_chain(data)));
  // One server cannot take both copies of a patch.
  const std::set<std::string> servers(cluster.get_storage_names().begin() + 1,
                                      cluster.get_storage_names().end());
  CO_ASSERT_ASSIGN(OpenFile file, co_await client->open_file(root_user, in_root("a"), O_RDWR));
  for (const std::string& name : servers) cluster.get_host(name).kill();

  TaskGroup group;
  group.spawn(restart_nodes_later(cluster, servers, 20s));
  data.replace(10, 5, "patch");
  CO_ASSERT_OK(co_await file.write(10, to_chain("patch")));
  CO_ASSERT_OK(co_await file.sync());
  CO_ASSERT_ASSIGN(const GetLayoutReply reply, co_await get_layout(attributes.inode_id));
  EXPECT_TRUE(is_file_protected(*reply.layout));
  EXPECT_TRUE(has_bytes(co_await other_client->get_file(root_user, in_root("a")), data));

  // The wait is bounded.
  for (const std::string& name : servers) cluster.get_host(name).kill();
  CO_ASSERT_OK(co_await file.write(20, to_chain("patch")));
  const Status status = co_await file.sync();
  CO_ASSERT_FALSE(status.has_value());
  EXPECT_THAT(status.error().message, HasSubstr("2 failure domains"));
  CO_ASSERT_ASSIGN(const GetLayoutReply unchanged, co_await get_layout(attributes.inode_id));
  EXPECT_EQ(unchanged.layout->data_generation, reply.layout->data_generation);
}

SIMULATION_TEST_F(ClientFaults, ReportsFailedBackgroundFlushToEveryLaterCall) {
  CO_ASSERT_OK(co_await start());
  CO_ASSERT_ASSIGN(OpenFile file, co_await client->open_file(root_user, "/a", kCreateFlags));
  CO_ASSERT_ASSIGN(OpenFile second_handle, co_await client->open_file(root_user, "/a", O_WRONLY));
  {
    CO_ASSERT_ASSIGN(OpenFile unclosed_file, co_await other_client->open_file(root_user, "/b", kCreateFlags));
    for (const std::string& name : cluster.get_storage_names()) cluster.get_host(name).kill();
    CO_ASSERT_OK(co_await unclosed_file.write(0, to_chain("lost")));
  }
  CO_ASSERT_OK(co_await file.write(0, to_chain("lost")));
  co_await sleep_for(600s);
  for (const std::string& name : cluster.get_storage_names()) cluster.start_node(name);
  CO_ASSERT_OK(co_await cluster.wait_until_ready());

  const Status status = co_await file.sync();
  CO_ASSERT_FALSE(status.has_value());
  EXPECT_THAT(status.error().message, HasSubstr("/a: buffered writes were not saved"));
  EXPECT_FALSE(co_await file.write(4, to_chain("more")));
  EXPECT_FALSE(co_await file.close());
  EXPECT_FALSE(co_await second_handle.close());
  EXPECT_FALSE(co_await other_client->close());

  CO_ASSERT_ASSIGN(OpenFile new_handle, co_await client->open_file(root_user, "/a", O_RDWR));
  EXPECT_TRUE(has_bytes(co_await new_handle.read(0, 10), ""));
  EXPECT_OK(co_await new_handle.write(0, to_chain("saved")));
  EXPECT_OK(co_await new_handle.close());
  EXPECT_OK(co_await client->close());
}

// Each pause outlasts the grants and the session, and starts at another step of a write.
SIMULATION_TEST_F(ClientFaults, PausedWriterCommitsEachChangeOnce) {
  constexpr int kLineCount = 60;
  CO_ASSERT_OK(co_await start());
  std::string acknowledged;
  SimulatedHost& host = simulator.get_host("writer");
  const auto process = host.start_process([&] { return append_lines(*this, kLineCount, acknowledged); });
  int pause_count = 0;
  for (size_t known_size = 0; process->is_running(); known_size = acknowledged.size()) {
    while (acknowledged.size() < known_size + 20 && process->is_running()) co_await sleep_for(200us);
    co_await sleep_for(get_random_duration(0ms, 10ms));
    host.pause();
    co_await sleep_for(45s);
    host.resume();
    ++pause_count;
  }
  EXPECT_GE(pause_count, 5);
  EXPECT_EQ(std::ranges::count(acknowledged, '\n'), kLineCount);
  EXPECT_TRUE(has_bytes(co_await client->get_file(root_user, in_root("log")), acknowledged));
}

SIMULATION_TEST_F(ClientFaults, WriterSurvivesMetadataFailover) {
  constexpr int kLineCount = 100;
  CO_ASSERT_OK(co_await start());
  std::string acknowledged;
  TaskGroup writer;
  writer.spawn(append_lines(*this, kLineCount, acknowledged));
  for (const size_t size : {100, 400}) {
    while (acknowledged.size() < size && writer.size() > 0) co_await sleep_for(300us);
    CO_ASSERT_ASSIGN(const std::string leader_name,
                     co_await cluster.find_leader_name(get_shard_id(kRootInode)));
    cluster.get_host(leader_name).crash();
    const size_t size_at_crash = acknowledged.size();
    while (acknowledged.size() < size_at_crash + 50 && writer.size() > 0) co_await sleep_for(1ms);
    cluster.start_node(leader_name);
    CO_ASSERT_OK(co_await cluster.wait_until_ready());
  }
  co_await writer.join();
  EXPECT_EQ(std::ranges::count(acknowledged, '\n'), kLineCount);
  EXPECT_TRUE(has_bytes(co_await client->get_file(root_user, in_root("log")), acknowledged));
}

SIMULATION_TEST_F(ClientFaults, CancelledCallsLoseNoAcceptedWrite) {
  CO_ASSERT_OK(co_await start(kTwoMirrors, {.write_buffer_bytes = kMiB}));
  CO_ASSERT_ASSIGN(OpenFile file, co_await client->open_file(root_user, in_root("a"), kCreateFlags));
  std::string expected;
  int cancelled_count = 0;
  for (int step = 0; step < 200; ++step) {
    const std::string data = make_random_data(1 + get_runtime().get_random()() % 50'000);
    CO_ASSERT_OK(
        co_await (step % 2 == 0 ? file.append(to_chain(data)) : file.write(expected.size(), to_chain(data))));
    expected += data;
    const Duration timeout = get_random_duration(0ms, 1ms);
    // A truncation to the present size harms only the writes that it is wrongly ordered after.
    switch (step % 5) {
      case 0:
        cancelled_count += !co_await with_timeout(timeout, file.truncate(expected.size()));
        break;
      case 1:
        cancelled_count += !co_await with_timeout(timeout, file.read(0, expected.size()));
        break;
      case 2:
        cancelled_count += !co_await with_timeout(timeout, client->put_file(root_user, "/b", to_chain(data)));
        break;
      case 3:
        cancelled_count += !co_await with_timeout(timeout, client->open_file(root_user, "/a", O_RDWR));
        break;
      default:
        cancelled_count += !co_await with_timeout(timeout, file.sync());
    }
  }
  EXPECT_GT(cancelled_count, 100);
  CO_ASSERT_OK(co_await file.close());
  EXPECT_TRUE(has_bytes(co_await other_client->get_file(root_user, in_root("a")), expected));
}

}  // namespace
}  // namespace ridge
