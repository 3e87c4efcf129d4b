// Changes one field in the stored records of a file, and then uses the file.

#include <boost/pfr/core.hpp>

#include "admin/cluster_admin.h"
#include "meta/files/file_keys.h"
#include "meta/inode.h"
#include "meta/records.h"
#include "node/meta_directory.h"
#include "replica/consistency_monitor.h"
#include "replica/group_store.h"
#include "replica/write_list.h"
#include "support/seeds.h"
#include "unit/security/security_fixture.h"

namespace ridge {
namespace {

// Skips `remaining_count` mutations of `field` and applies the next. Returns it minus the number of
// mutations.
template <typename Field>
int mutate_field(Field& field, int remaining_count) {
  const auto apply_if_selected = [&](auto mutation) {
    if (remaining_count-- == 0) mutation();
  };
  if constexpr (std::same_as<Field, bool>) {
    apply_if_selected([&] { field = !field; });
  } else if constexpr (std::is_integral_v<Field> || std::is_enum_v<Field>) {
    for (const uint64_t value : {uint64_t{0}, static_cast<uint64_t>(field) + 1, UINT64_MAX - 1})
      apply_if_selected([&] { field = static_cast<Field>(value); });
  } else if constexpr (requires { field.reset(); }) {
    const bool has_value = field.has_value();
    if (has_value) remaining_count = mutate_field(*field, remaining_count);
    apply_if_selected([&] { field = has_value ? Field() : Field(typename Field::value_type()); });
  } else if constexpr (requires { field.emplace_back(); }) {
    if (!field.empty()) remaining_count = mutate_field(field.front(), remaining_count);
    if (field.size() > 1) remaining_count = mutate_field(field.back(), remaining_count);
    if (!field.empty()) apply_if_selected([&] { field.clear(); });
    apply_if_selected([&] { field.emplace_back(); });
  } else if constexpr (std::is_aggregate_v<Field>) {
    boost::pfr::for_each_field(
        field, [&](auto& member) { remaining_count = mutate_field(member, remaining_count); });
  }
  return remaining_count;
}

// Consecutive values of `mutation_index` select distant fields.
template <typename Record>
void mutate_one_field(Record& record, uint64_t mutation_index) {
  constexpr uint64_t kPrimeStride = 1009;
  const int mutation_count = -1 - mutate_field(record, -1);
  mutate_field(record, static_cast<int>(mutation_index * kPrimeStride % mutation_count));
}

void remove_geometry(Inode& inode) { inode.contents.layout.mirrors.back().geometry = {}; }

class MutatedRecord : public SecurityFixture {
 public:
  // The node of `options` must be stopped.
  template <typename Record>
  static Task<> mutate_record(MetaNodeOptions options, uint32_t thread_index, ShardId shard_id,
                              std::string key, std::function<void(Record&)> mutation) {
    CO_ASSERT_ASSIGN(const auto store, co_await open_thread_store(options, thread_index, open_memory_store));
    CO_ASSERT_ASSIGN(const auto groups, GroupStore::load_records(*store));
    GroupStore group(*store, shard_id, groups.at(shard_id));
    auto record = decode_record<Record>(group.get(key).value_or(""));
    mutation(record);
    std::string write_list;
    append_write(write_list, key, encode(record));
    EXPECT_TRUE(group.try_apply(std::array{Bytes::copy_from(write_list)}, groups.at(shard_id).snapshot));
    CO_ASSERT_OK(co_await store->flush());
  }

  Task<> write_file(size_t chunk_byte_count) {
    CO_ASSERT_ASSIGN(OpenFile file, co_await admin->open_file({}, "/file", O_CREAT | O_RDWR));
    for (const uint64_t offset : {uint64_t{0}, kChunkSize})
      CO_ASSERT_OK(co_await file.write(offset, Bytes::take_string(std::string(chunk_byte_count, 'a'))));
    CO_ASSERT_OK(co_await file.close());
  }

