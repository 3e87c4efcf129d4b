#include <numeric>

#include "admin/cluster_admin.h"
#include "admin/file_admin.h"
#include "base/checksum.h"
#include "client/stored_chunk.h"
#include "protocol/writer_resync_messages.h"
#include "support/disk_rollback.h"
#include "unit/client/client_fixture.h"

namespace ridge {
namespace {

// Its parity is small enough to be stored on saturated disks too.
constexpr Policy kNarrowParity{.data_mirror_count = 1, .geometry = {4, 1}};

class WriterResync : public ClientFixture {
 public:
  void set_disk_latency(Duration latency) {
    for (const std::string& name : cluster.get_storage_names())
      cluster.get_host(name).get_disk().set_conditions({.latency = {latency, latency}});
  }

  Task<InodeId> put_data(std::string name, Policy policy) {
    const Result<Attributes> attributes =
        co_await client->put_file(root_user, in_root(std::move(name)), to_chain(data), {.policy = policy});
    EXPECT_OK(attributes);
    co_return attributes ? attributes->inode_id : InodeId{};
  }

  Task<Result<InodeId>> write_stream() {
    RIDGE_CO_ASSIGN(OpenFile file, co_await client->open_file(root_user, "/stream", O_WRONLY | O_CREAT));
    for (uint64_t offset = 0; offset < 2 * kChunkSize; offset += data.size())
      RIDGE_CO_TRY(co_await file.write(offset, to_chain(data)));
    RIDGE_CO_TRY(co_await file.close());
    co_return file.get_inode_id();
  }

  // A client's first copy starts after its first put, so it is still being stored when this returns.
  Task<InodeId> put_claimed_file() {
    set_disk_latency(3ms);
    const InodeId inode_id = co_await put_data("claimed", kTwoMirrors);
    EXPECT_FALSE(co_await is_protected(inode_id));
    co_return inode_id;
  }

  Task<Result<std::unique_ptr<Client>>> connect_user(uint32_t user_id) {
    const Identity identity{
        .key_id = user_id, .role = Role::kUser, .user_id = user_id, .group_ids = {user_id}};
    return Client::connect({.connection = cluster.get_connection_options(identity)});
  }

  Task<bool> is_protected(InodeId inode_id) {
    const Result<GetLayoutReply> reply = co_await get_layout(inode_id);
    EXPECT_OK(reply);
    co_return reply&& is_file_protected(*reply->layout);
  }

  Task<> check_mirrors(InodeId inode_id) {
    EXPECT_TRUE(co_await is_protected(inode_id));
    FileAdmin admin(other_client->get_shard_caller(), root_user);
    CO_ASSERT_ASSIGN(const VerifyReport report, co_await admin.verify_mirrors(inode_id));
    EXPECT_TRUE(report.findings.empty());
  }

  Task<uint64_t> count_server_tasks() {
    const Result<ShardStatus> status = co_await get_file_status(cluster.get_connection());
    EXPECT_OK(status);
    co_return status ? status->statistics.completed_task_count : 0;
  }

