#include <fcntl.h>

#include <list>

#include "client/namespace/content_leases.h"
#include "meta/write_claim_table.h"
#include "unit/client/client_fixture.h"

namespace ridge {
namespace {

constexpr uint64_t kFileSize = 64;

// Reads and writes one file as a mount does.
struct Mount final : ExternalCache {
  explicit Mount(std::unique_ptr<Client> new_client) : client(std::move(new_client)) {}

  Task<> drop_pages(InodeId /*inode_id*/) override { co_return; }
  Task<> refresh_size(InodeId /*inode_id*/) override { co_return; }
  Task<> save_writes(InodeId inode_id) override {
    ++save_count;
    return client->flush_file(inode_id);
  }

  Task<Status> open_file() {
    const uint64_t recall_count = leases.get_recall_count();
    RIDGE_CO_ASSIGN(file, co_await client->open_file({}, in_root("file"), O_RDWR));
    RIDGE_CO_TRY(co_await leases.add_file(file->get_cached_attributes(), recall_count, WriteAccess::kWrite));
    co_return {};
  }
  Task<Status> close_file() {
    RIDGE_CO_TRY(co_await file->close());
    leases.remove_file(std::exchange(file, std::nullopt)->get_inode_id(), /*is_writable=*/true);
    co_return {};
  }
  Task<Status> write_bytes(uint64_t offset, std::string_view data) {
    return leases.get_write_claims().run_write(
        file->get_inode_id(), {offset, offset + data.size()},
        std::bind_front(&OpenFile::write, &*file, offset, to_chain(data)));
  }
  Task<Result<ByteChain>> read_bytes(ByteRange range) {
    RIDGE_CO_TRY(co_await leases.get_write_claims().wait_for_other_writes(file->get_inode_id(), range));
    co_return co_await file->read(range.begin, range.size());
  }

  std::unique_ptr<Client> client;
  std::optional<OpenFile> file;
  int save_count = 0;
  ContentLeases leases{client->get_shard_caller(), client->get_namespace().get_leases(), *this};
};

class WriteClaiming : public ClientFixture {
 public:
  Task<Status> start_mounts(int mount_count) {
    RIDGE_CO_TRY(co_await start());
    RIDGE_CO_ASSIGN(const Attributes file,
                    co_await client->put_file({}, in_root("file"), to_chain(contents)));
    shard_id = get_shard_id(file.inode_id);
    for (int index = 0; index < mount_count; ++index) {
      RIDGE_CO_ASSIGN(auto new_client, co_await connect_client({.uses_leases = index == 2}));
      RIDGE_CO_TRY(co_await mounts.emplace_back(std::move(new_client)).open_file());
    }
    co_return {};
  }

