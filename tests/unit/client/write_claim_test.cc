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
    return leases.get_write_claims().run_write(file->get_inode_id(), {offset, offset + data.size()},
                                               file->write(offset, to_chain(data)));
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