  const std::string data = make_random_data(100'000);
};

SIMULATION_TEST_F(WriterResync, ProtectsPutsAndOpenFilesWithoutServerTasks) {
  CO_ASSERT_OK(co_await start(kNarrowParity));
  std::vector<InodeId> inode_ids;
  for (int round = 0; round < 5; ++round) {
    for (const Policy& policy : {kTwoMirrors, kParity, Policy{.data_mirror_count = 2, .geometry = {2, 1}}})
      inode_ids.push_back(co_await put_data(std::to_string(inode_ids.size()), policy));
  }
  CO_ASSERT_ASSIGN(const InodeId stream_id, co_await write_stream());
  inode_ids.push_back(stream_id);

  co_await sleep_for(1s);
  for (const InodeId inode_id : inode_ids) co_await check_mirrors(inode_id);
  EXPECT_EQ(co_await count_server_tasks(), 0U);
  EXPECT_OK(co_await check_consistency());
  // The exposure statistics include the files that were never stale.
  CO_ASSERT_ASSIGN(const ShardStatus status, co_await get_file_status(cluster.get_connection()));
  const auto& counts = status.statistics.exposure.counts;
  EXPECT_GE(std::reduce(counts.begin(), counts.end()), inode_ids.size());
}

SIMULATION_TEST_F(WriterResync, ProtectsAStreamWithWideParityOnceItsWindowHasGrown) {
  CO_ASSERT_OK(co_await start(kParity));
  // The window grows by a quarter of each put but the first, which then covers the parity of one more chunk.
  for (int index = 0; index < 3; ++index) {
    CO_ASSERT_OK(co_await client->put_file(root_user, in_root(std::to_string(index)),
                                           to_chain(make_random_data(kChunkSize))));
    CO_ASSERT_OK(co_await wait_until_protected());
  }
  CO_ASSERT_ASSIGN(const InodeId inode_id, co_await write_stream());
  co_await sleep_for(1s);
  co_await check_mirrors(inode_id);
  EXPECT_EQ(co_await count_server_tasks(), 0U);
}

SIMULATION_TEST_F(WriterResync, FinishesAfterTheSaveHasReturned) {
  CO_ASSERT_OK(co_await start());
  const InodeId inode_id = co_await put_claimed_file();
  EXPECT_OK(co_await client->close());
  co_await check_mirrors(inode_id);
  EXPECT_EQ(co_await count_server_tasks(), 0U);
}

SIMULATION_TEST_F(WriterResync, SmallFileWaitsForACopyThatIsFarFasterThanACommit) {
  CO_ASSERT_OK(co_await start());
  for (const std::string& name : cluster.get_meta_names())
    cluster.get_host(name).get_disk().set_conditions({.latency = {50ms, 50ms}});
  for (const std::string& name : cluster.get_storage_names())
    cluster.get_host(name).get_disk().set_conditions({.latency = {100us, 2ms}});
  co_await put_data("first", kTwoMirrors);
  co_await sleep_for(200ms);
  const auto count_late_commits = [this] {
    auto counts = client->get_shard_caller().get_request_counts();
    return counts[CommitRedundancyRequest::kMethod];
  };
  const uint64_t initial_count = count_late_commits();
  for (int index = 0; index < 20; ++index) co_await put_data(std::to_string(index), kTwoMirrors);
  co_await sleep_for(1s);
  EXPECT_EQ(count_late_commits(), initial_count);
}

SIMULATION_TEST_F(WriterResync, ShardTakesOverFromADeadWriter) {
  CO_ASSERT_OK(co_await start());
  const InodeId inode_id = co_await put_claimed_file();
  client.reset();
  co_await sleep_for(FileOptions().claim_timeout + 1s);
  co_await check_mirrors(inode_id);
  EXPECT_EQ(co_await count_server_tasks(), 1U);
}

SIMULATION_TEST_F(WriterResync, KeepsItsClaimWhileItsCopyWaitsForADisk) {
  CO_ASSERT_OK(co_await start());
  set_disk_latency(3ms);
  for (const TargetInfo& target : std::vector(client->get_connection().get_map()->targets))
    CO_ASSERT_OK(co_await client->get_connection().call_target(target.id, GetTargetLoadRequest{}));
  // The copy starts after the first one is durable, and arrives 100 ms later.
  simulator.get_network().set_latency({100ms, 100ms});
  co_await put_data("opens the connections", kTwoMirrors);
  co_await sleep_for(5s);
  TaskGroup tasks;
  std::optional<InodeId> inode_id;
  tasks.spawn(store_result(put_data("a", kTwoMirrors), inode_id));
  co_await sleep_for(250ms);
  set_disk_latency(2s);
  co_await sleep_for(20s);
  set_disk_latency(3ms);
  co_await check_mirrors(*inode_id);
  EXPECT_EQ(co_await count_server_tasks(), 0U);
}

SIMULATION_TEST_F(WriterResync, CommitsNothingWhileResyncIsPaused) {
  CO_ASSERT_OK(co_await start());
  std::vector<InodeId> inode_ids{co_await put_claimed_file()};
  CO_ASSERT_OK(co_await set_resync_paused(cluster.get_connection(), true));
  // This client has not learned of the pause, so the parity of most of these is in their commits.
  std::vector<Task<InodeId>> puts;
  for (const char* name : {"a", "b", "c", "d", "e"}) puts.push_back(put_data(name, kNarrowParity));
  std::ranges::copy(co_await when_all(std::move(puts)), std::back_inserter(inode_ids));
  co_await sleep_for(20s);
  for (const InodeId inode_id : inode_ids) EXPECT_FALSE(co_await is_protected(inode_id));

  CO_ASSERT_OK(co_await set_resync_paused(cluster.get_connection(), false));
  CO_ASSERT_OK(co_await wait_until_protected());
  for (const InodeId inode_id : inode_ids) co_await check_mirrors(inode_id);
  EXPECT_OK(co_await check_consistency());

  co_await put_data("learns of the resume", kNarrowParity);
  co_await sleep_for(1s);
  const uint64_t task_count = co_await count_server_tasks();
  co_await put_data("later", kNarrowParity);
  CO_ASSERT_OK(co_await wait_until_protected());
  EXPECT_EQ(co_await count_server_tasks(), task_count);
}

SIMULATION_TEST_F(WriterResync, LeavesCopiesToTheServersOnSaturatedDisks) {
  CO_ASSERT_OK(co_await start());
  set_disk_latency(50ms);
  for (const char* name : {"a", "b"}) co_await put_data(name, kTwoMirrors);
  co_await put_data("c", kNarrowParity);
  CO_ASSERT_OK(co_await wait_until_protected());
  EXPECT_EQ(co_await count_server_tasks(), 2U);
}

SIMULATION_TEST_F(WriterResync, LeavesCopiesToTheServersOnASaturatedLink) {
  CO_ASSERT_OK(co_await start());
  simulator.get_network().set_send_rate(simulator.get_executing_host()->get_name(), 10 * kMiB);
  CO_ASSERT_OK(co_await client->put_file(root_user, "/a", to_chain(make_random_data(kMiB))));
  CO_ASSERT_OK(co_await wait_until_protected());
  EXPECT_EQ(co_await count_server_tasks(), 1U);
}

SIMULATION_TEST_F(WriterResync, StartsOnlyAFewCopiesOfASuddenBurst) {
  CO_ASSERT_OK(co_await start());
  set_disk_latency(1ms);
  CO_ASSERT_OK(co_await client->put_file(root_user, "/a", to_chain(make_random_data(4 * kChunkSize))));
  CO_ASSERT_OK(co_await wait_until_protected());
  EXPECT_THAT(co_await count_server_tasks(), testing::AllOf(testing::Gt(0U), testing::Lt(4U)));
}

SIMULATION_TEST_F(WriterResync, LeavesEverythingToTheServersWithoutMemory) {
  CO_ASSERT_OK(co_await start());
  ConnectionOptions options = cluster.get_connection_options();
  options.write_shape.resync_buffer_bytes = data.size() / 5;
  CO_ASSERT_ASSIGN(client, co_await Client::connect({.connection = options}));
  co_await put_data("a", kNarrowParity);
  CO_ASSERT_OK(co_await wait_until_protected());
  EXPECT_EQ(co_await count_server_tasks(), 1U);
}

SIMULATION_TEST_F(WriterResync, ProtectsTheFilesOfAUserKeyWithoutServerTasks) {
  CO_ASSERT_OK(co_await start());
  CO_ASSERT_OK(co_await client->set_attributes(root_user, kRootInode, {.mode = 0777}));
  CO_ASSERT_ASSIGN(client, co_await connect_user(1001));
  const InodeId claimed_id = co_await put_claimed_file();
  const InodeId parity_id = co_await put_data("parity", kNarrowParity);
  co_await sleep_for(1s);
  for (const InodeId inode_id : {claimed_id, parity_id}) co_await check_mirrors(inode_id);
  EXPECT_EQ(co_await count_server_tasks(), 0U);
}

// Stores chunks as a writer does, and lets the test change what is sent to the shard.
class FaultyWriter : public WriterResync {
 public:
  Task<Result<ChunkWrite>> store_with_redundancy(std::string_view bytes, Policy policy) {
    if (!writer) {
      writer.emplace(client->get_connection(), WriteShapeOptions{.immediate_above_bytes = 0});
      grants.emplace(client->get_shard_caller(), get_shard_id(kRootInode));
    }
    StoredChunk chunk(*grants, *writer);
    RIDGE_CO_TRY(
        co_await chunk.upload.store(make_file_layout(policy), {0, {{0, bytes.size()}}, to_chain(bytes)}));
    co_return chunk.upload.get_write();
  }

