// What quotas count for removed files that are, or were, open.

#include "protocol/quota_messages.h"
#include "unit/namespace/fixture.h"

namespace ridge {
namespace {

constexpr uint64_t kLimitBytes = 1000;
constexpr OpenOptions kOpen{.access = kReadAccess, .should_keep_open = true};

struct QuotaOrphans : NamespaceFixture {
  // Fills the quota with `removed_id`, which `client` has open.
  Task<> create_orphan() {
    CO_ASSERT_OK(co_await start());
    CO_ASSERT_OK(co_await client->caller.call_mutation(
        kQuotaShard, SetQuotaRequest{.tree_id = kRootInode, .byte_limit = kLimitBytes}));
    removed_id = co_await create_file(kRootInode, "removed");
    empty_id = co_await create_file(kRootInode, "empty");
    CO_ASSERT_OK(co_await names->set_attributes(kRoot, removed_id, {.size = kLimitBytes}));
    CO_ASSERT_OK(co_await names->get_inode(kRoot, removed_id, kOpen));
    const std::unique_ptr<TestClient> remover = co_await connect_client();
    CO_ASSERT_OK(co_await remover->names.unlink(kRoot, kRootInode, "removed"));
    co_await remover->caller.close();
  }

  Task<Result<InodeReply>> grow_with_short_timeout() {
    ConnectionOptions options = cluster->get_connection_options({.role = Role::kAdmin});
    options.shard_timeout = 2s;
    RIDGE_CO_ASSIGN(auto connection, co_await ClusterConnection::connect(options));
    TestClient writer(std::move(connection));
    co_return co_await writer.names.set_attributes(kRoot, empty_id, {.size = kLimitBytes});
  }

  Task<> release_after(Duration delay) {
    co_await sleep_for(delay);
    names->release_file(removed_id);
  }

  Task<uint64_t> get_used_bytes() {
    const auto report =
        co_await client->caller.call_read(get_shard_id(kRootInode), GetQuotaRequest{.tree_id = kRootInode});
    EXPECT_OK(report);
    co_return report ? report->usage.byte_count : UINT64_MAX;
  }

  InodeId removed_id{};
  InodeId empty_id{};
};

SIMULATION_TEST_F(QuotaOrphans, WaitForACloseOutlastsAShortTimeout) {
  co_await create_orphan();
  TaskGroup release;
  release.spawn(release_after(4s));
  EXPECT_OK(co_await grow_with_short_timeout());
}

SIMULATION_TEST_F(QuotaOrphans, RefusalOutlastsAShortTimeout) {
  co_await create_orphan();
  EXPECT_TRUE((co_await grow_with_short_timeout()).has_error_code(ErrorCode::kQuotaExceeded));
}

struct QuotaOrphansAfterFailover : QuotaOrphans {
  // The new leader deletes no file until the session of a dead client has expired.
  Task<> close_orphan_beside_dead_client() {
    co_await create_orphan();
    std::unique_ptr<TestClient> dead_client = co_await connect_client();
    CO_ASSERT_OK(co_await dead_client->names.get_inode(kRoot, empty_id, kOpen));
    dead_client.reset();
    co_await fail_over(get_shard_id(removed_id));
    EXPECT_EQ(co_await get_used_bytes(), kLimitBytes);
    names->release_file(removed_id);
    co_await sleep_for(3 * kKeepAliveInterval);
    EXPECT_EQ(co_await get_used_bytes(), 0);
  }
};

SIMULATION_TEST_F(QuotaOrphansAfterFailover, CloseEndsTheChargeAndAnOpenRestoresIt) {
  co_await close_orphan_beside_dead_client();
  CO_ASSERT_OK(co_await names->get_inode(kRoot, removed_id, kOpen));
  EXPECT_EQ(co_await get_used_bytes(), kLimitBytes);
}

SIMULATION_TEST_F(QuotaOrphansAfterFailover, OpenNeedsRoomForTheCharge) {
  co_await close_orphan_beside_dead_client();
  CO_ASSERT_OK(co_await names->set_attributes(kRoot, empty_id, {.size = 1}));
  EXPECT_TRUE(
      (co_await names->get_inode(kRoot, removed_id, kOpen)).has_error_code(ErrorCode::kQuotaExceeded));
}

SIMULATION_TEST_F(QuotaOrphansAfterFailover, ContentLeaseNeedsNoRoomForTheCharge) {
  co_await close_orphan_beside_dead_client();
  CO_ASSERT_OK(co_await names->set_attributes(kRoot, empty_id, {.size = 1}));
  // The request of ContentLeases::reopen_file().
  EXPECT_OK(co_await names->get_inode(kRoot, removed_id, {.should_keep_open = true}));
  EXPECT_EQ(co_await get_used_bytes(), kLimitBytes + 1);
}

}  // namespace
}  // namespace ridge