  Task<> run_random_call() {
    Mount& mount = *std::next(mounts.begin(), static_cast<int>(get_random_index(mounts.size())));
    if (!mount.file) CO_ASSERT_OK(co_await mount.open_file());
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
    Mount mount(std::move(new_client));
    CO_ASSERT_OK(co_await mount.open_file());
    CO_ASSERT_OK(co_await mount.write_bytes(0, data));
    // The pause can begin at any stage of the background save.
    co_await sleep_for(get_random_duration(0ms, max_pause_delay));
    write_buffered.set();
    co_await mount_resumed.wait();
    if (resume_calls) co_await resume_calls(mount);
    EXPECT_OK(co_await mount.close_file());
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

  std::shared_ptr<SimulatedProcess> paused_process;
  Duration max_pause_delay = 1ms;
  Event write_buffered;
  Event mount_resumed;
  std::string contents = std::string(kFileSize, '.');
  ShardId shard_id{};
  std::list<Mount> mounts;
};

SIMULATION_TEST_F(WriteClaiming, CallsOnSeveralMountsTakeEffectInTheirOrderAcrossFailovers) {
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
  CO_ASSERT_OK(co_await mounts.front().open_file());
  EXPECT_TRUE(has_bytes(co_await mounts.front().read_bytes({0, kFileSize}), contents));
}

SIMULATION_TEST_F(WriteClaiming, NewLeaderRecallsTheClaimOfAnOnlyWriter) {
  CO_ASSERT_OK(co_await start_mounts(2));
  CO_ASSERT_ASSIGN(const std::string leader_name, co_await cluster.find_leader_name(shard_id));
  cluster.get_host(leader_name).crash();
  co_await sleep_for(20s);
  CO_ASSERT_OK(co_await mounts.front().write_bytes(0, "fill"));
  CO_ASSERT_OK(co_await mounts.back().write_bytes(2, "data"));
  CO_ASSERT_OK(co_await mounts.back().close_file());
  EXPECT_TRUE(has_bytes(co_await mounts.front().read_bytes({0, 6}), "fidata"));
}

SIMULATION_TEST_F(WriteClaiming, DisjointWritesStayBuffered) {
  CO_ASSERT_OK(co_await start_mounts(2));
  for (uint64_t offset = 0; offset < kFileSize; ++offset)
    CO_ASSERT_OK(co_await (offset % 2 == 0 ? mounts.front() : mounts.back()).write_bytes(offset, "x"));
  EXPECT_EQ(mounts.front().save_count, 1);
  EXPECT_EQ(mounts.back().save_count, 0);
}

SIMULATION_TEST_F(WriteClaiming, WritesBeforeDuringAndAfterAPauseTakeEffectInTheirOrder) {
  CO_ASSERT_OK(co_await start_mounts(1));
  Mount& mount = mounts.front();
  if (get_random_index(2) == 0) CO_ASSERT_OK(co_await mount.close_file());
  contents = make_random_data(kFileSize);
  max_pause_delay = 1200ms;
  co_await start_paused_mount(contents, std::bind_front(&WriteClaiming::write_random_bytes, this));
  if (!mount.file) CO_ASSERT_OK(co_await mount.open_file());
  co_await write_random_bytes(mount);
  CO_ASSERT_OK(co_await mount.close_file());
  co_await sleep_for(get_random_duration(0s, 10s));
  co_await resume_mount();
  CO_ASSERT_OK(co_await mount.open_file());
  EXPECT_TRUE(has_bytes(co_await mount.read_bytes({0, kFileSize}), contents));
}

SIMULATION_TEST_F(WriteClaiming, LateSaveDoesNotSupersedeALaterBufferedWrite) {
  CO_ASSERT_OK(co_await start_mounts(1));
  co_await start_paused_mount("fill", nullptr);
  CO_ASSERT_OK(co_await mounts.front().write_bytes(2, "data"));
  co_await resume_mount();
  CO_ASSERT_OK(co_await mounts.front().close_file());
  CO_ASSERT_OK(co_await mounts.front().open_file());
  EXPECT_TRUE(has_bytes(co_await mounts.front().read_bytes({0, 6}), "fidata"));
}

SIMULATION_TEST_F(WriteClaiming, DataSievingDoesNotSupersedeTheWriteOfAPausedMount) {
  CO_ASSERT_OK(co_await start_mounts(1));
  Mount& mount = mounts.front();
  co_await start_paused_mount("a", nullptr);
  EXPECT_TRUE(has_bytes(co_await mount.read_bytes({0, 2}), ".."));
  CO_ASSERT_OK(co_await mount.write_bytes(0, ".b"));
  CO_ASSERT_OK(co_await mount.close_file());
  co_await resume_mount();
  CO_ASSERT_OK(co_await mount.open_file());
  EXPECT_TRUE(has_bytes(co_await mount.read_bytes({0, 2}), "ab"));
}

SIMULATION_TEST_F(WriteClaiming, ResumedMountDoesNotReadItsSupersededBytes) {
  CO_ASSERT_OK(co_await start_mounts(1));
  co_await start_paused_mount("fill", [](Mount& mount) -> Task<> {
    EXPECT_TRUE(has_bytes(co_await mount.read_bytes({0, 6}), "fidata"));
  });
  CO_ASSERT_OK(co_await mounts.front().write_bytes(2, "data"));
  CO_ASSERT_OK(co_await mounts.front().close_file());
  co_await resume_mount();
}

SIMULATION_TEST_F(WriteClaiming, ManySupersededRangesFailNoSave) {
  CO_ASSERT_OK(co_await start_mounts(1));
  Mount& mount = mounts.front();
  constexpr uint64_t kLastOffset = 2 * kMaxLayerRangeCount;
  co_await start_paused_mount(std::string(kLastOffset + 1, 'a'), nullptr);
  for (uint64_t offset = 1; offset < kLastOffset; offset += 2)
    CO_ASSERT_OK(co_await mount.write_bytes(offset, "b"));
  CO_ASSERT_OK(co_await mount.file->sync());
  co_await resume_mount();
  EXPECT_TRUE(has_bytes(co_await mount.read_bytes({kLastOffset, kLastOffset + 1}), "a"));
}

SIMULATION_TEST_F(WriteClaiming, WriteOfAnIsolatedMountWaitsForItsClaim) {
  CO_ASSERT_OK(co_await start_mounts(1));
  Mount& mount = mounts.front();
  CO_ASSERT_OK(co_await mount.close_file());
  co_await sleep_for(1s);
  co_await start_paused_mount("fill", [](Mount& isolated_mount) -> Task<> {
    EXPECT_FALSE(co_await with_timeout(10s, isolated_mount.write_bytes(0, "last")));
    // The request for the claim is lost.
    get_simulator().get_network().reset_connections("paused");
    get_simulator().get_network().heal();
    EXPECT_OK(co_await isolated_mount.write_bytes(0, "last"));
  });
  get_simulator().get_network().isolate("paused");
  CO_ASSERT_OK(co_await mount.open_file());
  CO_ASSERT_OK(co_await mount.write_bytes(0, "data"));
  CO_ASSERT_OK(co_await mount.close_file());
  co_await resume_mount();
  CO_ASSERT_OK(co_await mount.open_file());
  EXPECT_TRUE(has_bytes(co_await mount.read_bytes({0, 4}), "last"));
}

TEST(WriteClaimTable, RecallsAllClaimsOfAFileWhenItIsFull) {
  WriteClaimTable table;
  table.add_writer(InodeId{1}, SessionId{1}, 1);
  uint64_t offset = 0;
  while (offset < kMiB && table.claim_range(InodeId{1}, SessionId{1}, {offset, offset + 1}, true).empty())
    offset += 2;
  EXPECT_LT(offset, kMiB);
  table.add_writer(InodeId{1}, SessionId{2}, 1);
  EXPECT_TRUE(table.claim_range(InodeId{1}, SessionId{2}, {0, offset}, false).empty());
  EXPECT_EQ(table.claim_range(InodeId{1}, SessionId{2}, kWholeFile, false).size(), 1U);
}

TEST(WriteClaimTable, IgnoresTheReleaseOfAnEarlierOpen) {
  WriteClaimTable table;
  table.add_writer(InodeId{1}, SessionId{1}, 2);
  table.remove_writer(InodeId{1}, SessionId{1}, 1);
  EXPECT_FALSE(table.add_writer(InodeId{1}, SessionId{2}, 1));
  table.remove_writer(InodeId{1}, SessionId{1}, 2);
  EXPECT_TRUE(table.add_writer(InodeId{1}, SessionId{2}, 1));
}

}  // namespace
}  // namespace ridge