  // Stores `bytes` on the target of `blob`, which then names them.
  Task<Result<BlobReceipt>> replace_blob(BlobRef& blob, std::string_view bytes, uint64_t unit_set_id = 0) {
    GrantedBlobIds blob_ids(*grants);
    RIDGE_CO_ASSIGN(blob.blob_id, co_await blob_ids.allocate_blob_id());
    blob.checksum = compute_checksum(bytes);
    last_put = {.blob_id = blob.blob_id,
                .checksum = blob.checksum,
                .unit_set_id = unit_set_id,
                .data = to_chain(bytes),
                .capability = blob_ids.get_write_capability(blob.blob_id),
                .needs_fingerprint = unit_set_id != 0};
    RIDGE_CO_ASSIGN(const PutBlobReply reply,
                    co_await client->get_connection().call_target(blob.target_id, last_put));
    co_return reply.receipt;
  }

  // Returns a write with kNarrowParity whose receipts are all valid.
  Task<Result<ChunkWrite>> store_with_wrong_parity() {
    RIDGE_CO_ASSIGN(ChunkWrite write, co_await store_with_redundancy(data, kNarrowParity));
    Parity& parity = *write.layer.parity;
    RIDGE_CO_ASSIGN(write.receipts.back(),
                    co_await replace_blob(parity.units.back(), make_random_data(write.layer.unit_size),
                                          parity.unit_set_id));
    co_return write;
  }

