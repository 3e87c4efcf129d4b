#include <list>

#include "meta/leases/range_lease_index.h"
#include "meta/shard_options.h"
#include "support/simulated_mount.h"
#include "unit/client/client_fixture.h"

namespace ridge {
namespace {

constexpr uint64_t kFileSize = 64;

constexpr Duration kSessionTimeout = ShardOptions().session_timeout;

using Mount = SimulatedMount;

class RangeLeasing : public ClientFixture {
 public:
  Task<Status> start_mounts(int mount_count) {
    RIDGE_CO_TRY(co_await start());
    RIDGE_CO_ASSIGN(const Attributes file,
                    co_await client->put_file({}, in_root("file"), to_chain(contents)));
    shard_id = get_shard_id(file.inode_id);
    for (int index = 0; index < mount_count; ++index) {
      RIDGE_CO_ASSIGN(auto new_client, co_await connect_client({.uses_leases = index == 2}));
      RIDGE_CO_TRY(co_await mounts.emplace_back(*mount_clients.emplace_back(std::move(new_client)))
                       .open_file(in_root("file")));
    }
    co_return {};
  }

  Task<> run_random_call() {
    Mount& mount = *std::next(mounts.begin(), static_cast<int>(get_random_index(mounts.size())));
    if (!mount.file) CO_ASSERT_OK(co_await mount.open_file(in_root("file")));
    const uint64_t offset = get_random_index(kFileSize);
    const uint64_t size = std::min(1 + get_random_index(16), kFileSize - offset);
    if (const uint64_t kind = get_random_index(10); kind == 0) {
      EXPECT_OK(co_await mount.close_file());
    } else if (kind < 4) {
      EXPECT_TRUE(
          has_bytes(co_await mount.read_bytes({offset, offset + size}), contents.substr(offset, size)));
    } else {
      contents.replace(offset, size, make_random_data(size));
      EXPECT_OK(co_await mount.write_bytes(offset, std::string_view(contents).substr(offset, size)));
    }
  }

  // Starts a mount on its own host, which buffers `data` at offset 0 and is paused. It then runs
  // `resume_calls`.
  Task<> start_paused_mount(std::string data, std::function<Task<>(Mount&)> resume_calls) {
    paused_process = cluster.get_host("paused").start_process(
        [this, data, resume_calls] { return run_paused_mount(data, resume_calls); });
    co_await write_buffered.wait();
    paused_process->pause();
  }
  Task<> run_paused_mount(std::string data, std::function<Task<>(Mount&)> resume_calls) {
    CO_ASSERT_ASSIGN(auto new_client, co_await connect_client());
    Mount mount(*new_client);
    CO_ASSERT_OK(co_await mount.open_file(paused_link));
    CO_ASSERT_OK(co_await mount.write_bytes(0, data));
    // The pause can begin at any stage of the background save.
    co_await sleep_for(get_random_duration(0ms, max_pause_delay));
    write_buffered.set();
    co_await mount_resumed.wait();
    if (resume_calls) co_await resume_calls(mount);
    close_status = co_await mount.close_file();
  }
  Task<> resume_after(Duration delay) {
    co_await sleep_for(delay);
    co_await resume_mount();
  }
  Task<> fail_over() {
    CO_ASSERT_ASSIGN(const std::string leader_name, co_await cluster.find_leader_name(shard_id));
    cluster.get_host(leader_name).crash();
  }
  Task<Result<FileContents>> get_contents() { return client->get_file({}, in_root("file")); }
  Task<> expect_synced_contents(Mount& mount, std::string expected) {
    EXPECT_OK(co_await mount.file->sync());
    EXPECT_TRUE(has_bytes(co_await get_contents(), expected));
  }
  Task<> resume_mount() {
    mount_resumed.set();
    paused_process->resume();
    co_await paused_process->wait_for_exit();
  }
  Task<> write_random_bytes(Mount& mount) {
    for (int index = 0; index < 3; ++index) {
      const uint64_t offset = get_random_index(kFileSize - 8);
      contents.replace(offset, 8, make_random_data(8));
      EXPECT_OK(co_await mount.write_bytes(offset, std::string_view(contents).substr(offset, 8)));
      if (get_random_index(2) == 0) co_await sleep_for(get_random_duration(0ms, 20ms));
    }
  }
  Task<> write_after_other_mount(Mount& mount) {
    co_await other_writes_finished.wait();
    co_await write_random_bytes(mount);
  }

