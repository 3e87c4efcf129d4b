// Stores records that break invariants, with the requests that only shards send to each other, or in
// the stores of stopped nodes.

#include "admin/cluster_admin.h"
#include "base/key_encoding.h"
#include "meta/keys.h"
#include "meta/namespace/peer_messages.h"
#include "node/meta_directory.h"
#include "protocol/lifecycle_messages.h"
#include "replica/consistency_monitor.h"
#include "replica/group_store.h"
#include "replica/stored_value.h"
#include "replica/write_list.h"
#include "root/records.h"
#include "unit/security/security_fixture.h"

namespace ridge {
namespace {

class InconsistentMetadata : public SecurityFixture {
 protected:
  static constexpr ShardId kShardId{1};
  static constexpr InodeId kDamagedId = make_inode_id(kShardId, 1'000'000);

  Task<Status> commit_changes(ShardChanges changes) {
    ConsistencyMonitor::should_abort = false;
    RIDGE_CO_ASSIGN(const auto server, co_await ClusterConnection::connect(
                                           cluster.get_connection_options({.role = Role::kServer})));
    const TransactionId id{ShardId{2}, 1, 1'000'000};
    RIDGE_CO_ASSIGN(const PrepareReply vote,
                    co_await server->call_shard(kShardId, PrepareRequest{id, {}, std::move(changes)}));
    RIDGE_CO_TRY(co_await server->call_shard(kShardId, FinishRequest{id, vote.token}));
    co_return {};
  }

  // The node of `options` must be stopped.
  static Task<> write_to_store(MetaNodeOptions options, uint32_t thread_index, Bytes write_list) {
    CO_ASSERT_ASSIGN(const auto store, co_await open_thread_store(options, thread_index, open_memory_store));
    CO_ASSERT_ASSIGN(const auto records, GroupStore::load_records(*store));
    const GroupStore::Record& record = records.at(kShardId);
    EXPECT_TRUE(GroupStore(*store, kShardId, record).try_apply(std::array{write_list}, record.snapshot));
    CO_ASSERT_OK(co_await store->flush());
  }

  // Restarts all metadata nodes. No entry of the log may write `key`.
  Task<> store_undecodable_record(std::string key) {
    ConsistencyMonitor::should_abort = false;
    std::string write_list;
    append_write(write_list, key, "\xff");
    const uint32_t thread_index =
        to_integer(kShardId) % cluster.get_connection().get_map()->meta_thread_count;
    for (const std::string& name : cluster.get_meta_names()) {
      cluster.get_host(name).kill();
      co_await run_on_host(cluster.get_host(name), [&] {
        return write_to_store(cluster.get_meta_options(name), thread_index, Bytes::copy_from(write_list));
      });
    }
    for (const std::string& name : cluster.get_meta_names()) cluster.start_node(name);
  }

  // Its name is /damaged.
  Task<> store_undecodable_inode() {
    CO_ASSERT_OK(co_await start());
    CO_ASSERT_OK(co_await commit_changes({.entry_changes = {{{kRootInode, "damaged"}, {}, {kDamagedId}}}}));
    co_await store_undecodable_record(make_key(KeyPrefix::kInode, kDamagedId));
  }