  // Creates /file, with parity and two chunks, and pauses resync. Afterwards no log has an entry that writes
  // its records.
  Task<> create_file(bool needs_resync) {
    CO_ASSERT_OK(co_await start());
    CO_ASSERT_OK(co_await admin->set_attributes({}, kRootInode, {.policy = Policy{1, {2, 1}}}));
    co_await write_file(20'000);
    CO_ASSERT_OK(co_await wait_for_resync(cluster.get_connection()));
    CO_ASSERT_OK(co_await set_resync_paused(cluster.get_connection(), true));
    if (needs_resync) co_await write_file(100);
    CO_ASSERT_ASSIGN(const FileContents contents, co_await admin->get_file({}, "/file", {0, 1}));
    file_id = contents.attributes.inode_id;
    for (const std::string& name : cluster.get_meta_names()) {
      cluster.wipe_node(name);
      cluster.start_node(name);
      co_await sleep_for(60s);
      CO_ASSERT_OK(co_await cluster.wait_until_ready());
    }
  }

  // A missing record starts with its default value.
  template <typename Record>
  Task<> mutate_replicas(std::string key, std::function<void(Record&)> mutation) {
    ConsistencyMonitor::should_abort = false;
    const ShardId shard_id = get_shard_id(file_id);
    const uint32_t thread_index =
        to_integer(shard_id) % cluster.get_connection().get_map()->meta_thread_count;
    for (const std::string& name : cluster.get_meta_names()) {
      cluster.get_host(name).kill();
      co_await run_on_host(cluster.get_host(name), [&] {
        return mutate_record(cluster.get_meta_options(name), thread_index, shard_id, key, mutation);
      });
    }
    for (const std::string& name : cluster.get_meta_names()) cluster.start_node(name);
  }

  Task<> mutate_inode(std::function<void(Inode&)> mutation) {
    return mutate_replicas(make_key(KeyPrefix::kInode, file_id), std::move(mutation));
  }

  Task<> mutate_second_chunk(std::function<void(Chunk&)> mutation) {
    return mutate_replicas(make_key(FileKey::kChunk, file_id, ChunkIndex{1}), std::move(mutation));
  }

  Task<std::vector<std::string>> list_violations() {
    Result<CheckReport> report = co_await check_cluster(admin->get_namespace(), cluster.get_connection());
    EXPECT_OK(report);
    co_return report ? std::move(report->violations) : std::vector<std::string>();
  }

  Task<FileCounts> get_counts() {
    co_await sleep_for(30s);
    const Result<ShardStatus> status = co_await get_file_status(cluster.get_connection());
    EXPECT_OK(status);
    co_return status ? status->counts : FileCounts();
  }

  Task<> resize_file_repeatedly(std::string path) {
    CO_ASSERT_ASSIGN(const Attributes file, co_await admin->put_file({}, path, Bytes()));
    for (uint64_t size = 1;; ++size)
      CO_ASSERT_OK(co_await admin->set_attributes({}, file.inode_id, {.size = size}));
  }

  // The first check corrects the counters.
  Task<> expect_recovery() {
    CO_ASSERT_OK(co_await set_resync_paused(cluster.get_connection(), false));
    co_await sleep_for(5min);
    co_await list_violations();
    EXPECT_THAT(co_await list_violations(), testing::IsEmpty());
    CO_ASSERT_ASSIGN(const WaitResult result, co_await wait_for_resync(cluster.get_connection()));
    EXPECT_EQ(result.outcome, WaitOutcome::kProtected);
  }

  Task<> expect_quarantine() {
    EXPECT_ERROR(co_await owner->get_file({1001}, "/file"), ErrorCode::kCorrupt);
    co_await use_damaged_file();
  }

  // Any request for /file may fail. The nodes must keep running, and serve the other files.
  Task<> use_damaged_file() {
    CO_ASSERT_ASSIGN(const auto client, co_await connect_client({.role = Role::kAdmin}));
    CO_ASSERT_OK(co_await set_resync_paused(cluster.get_connection(), false));
    FileAdmin file_admin(client->get_shard_caller(), {});
    if (Result<OpenFile> file = co_await client->open_file({}, "/file", O_RDWR)) {
      for (const uint64_t offset : {uint64_t{0}, kChunkSize}) {
        std::ignore = co_await file->read(offset, 20'000);
        std::ignore = co_await file->write(offset + 100, Bytes::copy_from("patch"));
      }
      std::ignore = co_await file->close();
    }
    std::ignore = co_await file_admin.describe_layout(file_id);
    std::ignore = co_await file_admin.change_mirrors(file_id, {.count = 1});
    co_await sleep_for(10s);
    std::ignore = co_await client->set_attributes({}, file_id, {.size = 10'000});
    EXPECT_OK(co_await check_cluster(client->get_namespace(), cluster.get_connection()));
    std::ignore = co_await client->get_namespace().unlink({}, kRootInode, "file");
    co_await sleep_for(10s);
    CO_ASSERT_ASSIGN(const Attributes later_file,
                     co_await client->put_file({}, "/later", Bytes::copy_from("later")));
    CO_ASSERT_ASSIGN(const WaitOutcome outcome,
                     co_await file_admin.wait_for_resync(later_file.inode_id, get_time() + 5min));
    EXPECT_EQ(outcome, WaitOutcome::kProtected);
    CO_ASSERT_ASSIGN(const FileContents contents, co_await client->get_file({}, private_link));
    EXPECT_EQ(contents.data.to_string(), kPrivateText);
  }

  InodeId file_id{};
};

SIMULATION_TEST_F(MutatedRecord, ParityMirrorWithoutAGeometry) {
  co_await create_file(/*needs_resync=*/false);
  co_await mutate_inode(remove_geometry);
  co_await expect_quarantine();
}

SIMULATION_TEST_F(MutatedRecord, ParityMirrorWithoutItsDataMirror) {
  co_await create_file(/*needs_resync=*/true);
  co_await mutate_inode(
      [](Inode& inode) { inode.contents.layout.mirrors.back().source_mirror_id = MirrorId{9}; });
  co_await expect_quarantine();
}

SIMULATION_TEST_F(MutatedRecord, LayerWithoutUnits) {
  co_await create_file(/*needs_resync=*/false);
  co_await mutate_second_chunk([](Chunk& chunk) { chunk.copies.front().layers.front().units.clear(); });
  co_await expect_quarantine();
}

SIMULATION_TEST_F(MutatedRecord, ReadOfACopyOfAnUnknownMirror) {
  co_await create_file(/*needs_resync=*/false);
  co_await mutate_inode(
      [](Inode& inode) { inode.contents.first_chunk->copies.front().mirror_id = MirrorId{9}; });
  co_await expect_quarantine();
}

SIMULATION_TEST_F(MutatedRecord, ResyncOfACopyOfAnUnknownMirror) {
  co_await create_file(/*needs_resync=*/true);
  co_await mutate_second_chunk([](Chunk& chunk) { chunk.copies.front().mirror_id = MirrorId{9}; });
  co_await use_damaged_file();
}

Task<> run_mutation(uint64_t seed) {
  const uint64_t mutation_index = seed / 6;
  MutatedRecord test;
  co_await test.create_file(/*needs_resync=*/seed % 2 == 0);
  if (seed % 3 == 0)
    co_await test.mutate_inode(
        [&](Inode& inode) { mutate_one_field(inode.contents.layout, mutation_index); });
  else if (seed % 3 == 1)
    co_await test.mutate_inode(
        [&](Inode& inode) { mutate_one_field(*inode.contents.first_chunk, mutation_index); });
  else
    co_await test.mutate_second_chunk([&](Chunk& chunk) { mutate_one_field(chunk, mutation_index); });
  co_await test.use_damaged_file();
}

TEST(MutatedRecord, NoFieldOfALayoutOrChunkAffectsOtherFiles) {
  for (const uint64_t seed : list_test_seeds(18))
    run_simulation([seed](Simulator&) { return run_mutation(seed); }, seed);
}

SIMULATION_TEST_F(MutatedRecord, WrongDeferredBytesAffectNoOtherFile) {
  co_await create_file(/*needs_resync=*/false);
  co_await mutate_second_chunk([](Chunk& chunk) { chunk.flags.deferred_bytes = UINT32_MAX - 1; });
  co_await use_damaged_file();
}

SIMULATION_TEST_F(MutatedRecord, InvalidInodeLeavesTheResyncQueue) {
  co_await create_file(/*needs_resync=*/true);
  co_await mutate_inode(remove_geometry);
  CO_ASSERT_OK(co_await set_resync_paused(cluster.get_connection(), false));
  CO_ASSERT_ASSIGN(const WaitResult result,
                   co_await wait_for_resync(cluster.get_connection(), {.deadline = get_time() + 5min}));
  EXPECT_NE(result.outcome, WaitOutcome::kPending) << "the wait for resync includes the invalid inode";
  CO_ASSERT_OK(co_await admin->get_namespace().unlink({}, kRootInode, "file"));
  co_await expect_recovery();
}

// Without the geometry, the stored bytes that the parity was charged are unknown.
SIMULATION_TEST_F(MutatedRecord, CheckReleasesTheQuotaOfARemovedDamagedInode) {
  co_await create_file(/*needs_resync=*/false);
  co_await mutate_inode(remove_geometry);
  for (int index = 0; index < 2; ++index) {
    EXPECT_THAT(co_await list_violations(),
                testing::Contains(testing::HasSubstr("once its damaged inodes are removed")));
  }
  CO_ASSERT_OK(co_await admin->get_namespace().unlink({}, kRootInode, "file"));
  {
    TaskGroup writers;
    for (int index = 0; index < 8; ++index) writers.spawn(resize_file_repeatedly(fmt::format("/{}", index)));
    EXPECT_THAT(co_await list_violations(), testing::Contains(testing::HasSubstr("the usage counters")));
  }
  EXPECT_THAT(co_await list_violations(),
              testing::Not(testing::Contains(testing::HasSubstr("the usage counters"))));
  co_await expect_recovery();
}

// Known issue: see CMakeLists.txt.
SIMULATION_TEST_F(MutatedRecord, DISABLED_RemovalOfADamagedInodeDeletesItsBlobs) {
  co_await create_file(/*needs_resync=*/false);
  co_await mutate_inode(
      [](Inode& inode) { inode.contents.first_chunk->copies.front().layers.front().units.clear(); });
  CO_ASSERT_OK(co_await admin->get_namespace().unlink({}, kRootInode, "file"));
  co_await expect_recovery();
}

SIMULATION_TEST_F(MutatedRecord, InodeWithAnotherIdLeavesTheResyncQueue) {
  co_await create_file(/*needs_resync=*/true);
  co_await mutate_inode([](Inode& inode) { inode.id = {}; });
  CO_ASSERT_OK(co_await set_resync_paused(cluster.get_connection(), false));
  CO_ASSERT_ASSIGN(const WaitResult result,
                   co_await wait_for_resync(cluster.get_connection(), {.deadline = get_time() + 5min}));
  EXPECT_EQ(result.outcome, WaitOutcome::kLost);
}

SIMULATION_TEST_F(MutatedRecord, InvalidInodeStaysUntilItsLastNameIsRemoved) {
  co_await create_file(/*needs_resync=*/false);
  co_await mutate_inode([](Inode& inode) {
    remove_geometry(inode);
    inode.links.push_back({kRootInode, "other"});
  });
  const FileCounts counts = co_await get_counts();
  CO_ASSERT_OK(co_await admin->get_namespace().unlink({}, kRootInode, "file"));
  EXPECT_EQ((co_await get_counts()).blob_count, counts.blob_count);
  EXPECT_ERROR(co_await admin->get_namespace().get_inode({}, file_id), ErrorCode::kCorrupt);
}

SIMULATION_TEST_F(MutatedRecord, MissingDeferredBytesReserveNoSpaceAfterTheResync) {
  co_await create_file(/*needs_resync=*/true);
  co_await mutate_second_chunk([](Chunk& chunk) { chunk.flags.deferred_bytes = 0; });
  CO_ASSERT_OK(co_await set_resync_paused(cluster.get_connection(), false));
  EXPECT_EQ((co_await get_counts()).deferred_bytes, 0);
}

SIMULATION_TEST_F(MutatedRecord, CheckCorrectsTheCounters) {
  co_await create_file(/*needs_resync=*/false);
  co_await mutate_inode([](Inode& inode) { ++inode.contents.layout.size; });
  EXPECT_THAT(co_await list_violations(), testing::Contains(testing::HasSubstr("of the file counters")));
  EXPECT_THAT(co_await list_violations(),
              testing::Not(testing::Contains(testing::HasSubstr("file counters"))));
}

// /file is the deleted source of a replacement.
SIMULATION_TEST_F(MutatedRecord, TransferToADamagedInodeKeepsItsBlobs) {
  co_await create_file(/*needs_resync=*/false);
  const FileCounts counts = co_await get_counts();
  const InodeId destination_id = make_inode_id(get_shard_id(file_id), 1'000'000);
  co_await mutate_replicas<Inode>(make_key(KeyPrefix::kInode, destination_id), [](Inode&) {});
  co_await mutate_replicas<ChunkTransfer>(
      make_key(FileKey::kTransfer, file_id),
      [&](ChunkTransfer& transfer) { transfer.destination_id = destination_id; });
  CO_ASSERT_OK(co_await admin->get_namespace().unlink({}, kRootInode, "file"));
  const FileCounts later_counts = co_await get_counts();
  EXPECT_EQ(later_counts.file_count, counts.file_count - 1);
  EXPECT_EQ(later_counts.blob_count, counts.blob_count);
}

SIMULATION_TEST_F(MutatedRecord, DirectoryWithAnInvalidPolicyKeepsItsTree) {
  co_await create_file(/*needs_resync=*/false);
  co_await mutate_replicas<Inode>(make_key(KeyPrefix::kInode, kRootInode),
                                  [](Inode& inode) { inode.directory->policy.geometry.data_unit_count = 0; });
  EXPECT_OK(co_await admin->get_file({}, "/file"));
  EXPECT_THAT(co_await list_violations(), testing::ElementsAre(testing::HasSubstr("ridge policy set")));
  CO_ASSERT_OK(co_await admin->set_attributes({}, kRootInode, {.policy = Policy{1, {2, 1}}}));
  co_await expect_recovery();
}

SIMULATION_TEST_F(MutatedRecord, CheckReportsDamagedLinks) {
  co_await create_file(/*needs_resync=*/false);
  const std::vector<Link> links{
      {InodeId{}, "a"}, {InodeId{UINT64_MAX - 1}, "b"}, {file_id, "c"}, {kRootInode, ""}};
  co_await mutate_inode(
      [&](Inode& inode) { inode.links.insert(inode.links.end(), links.begin(), links.end()); });
  EXPECT_THAT(co_await list_violations(),
              testing::Contains(testing::HasSubstr("is recorded only by inode")).Times(links.size()));
}

}  // namespace
}  // namespace ridge