  // The commit is held on its way to `leader_name` until it has timed out. Later requests use a relay.
  Task<> run_mount_with_held_commit(std::string leader_name, Duration delay) {
    ClientOptions options{.connection = cluster.get_connection_options()};
    options.connection.shard_timeout = 1s;
    CO_ASSERT_ASSIGN(auto new_client, co_await Client::connect(std::move(options)));
    Mount mount(*new_client);
    CO_ASSERT_OK(co_await mount.open_file(in_root("file")));
    CO_ASSERT_OK(co_await mount.write_bytes(0, "first"));
    CO_ASSERT_OK(co_await mount.file->sync());
    co_await sleep_for(delay);
    CO_ASSERT_OK(co_await mount.write_bytes(0, "stale"));
    get_simulator().get_network().block("writer", leader_name);
    EXPECT_ERROR(co_await mount.file->sync(), ErrorCode::kTimeout);
    step_finished.notify_all();
    co_await step_finished.wait();
    std::ignore = co_await mount.close_file();
    std::ignore = co_await new_client->close();
  }

  Condition step_finished;
  Event other_writes_finished;
  std::shared_ptr<SimulatedProcess> paused_process;
  Link paused_link = in_root("file");
  Status close_status;  // Of the paused mount.
  Duration max_pause_delay = 1ms;
  Event write_buffered;
  Event mount_resumed;
  std::string contents = std::string(kFileSize, '.');
  ShardId shard_id{};
  std::list<std::unique_ptr<Client>> mount_clients;
  std::list<Mount> mounts;
};

SIMULATION_TEST_F(RangeLeasing, CallsOnSeveralMountsTakeEffectInTheirOrderAcrossFailovers) {
  CO_ASSERT_OK(co_await start_mounts(3));
  for (int round = 0; round < 8; ++round) {
    for (int index = 0; index < 100; ++index) co_await run_random_call();
    CO_ASSERT_ASSIGN(const std::string leader_name, co_await cluster.find_leader_name(shard_id));
    cluster.get_host(leader_name).crash();
    for (int index = 0; index < 20; ++index) co_await run_random_call();
    cluster.start_node(leader_name);
    CO_ASSERT_OK(co_await cluster.wait_until_ready());
  }
  for (Mount& mount : mounts) {
    if (mount.file) EXPECT_OK(co_await mount.close_file());
  }
  CO_ASSERT_OK(co_await mounts.front().open_file(in_root("file")));
  EXPECT_TRUE(has_bytes(co_await mounts.front().read_bytes({0, kFileSize}), contents));
}

SIMULATION_TEST_F(RangeLeasing, NewLeaderRecallsTheLeaseOfAnOnlyWriter) {
  CO_ASSERT_OK(co_await start_mounts(2));
  co_await fail_over();
  co_await sleep_for(20s);
  CO_ASSERT_OK(co_await mounts.front().write_bytes(0, "fill"));
  CO_ASSERT_OK(co_await mounts.back().write_bytes(2, "data"));
  CO_ASSERT_OK(co_await mounts.back().close_file());
  EXPECT_TRUE(has_bytes(co_await mounts.front().read_bytes({0, 6}), "fidata"));
}

SIMULATION_TEST_F(RangeLeasing, CommitThatTimedOutIsRefusedAfterTheAnswerToARecall) {
  CO_ASSERT_OK(co_await start_mounts(0));
  // A keep-alive between the timeout and the commit's arrival also makes the shard refuse it.
  for (Duration delay = 0s; delay < kKeepAliveInterval; delay += kKeepAliveInterval / 6) {
    CO_ASSERT_ASSIGN(const std::string leader_name, co_await cluster.find_leader_name(shard_id));
    const auto process = cluster.get_host("writer").start_process(
        std::bind_front(&RangeLeasing::run_mount_with_held_commit, this, leader_name, delay));
    co_await step_finished.wait();
    CO_ASSERT_OK(co_await client->put_file({}, in_root("file"), to_chain("newer")));
    simulator.get_network().heal();
    co_await sleep_for(1s);
    EXPECT_TRUE(has_bytes(co_await get_contents(), "newer"));
    step_finished.notify_all();
    co_await process->wait_for_exit();
  }
}

SIMULATION_TEST_F(RangeLeasing, DisjointWritesStayBuffered) {
  CO_ASSERT_OK(co_await start_mounts(2));
  for (uint64_t offset = 0; offset < kFileSize; ++offset)
    CO_ASSERT_OK(co_await (offset % 2 == 0 ? mounts.front() : mounts.back()).write_bytes(offset, "x"));
  EXPECT_EQ(mounts.front().flush_count, 1);
  EXPECT_EQ(mounts.back().flush_count, 0);
}

SIMULATION_TEST_F(RangeLeasing, WritesBeforeDuringAndAfterAPauseTakeEffectInTheirOrder) {
  CO_ASSERT_OK(co_await start_mounts(1));
  Mount& mount = mounts.front();
  if (get_random_index(2) == 0) CO_ASSERT_OK(co_await mount.close_file());
  contents = make_random_data(kFileSize);
  max_pause_delay = 1200ms;
  co_await start_paused_mount(contents, std::bind_front(&RangeLeasing::write_after_other_mount, this));
  TaskGroup resumption;
  resumption.spawn(resume_after(get_random_duration(0s, 20s)));
  if (!mount.file) CO_ASSERT_OK(co_await mount.open_file(in_root("file")));
  co_await write_random_bytes(mount);
  CO_ASSERT_OK(co_await mount.close_file());
  other_writes_finished.set();
  co_await resumption.join();
  EXPECT_OK(close_status);
  CO_ASSERT_OK(co_await mount.open_file(in_root("file")));
  EXPECT_TRUE(has_bytes(co_await mount.read_bytes({0, kFileSize}), contents));
}

SIMULATION_TEST_F(RangeLeasing, EveryKindOfChangeFollowsABufferedWrite) {
  CO_ASSERT_OK(co_await start_mounts(1));
  Mount& mount = mounts.front();
  CO_ASSERT_ASSIGN(OpenFile file, co_await client->open_file({}, in_root("file"), O_WRONLY));
  CO_ASSERT_OK(co_await mount.write_bytes(0, "fill"));
  CO_ASSERT_OK(co_await client->put_file({}, in_root("file"), to_chain("put")));
  co_await expect_synced_contents(mount, "put");
  CO_ASSERT_OK(co_await mount.write_bytes(0, "fill"));
  CO_ASSERT_OK(co_await file.truncate(2));
  co_await expect_synced_contents(mount, "fi");
  CO_ASSERT_OK(co_await mount.write_bytes(0, "fill"));
  CO_ASSERT_OK(co_await file.append(to_chain("ed")));
  CO_ASSERT_OK(co_await file.sync());
  co_await expect_synced_contents(mount, "filled");
  CO_ASSERT_OK(co_await mount.write_bytes(0, "abcd"));
  CO_ASSERT_OK(co_await file.write(1, to_chain("x")));
  CO_ASSERT_OK(co_await file.sync());
  co_await expect_synced_contents(mount, "axcded");
  CO_ASSERT_OK(co_await mount.write_bytes(0, "1234"));
  CO_ASSERT_OK(co_await file.punch_hole({1, 2}));
  co_await expect_synced_contents(mount, std::string("1") + '\0' + "34ed");
  CO_ASSERT_OK(co_await mount.append_bytes("line"));
  CO_ASSERT_OK(co_await client->open_file({}, in_root("file"), O_WRONLY | O_TRUNC));
  co_await expect_synced_contents(mount, "");
}

SIMULATION_TEST_F(RangeLeasing, FullChunksAndTheBudgetDoNotDivideAnAppend) {
  CO_ASSERT_OK(co_await start_mounts(1));
  CO_ASSERT_ASSIGN(const auto small_client, co_await connect_client({.write_buffer_bytes = kMiB}));
  Mount mount(*small_client);
  CO_ASSERT_OK(co_await mounts.front().file->truncate(kChunkSize - 1));
  CO_ASSERT_OK(co_await mount.open_file(in_root("file")));
  const std::string part(600 * kKiB, 'a');
  for (int index = 0; index < 2; ++index)
    CO_ASSERT_OK(co_await mount.append_bytes(part, /*is_continued=*/true));
  co_await sleep_for(kAppendPartTimeout / 2);
  CO_ASSERT_OK(co_await mounts.front().append_bytes("b"));
  CO_ASSERT_OK(co_await mounts.front().close_file());
  CO_ASSERT_OK(co_await mount.append_bytes("end"));
  EXPECT_TRUE(
      has_bytes(co_await mount.read_bytes({kChunkSize - 1, 2 * kChunkSize}), "b" + part + part + "end"));
  EXPECT_OK(co_await mount.close_file());
}

SIMULATION_TEST_F(RangeLeasing, EndOfATruncationDoesNotDivideAnAppend) {
  CO_ASSERT_OK(co_await start_mounts(2));
  Mount& mount = mounts.front();
  for (const std::string earlier_record : {"", "record"}) {
    std::optional<Result<OpenFile>> truncated_file =
        co_await mount_clients.front()->open_file({}, in_root("file"), O_WRONLY | O_TRUNC);
    CO_ASSERT_OK(*truncated_file);
    CO_ASSERT_OK(co_await mount.append_bytes(earlier_record));
    CO_ASSERT_OK(co_await mount.append_bytes("<", /*is_continued=*/true));
    truncated_file.reset();
    co_await sleep_for(kAppendPartTimeout / 4);
    CO_ASSERT_OK(co_await mounts.back().append_bytes("b"));
    CO_ASSERT_OK(co_await mounts.back().file->sync());
    CO_ASSERT_OK(co_await mount.append_bytes(">"));
    co_await expect_synced_contents(mount, earlier_record + "b<>");
  }
}

SIMULATION_TEST_F(RangeLeasing, ChangeWaitsForAPausedMountAlsoAcrossAFailover) {
  CO_ASSERT_OK(co_await start_mounts(0));
  co_await start_paused_mount("fill", nullptr);
  if (get_random_index(2) == 0) co_await fail_over();
  TaskGroup resumption;
  resumption.spawn(resume_after(kSessionTimeout / 2));
  CO_ASSERT_OK(co_await client->put_file({}, in_root("file"), to_chain("put")));
  co_await resumption.join();
  EXPECT_OK(close_status);
  EXPECT_TRUE(has_bytes(co_await get_contents(), "put"));
}

uint64_t get_request_count(Client& client, MethodId method) {
  const auto& counts = client.get_shard_caller().get_request_counts();
  return counts.contains(method) ? counts.at(method) : 0;
}

SIMULATION_TEST_F(RangeLeasing, FailoverReclaimsOnlyTheFilesWithBufferedWrites) {
  CO_ASSERT_OK(co_await start_mounts(8));
  const auto count_lease_requests = [&] {
    uint64_t count = 0;
    for (Mount& mount : mounts) count += get_request_count(mount.client, LeaseRangeRequest::kMethod);
    return count;
  };
  for (Mount& mount : mounts) {
    CO_ASSERT_OK(co_await mount.write_bytes(0, "save"));
    CO_ASSERT_OK(co_await mount.file->sync());
  }
  CO_ASSERT_OK(co_await mounts.front().write_bytes(0, "data"));
  const uint64_t lease_count = count_lease_requests();
  co_await fail_over();
  co_await sleep_for(10s);
  EXPECT_LE(count_lease_requests(), lease_count + 1);
  EXPECT_TRUE(has_bytes(co_await mounts.back().read_bytes({0, 4}), "data"));
}

SIMULATION_TEST_F(RangeLeasing, OpenCarriesTheLeaseAndThePreviousRelease) {
  CO_ASSERT_OK(co_await start_mounts(1));
  Mount& mount = mounts.front();
  const uint64_t lease_count = get_request_count(mount.client, LeaseRangeRequest::kMethod);
  for (const char* name : {"new", "file", "new", "new"}) {
    CO_ASSERT_OK(co_await mount.file->sync());
    CO_ASSERT_OK(co_await mount.close_file());
    CO_ASSERT_OK(co_await mount.open_file(in_root(name), {}, O_RDWR | O_CREAT));
    CO_ASSERT_OK(co_await mount.write_bytes(0, "data"));
  }
  EXPECT_EQ(get_request_count(mount.client, LeaseRangeRequest::kMethod), lease_count);
  EXPECT_EQ(get_request_count(mount.client, ReleaseRangesRequest::kMethod), 0);

  const int flush_count = mount.flush_count;
  CO_ASSERT_OK(co_await client->put_file({}, in_root("file"), to_chain("put")));
  EXPECT_EQ(mount.flush_count, flush_count) << "the put has recalled a released lease";
}

SIMULATION_TEST_F(RangeLeasing, ReleaseIsSentWithoutALaterRequest) {
  CO_ASSERT_OK(co_await start_mounts(1));
  Mount& mount = mounts.front();
  CO_ASSERT_OK(co_await mount.close_file());
  co_await sleep_for(kKeepAliveInterval / 4);
  EXPECT_EQ(get_request_count(mount.client, ReleaseRangesRequest::kMethod), 1);
  const int flush_count = mount.flush_count;
  CO_ASSERT_OK(co_await client->put_file({}, in_root("file"), to_chain("put")));
  EXPECT_EQ(mount.flush_count, flush_count) << "the put has recalled a released lease";
}

SIMULATION_TEST_F(RangeLeasing, LeaseThatIsReleasedDuringItsOpenIsNotUsed) {
  CO_ASSERT_OK(co_await start_mounts(1));
  Mount& mount = mounts.front();
  const uint64_t recall_count = mount.leases.get_recall_count();
  CO_ASSERT_ASSIGN(OpenFile file, co_await mount.client.open_file({}, in_root("file"), O_RDWR));
  EXPECT_NE(file.get_open_lease().open_number, 0);
  CO_ASSERT_OK(co_await mount.close_file());
  co_await sleep_for(kKeepAliveInterval / 4);
  CO_ASSERT_OK(co_await mount.leases.add_file(file.get_cached_attributes(), recall_count, WriteAccess::kWrite,
                                              file.get_open_lease()));
  mount.file = std::move(file);
  CO_ASSERT_OK(co_await mount.write_bytes(0, "old"));
  CO_ASSERT_OK(co_await client->put_file({}, in_root("file"), to_chain("put")));
  CO_ASSERT_OK(co_await mount.close_file());
  EXPECT_TRUE(has_bytes(co_await get_contents(), "put"));
}

SIMULATION_TEST_F(RangeLeasing, ChangeAfterAFailoverDoesNotWaitForTheSessionOfAReader) {
  CO_ASSERT_OK(co_await start_mounts(0));
  const auto run_reader = [](RangeLeasing* test) -> Task<> {
    CO_ASSERT_ASSIGN(auto new_client, co_await test->connect_client());
    Mount mount(*new_client);
    const bool has_written = get_random_index(2) == 0;
    if (has_written) CO_ASSERT_OK(co_await mount.open_file(in_root("file")));
    CO_ASSERT_ASSIGN(const OpenFile file, co_await new_client->open_file({}, in_root("file"), O_RDONLY));
    CO_ASSERT_OK(co_await mount.leases.add_file(file.get_cached_attributes(), 0));
    if (has_written) CO_ASSERT_OK(co_await mount.close_file());
    co_await sleep_for(2 * kKeepAliveInterval);
    test->write_buffered.set();
    co_await test->mount_resumed.wait();
  };
  paused_process = cluster.get_host("paused").start_process(std::bind_front(run_reader, this));
  co_await write_buffered.wait();
  paused_process->pause();
  co_await fail_over();
  const TimePoint start_time = get_time();
  CO_ASSERT_OK(co_await client->put_file({}, in_root("file"), to_chain("put")));
  EXPECT_LT(get_time() - start_time, kSessionTimeout / 2);
  co_await resume_mount();
}

SIMULATION_TEST_F(RangeLeasing, ChangeAfterAFailoverDoesNotWaitForClientsThatNeverReclaim) {
  CO_ASSERT_OK(co_await start_mounts(0));
  CO_ASSERT_ASSIGN(const auto library_client, co_await connect_client({.uses_leases = true}));
  CO_ASSERT_ASSIGN(const OpenFile library_file,
                   co_await library_client->open_file({}, in_root("file"), O_RDWR));
  // Without its ContentLeases, it is in the state of a mount that is stopping.
  CO_ASSERT_ASSIGN(const auto reader, co_await connect_client());
  CO_ASSERT_ASSIGN(const OpenFile file, co_await reader->open_file({}, in_root("file"), O_RDONLY));
  CO_ASSERT_OK(co_await mounts.emplace_back(*reader).leases.add_file(file.get_cached_attributes(), 0));
  mounts.clear();
  co_await fail_over();
  const TimePoint start_time = get_time();
  CO_ASSERT_OK(co_await client->put_file({}, in_root("file"), to_chain("put")));
  EXPECT_LT(get_time() - start_time, kSessionTimeout / 2);
}

SIMULATION_TEST_F(RangeLeasing, ChangeWaitsForAPausedMountAcrossTwoFailovers) {
  CO_ASSERT_OK(co_await start_mounts(0));
  co_await start_paused_mount("fill", nullptr);
  for (int index = 0; index < 2; ++index) {
    co_await sleep_for(2 * kKeepAliveInterval);
    CO_ASSERT_ASSIGN(const std::string leader_name, co_await cluster.find_leader_name(shard_id));
    cluster.get_host(leader_name).crash();
    cluster.start_node(leader_name);
    CO_ASSERT_OK(co_await cluster.wait_until_ready());
  }
  TaskGroup resumption;
  resumption.spawn(resume_after(kSessionTimeout / 2));
  CO_ASSERT_OK(co_await client->put_file({}, in_root("file"), to_chain("put")));
  co_await resumption.join();
  EXPECT_OK(close_status);
  EXPECT_TRUE(has_bytes(co_await get_contents(), "put"));
}

SIMULATION_TEST_F(RangeLeasing, ManyWritesIntoTheRangeOfAPausedMountFailNoSave) {
  CO_ASSERT_OK(co_await start_mounts(1));
  Mount& mount = mounts.front();
  contents.assign(2 * kMaxLayerRangeCount + 1, 'a');
  co_await start_paused_mount(contents, nullptr);
  TaskGroup resumption;
  resumption.spawn(resume_after(kSessionTimeout / 2));
  for (uint64_t offset = 1; offset < contents.size(); offset += 2) {
    contents[offset] = 'b';
    CO_ASSERT_OK(co_await mount.write_bytes(offset, "b"));
  }
  CO_ASSERT_OK(co_await mount.close_file());
  co_await resumption.join();
  EXPECT_OK(close_status);
  EXPECT_TRUE(has_bytes(co_await get_contents(), contents));
}

SIMULATION_TEST_F(RangeLeasing, SaveAfterTheExpiryDoesNotReplaceALaterBufferedWrite) {
  CO_ASSERT_OK(co_await start_mounts(1));
  co_await start_paused_mount("fill", nullptr);
  CO_ASSERT_OK(co_await mounts.front().write_bytes(2, "data"));
  co_await resume_mount();
  EXPECT_TRUE(close_status.has_error_code(ErrorCode::kIo));
  CO_ASSERT_OK(co_await mounts.front().close_file());
  EXPECT_TRUE(has_bytes(co_await get_contents(), contents.replace(2, 4, "data")));
}

SIMULATION_TEST_F(RangeLeasing, DataSievingKeepsTheWriteOfAPausedMount) {
  CO_ASSERT_OK(co_await start_mounts(1));
  Mount& mount = mounts.front();
  co_await start_paused_mount("a", nullptr);
  TaskGroup resumption;
  resumption.spawn(resume_after(kSessionTimeout / 2));
  EXPECT_TRUE(has_bytes(co_await mount.read_bytes({0, 2}), "a."));
  CO_ASSERT_OK(co_await mount.write_bytes(0, "ab"));
  CO_ASSERT_OK(co_await mount.close_file());
  co_await resumption.join();
  EXPECT_OK(close_status);
  EXPECT_TRUE(has_bytes(co_await get_contents(), contents.replace(0, 2, "ab")));
}

SIMULATION_TEST_F(RangeLeasing, SaveAfterTheExpiryFailsIfTheFileHasChanged) {
  CO_ASSERT_OK(co_await start_mounts(0));
  co_await start_paused_mount("fill", [](Mount& mount) -> Task<> {
    // It has the new generation in its attributes before it commits.
    co_await mount.refresh_size(mount.file->get_inode_id());
    const Result<ByteChain> data = co_await mount.read_bytes({0, 4});
    if (!data.has_error_code(ErrorCode::kIo)) EXPECT_TRUE(has_bytes(data, "put"));
  });
  if (get_random_index(2) == 0) co_await fail_over();
  CO_ASSERT_OK(co_await client->put_file({}, in_root("file"), to_chain("put")));
  co_await resume_mount();
  EXPECT_TRUE(close_status.has_error_code(ErrorCode::kIo));
  EXPECT_TRUE(has_bytes(co_await get_contents(), "put"));
}

SIMULATION_TEST_F(RangeLeasing, SaveAfterTheExpiryFailsIfAnotherMountHasTheFileOpen) {
  CO_ASSERT_OK(co_await start_mounts(1));
  co_await start_paused_mount("a", nullptr);
  EXPECT_TRUE(has_bytes(co_await mounts.front().read_bytes({0, 2}), ".."));
  co_await resume_mount();
  EXPECT_TRUE(close_status.has_error_code(ErrorCode::kIo));
  EXPECT_TRUE(has_bytes(co_await get_contents(), contents));
}

SIMULATION_TEST_F(RangeLeasing, SaveAfterTheExpirySucceedsIfNobodyHasUsedTheFile) {
  CO_ASSERT_OK(co_await start_mounts(0));
  co_await start_paused_mount(
      "fill", [](Mount& mount) -> Task<> { EXPECT_OK(co_await mount.write_bytes(2, "data")); });
  co_await resume_after(2 * kSessionTimeout);
  EXPECT_OK(close_status);
  EXPECT_TRUE(has_bytes(co_await get_contents(), contents.replace(0, 6, "fidata")));
}

SIMULATION_TEST_F(RangeLeasing, WriteOfAnIsolatedMountWaitsForItsLease) {
  CO_ASSERT_OK(co_await start_mounts(0));
  co_await start_paused_mount("", [](Mount& isolated_mount) -> Task<> {
    EXPECT_FALSE(co_await with_timeout(10s, isolated_mount.write_bytes(0, "lost")));
    // The request for the lease is lost.
    get_simulator().get_network().reset_connections("paused");
    get_simulator().get_network().heal();
    EXPECT_OK(co_await isolated_mount.write_bytes(0, "last"));
  });
  get_simulator().get_network().isolate("paused");
  CO_ASSERT_OK(co_await client->put_file({}, in_root("file"), to_chain("data")));
  co_await resume_mount();
  EXPECT_OK(close_status);
  EXPECT_TRUE(has_bytes(co_await get_contents(), "last"));
}

SIMULATION_TEST_F(RangeLeasing, MountsThatRecallEachOtherDoNotDeadlock) {
  CO_ASSERT_OK(co_await start_mounts(2));
  // Each unleased write overlaps a lease of the other mount, and precedes a write under one's own.
  const auto write_repeatedly = [](Mount& mount, uint64_t own_offset) -> Task<> {
    for (int index = 0; index < 20; ++index) {
      EXPECT_OK(co_await mount.write_bytes(own_offset, "a"));
      EXPECT_OK(co_await mount.file->write(1 - own_offset, to_chain("b")));
      EXPECT_OK(co_await mount.write_bytes(own_offset, "c"));
      EXPECT_OK(co_await mount.file->sync());
    }
  };
  TaskGroup writers;
  writers.spawn(write_repeatedly(mounts.front(), 0));
  writers.spawn(write_repeatedly(mounts.back(), 1));
  co_await writers.join();
}

SIMULATION_TEST_F(RangeLeasing, BusyMountsDoNotStarveAPut) {
  CO_ASSERT_OK(co_await start_mounts(3));
  const auto write_repeatedly = [](Mount& mount, uint64_t offset) -> Task<> {
    for (;; co_await sleep_for(200us)) EXPECT_OK(co_await mount.write_bytes(offset, "a"));
  };
  TaskGroup writers;
  for (Mount& mount : mounts) writers.spawn(write_repeatedly(mount, writers.size()));
  for (int index = 0; index < 5; ++index)
    EXPECT_OK(co_await client->put_file({}, in_root("file"), ByteChain()));
}

SIMULATION_TEST_F(RangeLeasing, StoppingMountKeepsItsLeasesUntilItsWritesAreSaved) {
  CO_ASSERT_OK(co_await start_mounts(1));
  CO_ASSERT_OK(co_await mounts.front().write_bytes(0, "fill"));
  const std::optional<OpenFile> file = std::move(mounts.front().file);
  mounts.clear();
  const auto close_later = [](Client& mount_client) -> Task<> {
    co_await sleep_for(500ms);
    EXPECT_OK(co_await mount_client.close());
  };
  TaskGroup closing;
  closing.spawn(close_later(*mount_clients.front()));
  CO_ASSERT_OK(co_await client->put_file({}, in_root("file"), to_chain("put")));
  co_await closing.join();
  EXPECT_TRUE(has_bytes(co_await get_contents(), "put"));
}

constexpr InodeId kFileId{1};
constexpr SessionId kFirstSession{1};
constexpr SessionId kSecondSession{2};

TEST(RangeLeaseIndex, RecallsAllLeasesOfAFileWhenItIsFull) {
  RangeLeaseIndex table([](SessionId, InodeId) { return 1; });
  table.add_writer(kFileId, kFirstSession, 1);
  uint64_t offset = 0;
  for (; offset < kMiB &&
         table.recall_leases(kFileId, kFirstSession, {offset, offset + 1}, true) == SessionId{};
       offset += 2)
    table.add_lease(kFileId, kFirstSession, {offset, offset + 1});
  EXPECT_LT(offset, kMiB);
  EXPECT_EQ(table.recall_leases(kFileId, kSecondSession, {0, 1}, false), kFirstSession);
  EXPECT_TRUE(table.finish_recalls(kFirstSession, [](InodeId, uint64_t) { return true; }));
  EXPECT_EQ(table.recall_leases(kFileId, kSecondSession, kWholeFile, false), SessionId{});
}

TEST(RangeLeaseIndex, IgnoresTheReleaseOfAnEarlierOpen) {
  RangeLeaseIndex table([](SessionId, InodeId) { return 1; });
  table.add_writer(kFileId, kFirstSession, 2);
  table.add_writer(kFileId, kSecondSession, 1);
  table.remove_writer(kFileId, kFirstSession, 1);
  EXPECT_FALSE(table.has_exclusive_writer(kFileId));
  table.remove_writer(kFileId, kFirstSession, 2);
  EXPECT_TRUE(table.has_exclusive_writer(kFileId));
}

SIMULATION_TEST_F(RangeLeasing, AppendThatWaitsForBufferSpaceKeepsNoRecalledLease) {
  CO_ASSERT_OK(co_await start_mounts(0));
  CO_ASSERT_ASSIGN(const auto small_client, co_await connect_client({.write_buffer_bytes = kMiB}));
  Mount mount(*small_client);
  CO_ASSERT_OK(co_await mount.open_file(in_root("file")));
  // The commit of these bytes waits for the paused mount, so they occupy the buffer until it resumes.
  CO_ASSERT_OK(co_await client->put_file({}, in_root("other"), ByteChain()));
  paused_link = in_root("other");
  co_await start_paused_mount("a", nullptr);
  CO_ASSERT_ASSIGN(OpenFile other_file, co_await small_client->open_file({}, paused_link, O_WRONLY));
  CO_ASSERT_OK(co_await other_file.write(0, to_chain(std::string(2 * kMiB, 'x'))));
  std::optional<Status> append_status;
  std::optional<Status> end_write_status;
  TaskGroup calls;
  calls.spawn(store_result(mount.append_bytes("append"), append_status));
  calls.spawn(store_result(mount.write_at_end("end"), end_write_status));

  // Its recall is answered although both calls wait.
  Mount other_mount(*other_client);
  CO_ASSERT_OK(co_await other_mount.open_file(in_root("file")));
  CO_ASSERT_OK(co_await other_mount.write_bytes(kFileSize, "buffered"));
  CO_ASSERT_OK(co_await other_mount.file->sync());
  EXPECT_FALSE(append_status || end_write_status);
  co_await resume_mount();
  co_await calls.join();
  EXPECT_OK(*append_status);
  EXPECT_ERROR(*end_write_status, ErrorCode::kInterrupted);
  EXPECT_OK(co_await mount.close_file());
  EXPECT_OK(co_await other_mount.close_file());
  CO_ASSERT_ASSIGN(const FileContents saved, co_await get_contents());
  EXPECT_EQ(saved.data.to_string(), contents + "bufferedappend");
}

}  // namespace
}  // namespace ridge