  Task<Result<InodeId>> commit_first_copy(ChunkWrite write) {
    write.remove_redundancy();
    write.redundancy_mode = RedundancyMode::kClaimed;
    return commit_write(std::move(write));
  }

  Task<Result<InodeId>> commit_write(ChunkWrite write) {
    CreateRequest request{.directory_id = kRootInode,
                          .name = "a",
                          .create_mode = CreateMode::kOpenExisting,
                          .open = {.access = kWriteAccess},
                          .contents = FileWrite{.chunks = {write}}};
    RIDGE_CO_ASSIGN(const InodeReply reply, co_await client->get_namespace().create(std::move(request)));
    co_return reply.attributes.inode_id;
  }

  Task<> commit_redundancy(InodeId inode_id, ChunkWrite write) {
    const CommitRedundancyRequest request{.chunks = {{inode_id, std::move(write)}}};
    EXPECT_OK(co_await client->get_shard_caller().call_read(get_shard_id(inode_id), request));
  }

  std::optional<ChunkWriter> writer;
  std::optional<GrantPool> grants;
  PutBlobRequest last_put;
};

SIMULATION_TEST_F(FaultyWriter, CannotAttachACopyThatARolledBackDiskLacks) {
  CO_ASSERT_OK(co_await start());
  StorageSnapshots snapshots = take_storage_snapshots(cluster);
  CO_ASSERT_ASSIGN(const ChunkWrite write, co_await store_with_redundancy(data, kTwoMirrors));
  const std::string server_name(
      get_server_name(*client->get_connection().get_map(), write.extra_layers.at(0).units.at(0).target_id));
  std::erase_if(snapshots, [&](const auto& entry) { return entry.first != server_name; });
  CO_ASSERT_OK(co_await roll_back_storage(cluster, std::move(snapshots)));
  CO_ASSERT_ASSIGN(const InodeId inode_id, co_await commit_first_copy(write));
  co_await commit_redundancy(inode_id, write);
  CO_ASSERT_OK(co_await wait_until_protected());
  EXPECT_EQ(co_await count_server_tasks(), 1U);
  co_await check_mirrors(inode_id);
}

SIMULATION_TEST_F(FaultyWriter, CannotAttachOtherContentsOrTheBlobsOfAnotherFile) {
  CO_ASSERT_OK(co_await start());
  const InodeId other_inode_id = co_await put_data("other", kTwoMirrors);
  CO_ASSERT_ASSIGN(const GetLayoutReply other_file, co_await get_layout(other_inode_id));
  CO_ASSERT_ASSIGN(const ChunkWrite write, co_await store_with_redundancy(data, kTwoMirrors));
  CO_ASSERT_ASSIGN(const ChunkWrite wrong_write,
                   co_await store_with_redundancy(make_random_data(data.size()), kTwoMirrors));
  CO_ASSERT_ASSIGN(const InodeId inode_id, co_await commit_first_copy(write));

  const CommitRedundancyRequest request{
      .chunks = {{inode_id, wrong_write},
                 {inode_id,
                  {.layer = write.layer,
                   .extra_layers = {wrong_write.layer},
                   .receipts = {write.receipts[0], wrong_write.receipts[0]}}},
                 {inode_id,
                  {.layer = write.layer, .extra_layers = other_file.chunks.front().copies.front().layers}}}};
  CO_ASSERT_OK(co_await client->get_shard_caller().call_read(get_shard_id(inode_id), request));
  CO_ASSERT_OK(co_await wait_until_protected());
  EXPECT_EQ(co_await count_server_tasks(), 1U);
  co_await sleep_for(30s);
  for (const InodeId id : {inode_id, other_inode_id}) co_await check_mirrors(id);
  EXPECT_OK(co_await check_consistency());
}

SIMULATION_TEST_F(FaultyWriter, ServersReplaceWrongParityFromBackgroundStores) {
  CO_ASSERT_OK(co_await start(kNarrowParity));
  uint64_t task_count = 0;
  ChunkWrite write;
  for (const bool is_in_commit : {false, true}) {
    CO_ASSERT_ASSIGN(write, co_await store_with_wrong_parity());
    write.redundancy_mode = RedundancyMode::kOptional;
    Task<Result<InodeId>> commit = is_in_commit ? commit_write(write) : commit_first_copy(write);
    CO_ASSERT_ASSIGN(const InodeId inode_id, co_await commit);
    if (!is_in_commit) co_await commit_redundancy(inode_id, write);
    CO_ASSERT_OK(co_await wait_until_protected());
    co_await check_mirrors(inode_id);
    EXPECT_EQ(co_await count_server_tasks(), ++task_count);
  }
  cluster.get_host(get_server_name(*cluster.get_connection().get_map(), write.layer.units[0].target_id))
      .kill();
  EXPECT_TRUE(has_bytes(co_await other_client->get_file(root_user, "/a"), data));
}

SIMULATION_TEST_F(FaultyWriter, CannotCommitWrongParityThatIsRequired) {
  CO_ASSERT_OK(co_await start(kNarrowParity));
  CO_ASSERT_ASSIGN(const ChunkWrite write, co_await store_with_wrong_parity());
  EXPECT_ERROR(co_await commit_write(write), ErrorCode::kConflict);
}

SIMULATION_TEST_F(FaultyWriter, CannotCommitABlobUnlessItWasStoredAsDescribed) {
  CO_ASSERT_OK(co_await start());
  CO_ASSERT_ASSIGN(const ChunkWrite write, co_await store_with_redundancy(data, kTwoMirrors));
  const std::vector<void (*)(ChunkWrite&)> defects = {
      [](ChunkWrite& faulty) { faulty.receipts.pop_back(); },
      [](ChunkWrite& faulty) { faulty.receipts.front().back() ^= 1; },
      [](ChunkWrite& faulty) { faulty.layer.units[0].checksum = ++faulty.extra_layers[0].units[0].checksum; },
      [](ChunkWrite& faulty) {
        std::swap(faulty.layer.units[0].target_id, faulty.extra_layers[0].units[0].target_id);
      },
      [](ChunkWrite& faulty) {
        BlobId& blob_id = faulty.extra_layers[0].units[0].blob_id;
        blob_id = make_blob_id(get_grant_id(blob_id), kBlobsPerGrant - 1);
      },
      [](ChunkWrite& faulty) {
        faulty.remove_redundancy();
        faulty.layer.ranges.front().end = --faulty.layer.unit_size;
      }};
  for (const auto add_defect : defects) {
    ChunkWrite faulty_write = write;
    add_defect(faulty_write);
    EXPECT_ERROR(co_await commit_write(faulty_write), ErrorCode::kInvalidArgument);
  }
  EXPECT_OK(co_await commit_write(write));
}

SIMULATION_TEST_F(FaultyWriter, CopiesThatAreCutDifferentlyMustHaveTheSameBytes) {
  CO_ASSERT_OK(co_await start());
  for (const std::string& bytes : {make_random_data(data.size()), data}) {
    CO_ASSERT_ASSIGN(ChunkWrite write, co_await store_with_redundancy(data, kNarrowParity));
    CO_ASSERT_ASSIGN(const ChunkWrite copy,
                     co_await store_with_redundancy(bytes, {.data_mirror_count = 1, .geometry = {3, 1}}));
    write.extra_layers = {copy.layer};
    std::ranges::copy(copy.receipts, std::back_inserter(write.receipts));
    if (bytes == data)
      EXPECT_OK(co_await commit_write(write));
    else
      EXPECT_ERROR(co_await commit_write(write), ErrorCode::kConflict);
  }
}

SIMULATION_TEST_F(FaultyWriter, UserKeyCannotPassOtherBytesWithTheSameChecksum) {
  CO_ASSERT_OK(co_await start());
  CO_ASSERT_ASSIGN(client, co_await Client::connect({.connection = cluster.get_connection_options(
                                                         {.role = Role::kUser, .group_ids = {0}})}));
  std::string other_data = data;
  constexpr std::string_view kCrcPolynomial = "\xf1\x76\xec\x05\x01";
  std::ranges::transform(kCrcPolynomial, other_data, other_data.begin(), std::bit_xor<char>());
  CO_ASSERT_EQ(compute_checksum(other_data), compute_checksum(data));

  CO_ASSERT_ASSIGN(ChunkWrite write, co_await store_with_redundancy(data, kTwoMirrors));
  BlobRef& copy = write.extra_layers[0].units[0];
  CO_ASSERT_ASSIGN(write.receipts.back(), co_await replace_blob(copy, other_data));
  EXPECT_ERROR(co_await commit_write(write), ErrorCode::kConflict);
  last_put.data = to_chain(data);
  EXPECT_ERROR(co_await client->get_connection().call_target(copy.target_id, last_put),
               ErrorCode::kAlreadyExists);
}

SIMULATION_TEST_F(FaultyWriter, UserKeyCannotEndTheClaimOrUseTheSessionOfAnother) {
  CO_ASSERT_OK(co_await start());
  CO_ASSERT_ASSIGN(const auto user, co_await connect_user(1001));
  CO_ASSERT_ASSIGN(const ChunkWrite write, co_await store_with_redundancy(data, kTwoMirrors));
  CO_ASSERT_ASSIGN(const InodeId inode_id, co_await commit_first_copy(write));
  const ShardId shard_id = get_shard_id(inode_id);
  CommitRedundancyRequest request{.chunks = {{inode_id, write}}};
  CO_ASSERT_OK(co_await user->get_shard_caller().call_read(shard_id, request));
  request.header.session_id = client->get_shard_caller().get_session_id();
  EXPECT_ERROR(co_await user->get_connection().call_shard(shard_id, request), ErrorCode::kPermissionDenied);
  co_await sleep_for(FileOptions().claim_timeout / 2);
  EXPECT_FALSE(co_await is_protected(inode_id));

  co_await commit_redundancy(inode_id, write);
  co_await check_mirrors(inode_id);
  EXPECT_EQ(co_await count_server_tasks(), 0U);
}

SIMULATION_TEST_F(FaultyWriter, CannotRenewItsClaimForEver) {
  CO_ASSERT_OK(co_await start());
  CO_ASSERT_ASSIGN(const ChunkWrite write, co_await store_with_redundancy(data, kTwoMirrors));
  CO_ASSERT_ASSIGN(const InodeId inode_id, co_await commit_first_copy(write));
  for (const TimePoint end_time = get_time() + 2 * kMaxClaimAge; get_time() < end_time;
       co_await sleep_for(500ms)) {
    CO_ASSERT_OK(co_await client->get_shard_caller().call_read(
        get_shard_id(inode_id), CommitRedundancyRequest{.renewed_inode_ids = {inode_id}}));
  }
  co_await check_mirrors(inode_id);
}

}  // namespace
}  // namespace ridge