  // Stores a copy of the private file's inode that needs resync, and that `damage` has changed.
  Task<> expect_quarantine(void (*damage)(InodeContents& contents)) {
    CO_ASSERT_OK(co_await start());
    CO_ASSERT_ASSIGN(const GetLayoutReply reply, co_await get_private_layout(*owner));
    Inode file{.id = kDamagedId, .mode = 0644, .links = {{kRootInode, "damaged"}}};
    file.contents.layout = *reply.layout;
    file.contents.first_chunk.emplace(reply.chunks.at(0)).flags.needs_resync = true;
    file.contents.layout.chunk_counts.needing_resync = 1;
    damage(file.contents);
    CO_ASSERT_OK(co_await commit_changes({.directory_creations = {{file}}}));
    EXPECT_ERROR(co_await FileAdmin(admin->get_shard_caller(), {}).resync_mirrors(kDamagedId),
                 ErrorCode::kCorrupt);
    EXPECT_ERROR(co_await admin->open_file({}, kDamagedId, O_RDONLY), ErrorCode::kCorrupt);
    EXPECT_OK(co_await admin->get_namespace().get_inode({}, kDamagedId));
    CO_ASSERT_ASSIGN(const CheckReport report,
                     co_await check_cluster(admin->get_namespace(), cluster.get_connection()));
    EXPECT_THAT(report.violations,
                testing::Contains(testing::HasSubstr(fmt::format("inode {} is quarantined", kDamagedId))));
    CO_ASSERT_OK(co_await owner->put_file({}, "/later", Bytes::take_string(std::string(200'000, 'a'))));
    EXPECT_OK(co_await wait_for_resync(cluster.get_connection()));
    CO_ASSERT_ASSIGN(const FileContents contents, co_await owner->get_file({}, private_link));
    EXPECT_EQ(contents.data.to_string(), kPrivateText);
  }
};

SIMULATION_TEST_F(InconsistentMetadata, FailedCheckFailsItsRequestAndDiscardsItsWrites) {
  CO_ASSERT_OK(co_await start());
  const Inode file_without_mirrors{.id = kDamagedId, .mode = 0644, .links = {{kRootInode, "damaged"}}};
  CO_ASSERT_OK(co_await commit_changes({.directory_creations = {{file_without_mirrors}}}));
  NamespaceClient& names = admin->get_namespace();
  for (int attempt = 0; attempt < 4; ++attempt) {
    EXPECT_ERROR(co_await admin->set_attributes({}, kDamagedId, {.mode = 0600, .size = 1}),
                 ErrorCode::kCorrupt);
    EXPECT_OK(co_await names.make_directory({}, kRootInode, fmt::format("directory-{}", attempt), 0755));
  }
  CO_ASSERT_ASSIGN(const InodeReply damaged, co_await names.get_inode({}, kDamagedId));
  EXPECT_EQ(damaged.attributes.mode, 0644);
  EXPECT_EQ(damaged.attributes.size, 0);
  CO_ASSERT_ASSIGN(const FileContents contents, co_await owner->get_file({}, private_link));
  EXPECT_EQ(contents.data.to_string(), kPrivateText);
}

SIMULATION_TEST_F(InconsistentMetadata, ResyncSkipsAChunkWithoutACurrentCopy) {
  co_await expect_quarantine([](InodeContents& contents) { ++contents.first_chunk->generation; });
}

SIMULATION_TEST_F(InconsistentMetadata, ResyncSkipsAFileWithoutAPrimaryMirror) {
  co_await expect_quarantine([](InodeContents& contents) { contents.layout.mirrors.clear(); });
}

// No check at the load finds it, so it fails in the middle of a background transaction.
SIMULATION_TEST_F(InconsistentMetadata, FailedCheckInBackgroundWorkQuarantinesItsFile) {
  co_await expect_quarantine([](InodeContents& contents) {
    ++contents.layout.size;
    contents.layout.sweeps.push_back({.kind = Sweep::Kind::kRecheck});
  });
}

SIMULATION_TEST_F(InconsistentMetadata, CommittedChangeOfAMissingDirectoryIsSkippedAndInTheStatus) {
  CO_ASSERT_OK(co_await start());
  const Inode directory{.id = kDamagedId, .type = FileType::kDirectory, .directory = DirectoryState()};
  CO_ASSERT_OK(co_await commit_changes({.directory_creations = {{directory}}}));
  CO_ASSERT_OK(
      co_await commit_changes({.directory_removals = {{kDamagedId}}, .directory_updates = {{kDamagedId}}}));
  CO_ASSERT_ASSIGN(const ShardStatus status, co_await get_file_status(cluster.get_connection()));
  EXPECT_THAT(
      status.inconsistencies,
      testing::ElementsAre(testing::HasSubstr(fmt::format("inode {} of a committed change", kDamagedId))));
}

Task<> decode_damaged_root_header(bool& has_continued) {
  const auto decode_header = []() -> Task<RootHeader> {
    co_await yield_now();
    co_return decode_stored_value<RootHeader>("\xff");
  };
  co_await decode_header();
  has_continued = true;
}

SIMULATION_TEST_F(InconsistentMetadata, FailedCheckInATaskOfTheRootGroupEndsItsTerm) {
  ConsistencyMonitor::should_abort = false;
  int abandoned_term_count = 0;
  const ConsistencyMonitor monitor(get_task_domain(kRootShard), [&] { ++abandoned_term_count; });
  bool has_continued = false;
  std::optional<TaskGroup> tasks;
  {
    const DomainScope scope(get_task_domain(kRootShard));
    tasks.emplace().spawn(decode_damaged_root_header(has_continued));
  }
  co_await sleep_for(1s);
  EXPECT_EQ(abandoned_term_count, 1);
  EXPECT_FALSE(has_continued);
}

SIMULATION_TEST_F(InconsistentMetadata, CheckReportsAnInodeThatDoesNotDecode) {
  co_await store_undecodable_inode();
  CO_ASSERT_ASSIGN(const CheckReport report,
                   co_await check_cluster(admin->get_namespace(), cluster.get_connection()));
  EXPECT_THAT(report.violations,
              testing::Contains(testing::HasSubstr(fmt::format("inode {} is quarantined", kDamagedId))));
}

SIMULATION_TEST_F(InconsistentMetadata, InodeThatDoesNotDecodeCanBeRemoved) {
  co_await store_undecodable_inode();
  EXPECT_OK(co_await admin->get_namespace().unlink({}, kRootInode, "damaged"));
  CO_ASSERT_ASSIGN(const CheckReport report,
                   co_await check_cluster(admin->get_namespace(), cluster.get_connection()));
  EXPECT_THAT(report.violations, testing::IsEmpty());
}

// Known issue: see CMakeLists.txt.
SIMULATION_TEST_F(InconsistentMetadata, DISABLED_ShardServesBesideADamagedRecordOfNoFile) {
  CO_ASSERT_OK(co_await start());
  co_await store_undecodable_record(make_key(KeyPrefix::kPreparedTransaction, ShardId{2}));
  CO_ASSERT_OK(co_await cluster.get_connection().refresh_map());
  const Result<InodeReply> reply =
      co_await admin->get_namespace().make_directory({}, kRootInode, "directory", 0755);
  EXPECT_TRUE(reply) << "the shard of the damaged record is unavailable: " << reply.error().message;
}

// Each rule records the groups of its author.
SIMULATION_TEST_F(InconsistentMetadata, LifecycleRulesBeyondTheirSizeLimitAreRefused) {
  CO_ASSERT_OK(co_await start());
  Credentials author;
  for (uint32_t index = 0; index < 60'000; ++index)
    author.supplementary_group_ids.push_back(1'500'000'000 + index);
  const auto set_rule = [&](InodeId directory_id) {
    return admin->get_shard_caller().call_mutation(
        kLifecycleShard, SetLifecycleRuleRequest{.header = {author},
                                                 .directory_id = directory_id,
                                                 .actions = LifecycleActions{.expiry_delay = 24h}});
  };
  std::map<uint32_t, int> rule_counts;  // By uid.
  for (const uint32_t user_id : {1001, 0}) {
    author.user_id = user_id;
    for (int& rule_count = rule_counts[user_id];; ++rule_count) {
      CO_ASSERT_ASSIGN(const InodeReply directory,
                       co_await admin->get_namespace().make_directory(
                           {user_id}, kRootInode, fmt::format("{}-{}", user_id, rule_count), 0755));
      const Result<EmptyReply> reply = co_await set_rule(directory.attributes.inode_id);
      if (reply) continue;
      EXPECT_ERROR(reply, ErrorCode::kTooLarge);
      break;
    }
  }
  EXPECT_EQ(rule_counts[1001], 2);
  EXPECT_GT(rule_counts[0], 16);
}

}  // namespace
}  // namespace ridge
