#include "audit/audit_log.h"
#include "unit/security/security_fixture.h"

namespace ridge {
namespace {

class Audit : public SecurityFixture {};

SIMULATION_TEST_F(Audit, RecordsEachDecisionOnceAndSurvivesACrash) {
  CO_ASSERT_OK(co_await start());
  const ShardId shard_id = get_shard_id(private_id);
  ChangeMirrorsRequest split{
      .inode_id = private_id,
      .change = {.action = MirrorAction::kSplit, .mirror_id = MirrorId{2}, .new_link = private_link}};
  EXPECT_ERROR(co_await owner->get_shard_caller().call_mutation(shard_id, split), ErrorCode::kAlreadyExists);
  split.change.new_link.name = "new";
  split.change.is_dry_run = true;
  EXPECT_OK(co_await owner->get_shard_caller().call_mutation(shard_id, split));
  split.change.is_dry_run = false;
  EXPECT_ERROR(co_await other_user->get_shard_caller().call_mutation(shard_id, split),
               ErrorCode::kNotPermitted);
  EXPECT_OK(co_await owner->get_shard_caller().send_mutation(shard_id, split));
  for (const std::string& name : cluster.get_meta_names()) {
    cluster.get_host(name).crash();
    cluster.start_node(name);
  }
  EXPECT_OK(co_await owner->get_connection().call_shard(shard_id, split));  // A retry.

  const std::vector<AuditRecord> records = co_await list_audit_records("mirror split");
  CO_ASSERT_EQ(records.size(), 3U);
  EXPECT_EQ(records[0].error.value().code, ErrorCode::kAlreadyExists);
  EXPECT_EQ(records[1].error.value().code, ErrorCode::kNotPermitted);
  EXPECT_EQ(records[1].user_id, 1002U);
  EXPECT_FALSE(records[2].error);
  EXPECT_EQ(records[2].key_name, "user-1001");
  EXPECT_EQ(records[2].link, private_link);
  EXPECT_EQ(records[2].arguments, fmt::format("--mirror-id 2 -f inode:{}/new", kRootInode));
}

SIMULATION_TEST_F(Audit, RecordsTheResyncOfANosyncMirrorWhichOnlyTheOwnerMayRequest) {
  CO_ASSERT_OK(co_await start());
  CO_ASSERT_OK(co_await owner->get_shard_caller().call_mutation(
      get_shard_id(private_id), SetAttributesRequest{.inode_id = private_id, .change = {.mode = 0666}}));
  FileAdmin owner_admin(owner->get_shard_caller(), {});
  FileAdmin writer_admin(other_user->get_shard_caller(), {});
  const std::vector<MirrorId> mirror_ids{MirrorId{2}};
  CO_ASSERT_OK(co_await writer_admin.resync_mirrors(private_id, mirror_ids));
  CO_ASSERT_OK(co_await owner_admin.change_mirrors(
      private_id,
      {.action = MirrorAction::kSetFlags, .mirror_id = MirrorId{2}, .flags = {.is_nosync = true}}));
  EXPECT_ERROR(co_await writer_admin.resync_mirrors(private_id, mirror_ids), ErrorCode::kNotPermitted);
  EXPECT_OK(co_await owner_admin.resync_mirrors(private_id, mirror_ids));

  const std::vector<AuditRecord> records = co_await list_audit_records("mirror resync");
  CO_ASSERT_EQ(records.size(), 2U);
  EXPECT_EQ(records[0].user_id, 1002U);
  EXPECT_TRUE(records[0].error);
  EXPECT_EQ(records[1].arguments, "--only 2");
  EXPECT_FALSE(records[1].error);
}

SIMULATION_TEST_F(Audit, RecordsASlowResyncOnce) {
  CO_ASSERT_OK(co_await start());
  FileAdmin owner_admin(owner->get_shard_caller(), {});
  CO_ASSERT_OK(co_await owner_admin.change_mirrors(
      private_id,
      {.action = MirrorAction::kSetFlags, .mirror_id = MirrorId{2}, .flags = {.is_nosync = true}}));
  CO_ASSERT_OK(co_await owner->put_file({}, private_link, Bytes::copy_from("new contents")));
  for (const std::string& name : cluster.get_storage_names())
    cluster.get_host(name).get_disk().set_conditions({.latency = {3s, 3s}});
  const TimePoint start_time = get_time();
  EXPECT_OK(co_await owner_admin.resync_mirrors(private_id, std::vector{MirrorId{2}}));
  EXPECT_GT(get_time() - start_time, 3s) << "the request was not repeated";
  EXPECT_EQ((co_await list_audit_records("mirror resync")).size(), 1U);
}

SIMULATION_TEST_F(Audit, RecordsPoliciesRestoresAndAdministrativeCommands) {
  CO_ASSERT_OK(co_await start());
  EXPECT_ERROR(co_await FileAdmin(owner->get_shard_caller(), {}).restore_file(private_id),
               ErrorCode::kRefused);
  const ChangeServerRequest drain{"storage-1"};
  EXPECT_ERROR(co_await owner->get_connection().call_shard(kRootShard, drain), ErrorCode::kPermissionDenied);
  co_await sleep_for(1s);
  EXPECT_OK(co_await admin->get_connection().call_shard(kRootShard, drain));

  EXPECT_THAT(co_await list_audit_records("policy set"),
              testing::ElementsAre(testing::Field(&AuditRecord::arguments, "-N 2 --sync delayed")));
  EXPECT_EQ((co_await list_audit_records("lost restore")).size(), 1U);
  EXPECT_EQ((co_await list_audit_records("key register")).size(), 3U);
  const std::vector<AuditRecord> records = co_await list_audit_records("server drain");
  CO_ASSERT_EQ(records.size(), 2U);
  EXPECT_EQ(records[0].error.value().code, ErrorCode::kPermissionDenied);
  EXPECT_EQ(records[1].arguments, "storage-1");
  EXPECT_FALSE(records[1].error);
}

SIMULATION_TEST_F(Audit, DiscardsTheOldestRecordsOfAFullStreamOnly) {
  CO_ASSERT_OK(co_await start());
  // Each refusal has the truncated server name as its arguments.
  constexpr size_t kRequestCount = kAuditStreamCapacityBytes / kKiB + 1000;
  for (size_t first_index = 0; first_index < kRequestCount; first_index += 1000) {
    std::vector<Task<Result<MapEpochReply>>> calls;
    for (size_t index = first_index; index < first_index + 1000; ++index)
      calls.push_back(owner->get_connection().call_shard(
          kRootShard, ChangeServerRequest{fmt::format("{:<1500}", index)}));
    co_await when_all(std::move(calls));
  }
  AuditReader reader(admin->get_connection(), WallTime());
  CO_ASSERT_OK(co_await reader.read_record());
  EXPECT_TRUE(reader.has_discarded_records());

  const std::vector<AuditRecord> records = co_await list_audit_records("server drain");
  CO_ASSERT_GT(records.size(), kRequestCount / 2);
  EXPECT_LT(records.size() * kKiB, kAuditStreamCapacityBytes);
  const size_t first_index = round_up(kRequestCount, 1000) - records.size();
  for (size_t index = 0; index < records.size(); ++index)
    CO_ASSERT_EQ(records[index].arguments, fmt::format("{:<1024}", first_index + index));
  EXPECT_THAT(co_await list_audit_records("key register"),
              testing::ElementsAre(testing::Field(&AuditRecord::key_name, "admin"),
                                   testing::Field(&AuditRecord::key_name, "user-1002")));
}

SIMULATION_TEST_F(Audit, KeepsTheRecordsOfOtherUsersAcrossACrash) {
  CO_ASSERT_OK(co_await start());
  EXPECT_ERROR(co_await other_user->get_connection().call_shard(kRootShard, ChangeServerRequest{"earlier"}),
               ErrorCode::kPermissionDenied);
  for (size_t round = 0; round < kAuditStreamCapacityBytes / kMiB + 4; ++round) {
    std::vector<Task<Result<MapEpochReply>>> calls;
    while (calls.size() < kMiB / kKiB)
      calls.push_back(
          owner->get_connection().call_shard(kRootShard, ChangeServerRequest{std::string(kKiB, 'x')}));
    co_await when_all(std::move(calls));
    if (round != kAuditStreamCapacityBytes / kMiB) continue;
    for (const std::string& name : cluster.get_meta_names()) {
      cluster.get_host(name).crash();
      cluster.start_node(name);
    }
  }
  const std::vector<AuditRecord> records = co_await list_audit_records("server drain");
  CO_ASSERT_GT(records.size(), kAuditStreamCapacityBytes / kKiB / 2);
  EXPECT_LT(records.size() * kKiB, kAuditStreamCapacityBytes);
  EXPECT_EQ(records.front().arguments, "earlier");
}

}  // namespace
}  // namespace ridge
