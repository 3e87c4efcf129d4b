// The chunk writer, the chunk reader and the resync worker against real targets. The layout is in memory.

#include "base/checksum.h"
#include "layout/health.h"
#include "protocol/resync_messages.h"
#include "support/memory_chunk_store.h"
#include "support/simulated_cluster.h"
#include "transfer/chunk_reader.h"
#include "transfer/chunk_writer.h"

namespace ridge {
namespace {

using testing::HasSubstr;

std::string make_random_text(size_t size) {
  std::string text(size, '\0');
  std::ranges::generate(text, [] { return static_cast<char>(get_runtime().get_random()()); });
  return text;
}

class Transfer : public BlobIdSource {
 protected:
  Task<> start(Policy policy, uint32_t storage_count) {
    cluster.emplace(get_simulator(), SimulatedClusterOptions{.storage_count = storage_count});
    CO_ASSERT_OK(co_await cluster->start());
    reader.emplace(cluster->get_connection());
    writer.emplace(cluster->get_connection(), WriteShapeOptions{.resync_buffer_bytes = 0});
    layout = make_file_layout(policy);
  }

  Task<Result<BlobId>> allocate_blob_id() override { co_return BlobId{next_blob_id++}; }
  const ClusterMap& get_map() { return *cluster->get_connection().get_map(); }
  Chunk& get_chunk() { return store.chunks.at(0); }
  Layer& get_layer(uint32_t mirror_id) { return find_copy(get_chunk(), MirrorId{mirror_id})->layers.back(); }
  SimulatedHost& get_host(const BlobRef& blob) {
    return cluster->get_host(get_server_name(get_map(), blob.target_id));
  }

  Task<> write(uint64_t offset, uint64_t size) {
    const std::string text = make_random_text(size);
    contents.resize(std::max(contents.size(), offset + size));
    contents.replace(offset, size, text);
    ChunkUpload upload(*writer, *this);
    CO_ASSERT_OK(co_await upload.store(layout, {0, {{offset, offset + size}}, Bytes::take_string(text)}));
    EXPECT_OK(LayoutEditor(layout, store, get_map()).apply_write({.chunks = {upload.get_write()}}));
  }

  // Runs one task on a server that is up, and commits its result.
  Task<Result<ResyncChunkReply>> resync() {
    const ResyncPlan plan = plan_resync(layout, get_chunk(), get_map(), {});
    const uint32_t id_count = measure_plan(get_chunk(), plan).blob_count + kSpareBlobIdCount;
    const ResyncChunkRequest request{get_map().epoch, get_chunk(), plan,
                                     BlobId{std::exchange(next_blob_id, next_blob_id + id_count)}, id_count};
    const Address address =
        std::ranges::find_if(get_map().targets, [this](const TargetInfo& target) {
          return target.state == TargetState::kUp && get_host({.target_id = target.id}).has_running_process();
        })->address;
    RpcClient server_client(cluster->get_connection_options({.role = Role::kServer}).key);
    RIDGE_CO_ASSIGN(ResyncChunkReply reply, co_await server_client.call(address, kNodeRoute, request));
    RIDGE_CO_TRY(LayoutEditor(layout, store, get_map()).apply_resync(FileLayout(layout), {}, reply.result));
    co_return reply;
  }

  Task<Result<ByteChain>> read(ByteRange range) { return reader->read_chunk(layout, get_chunk(), range); }

  Task<> expect_contents(ByteRange range) {
    CO_ASSERT_ASSIGN(const ByteChain data, co_await read(range));
    EXPECT_TRUE(data.to_string() == contents.substr(range.begin, range.size()));
  }

  Task<> read_from_disk(BlobRef blob) {
    const CheckBlobsRequest request{.blob_ids = {blob.blob_id}, .should_read = true};
    EXPECT_OK(co_await cluster->get_connection().call_target(blob.target_id, request));
  }

  Task<> kill_and_wait(BlobRef blob) {
    get_host(blob).kill();
    CO_ASSERT_TRUE(co_await wait_until([this, blob] { return !is_blob_available(blob, get_map()); }));
  }

  std::optional<SimulatedCluster> cluster;
  std::optional<ChunkReader> reader;
  std::optional<ChunkWriter> writer;
  FileLayout layout;
  MemoryChunkStore store;
  std::string contents;
  // No shard has issued this grant, so the targets keep its blobs.
  uint64_t next_blob_id = to_integer(make_grant_id(ShardId{1}, 1'000'000'000));
};

SIMULATION_TEST_F(Transfer, ReadsThroughParityAfterTheToleratedLosses) {
  co_await start({.geometry = {4, 2}}, 7);
  co_await write(0, 100'001);
  CO_ASSERT_OK(co_await resync());
  CO_ASSERT_TRUE(is_file_protected(layout));
  get_host(get_layer(1).units[0]).kill();
  get_host(get_layer(1).units[3]).pause();
  co_await expect_contents({0, 100'001});
  co_await expect_contents({99'000, 99'007});

  get_host(get_layer(1).parity->units[1]).kill();
  const Result<ByteChain> data = co_await read({0, 10});
  EXPECT_ERROR(data, ErrorCode::kDataUnavailable);
  EXPECT_THAT(data.error().message, HasSubstr(get_server_name(get_map(), get_layer(1).units[0].target_id)));
}

SIMULATION_TEST_F(Transfer, UsesAStaleMirrorOnlyForBytesThatDidNotChange) {
  co_await start({.data_mirror_count = 2}, 4);
  co_await write(0, 30'000);
  CO_ASSERT_OK(co_await resync());
  const BlobRef base = get_layer(1).units.front();
  const BlobRef mirror = get_layer(2).units.front();
  get_host(mirror).pause();
  co_await write(10'000, 100);
  get_host(mirror).resume();
  get_host(base).kill();
  get_host(get_layer(1).units.front()).kill();

  co_await expect_contents({0, 10'000});
  co_await expect_contents({10'100, 30'000});
  const Result<ByteChain> data = co_await read({9'999, 10'001});
  EXPECT_ERROR(data, ErrorCode::kDataUnavailable);
  EXPECT_THAT(data.error().message, HasSubstr("mirror 2 is stale"));
}

SIMULATION_TEST_F(Transfer, NeverRebuildsFromParityOfAnOlderGeneration) {
  co_await start({.geometry = {2, 1}}, 4);
  co_await write(0, 40'000);
  CO_ASSERT_OK(co_await resync());
  const Parity old_parity = *get_layer(1).parity;
  co_await write(0, 40'000);
  // No layout rule allows this combination, so it tests the target's own check.
  get_layer(1).parity = {old_parity.mirror_id, get_unit_set_id(get_layer(1)), old_parity.units};
  get_host(get_layer(1).units[0].target_id == old_parity.units[0].target_id ? get_layer(1).units[1]
                                                                            : get_layer(1).units[0])
      .kill();
  EXPECT_ERROR(co_await read({0, 40'000}), ErrorCode::kDataUnavailable);
}

SIMULATION_TEST_F(Transfer, DetectsParityFromAFaultyEncoder) {
  co_await start({.geometry = {2, 1}}, 4);
  co_await write(0, 40'000);
  CO_ASSERT_OK(co_await resync());
  EXPECT_TRUE((co_await reader->verify_chunk(get_chunk())).empty());
  const Bytes wrong_bytes = Bytes::take_string(make_random_text(get_layer(1).unit_size));
  BlobRef& parity = get_layer(1).parity->units.front();
  parity = {parity.target_id, BlobId{next_blob_id++}, compute_checksum(wrong_bytes.view())};
  CO_ASSERT_OK(co_await cluster->get_connection().call_target(
      parity.target_id, PutBlobRequest{parity.blob_id, parity.checksum, get_unit_set_id(get_layer(1)),
                                       IoClass::kClient, false, 0, wrong_bytes}));

  const std::vector<MirrorFault> faults = co_await reader->verify_chunk(get_chunk());
  CO_ASSERT_EQ(faults.size(), 1);
  EXPECT_EQ(faults.front().mirror_id, MirrorId{2});
  co_await kill_and_wait(get_layer(1).units.front());
  EXPECT_THAT((co_await read({0, 1})).error().message, HasSubstr("write-time checksum"));
  get_layer(1).units.front().is_missing = true;
  CO_ASSERT_ASSIGN(const ResyncChunkReply reply, co_await resync());
  EXPECT_TRUE(reply.result.replacements.empty());
}

SIMULATION_TEST_F(Transfer, RebuildsLostDataAndParityUnitsInOtherDomains) {
  co_await start({.geometry = {3, 2}}, 7);
  co_await write(0, 100'000);
  CO_ASSERT_OK(co_await resync());
  for (BlobRef* blob : {&get_layer(1).units.back(), &get_layer(1).parity->units.back()}) {
    co_await kill_and_wait(*blob);
    blob->is_missing = true;
  }
  CO_ASSERT_ASSIGN(const ResyncChunkReply reply, co_await resync());
  EXPECT_EQ(reply.result.replacements.size(), 2) << reply.failure_reason;
  EXPECT_EQ(assess_chunk(layout, get_chunk(), get_map()).fault_tolerance, 2);
  EXPECT_TRUE((co_await reader->verify_chunk(get_chunk())).empty());
}

SIMULATION_TEST_F(Transfer, RebuildsWithoutTheBusiestSource) {
  co_await start({.geometry = {3, 2}}, 7);
  co_await write(0, 1'000'001);
  CO_ASSERT_OK(co_await resync());
  const BlobRef busy_blob = get_layer(1).units.front();
  get_host(busy_blob).get_disk().set_conditions({.latency = {8s, 8s}});
  TaskGroup slow_reads;
  slow_reads.spawn(read_from_disk(busy_blob));
  co_await sleep_for(100ms);

  for (const bool is_parity : {false, true}) {
    (is_parity ? get_layer(1).parity->units : get_layer(1).units).back().is_missing = true;
    CO_ASSERT_ASSIGN(const ResyncChunkReply reply, co_await resync());
    EXPECT_EQ(reply.result.replacements.size(), 1) << reply.failure_reason;
  }
  // A later read from that disk would have ended after this one.
  EXPECT_EQ(slow_reads.size(), 1);
}

SIMULATION_TEST_F(Transfer, WritesOnTooFewDomainsAndReportsTheFileAsUnprotected) {
  co_await start({.geometry = {4, 2}}, 6);
  // resync() uses the server of the first target.
  for (const uint32_t id : {4, 5, 6}) get_host(BlobRef{TargetId{id}}).kill();
  co_await write(0, 200'000);
  co_await expect_contents({0, 200'000});
  EXPECT_FALSE(is_file_protected(layout));
  CO_ASSERT_OK(co_await resync());
  EXPECT_FALSE(is_file_protected(layout));
}

SIMULATION_TEST_F(Transfer, FoldsSparsePatchesWithoutStoringTheHoles) {
  co_await start({.data_mirror_count = 2, .geometry = {2, 1}}, 3);
  for (const uint64_t offset : {7 * kMiB, 5 * kKiB, 6 * kKiB, 7 * kMiB + 1}) co_await write(offset, 500);
  CO_ASSERT_OK(co_await resync());
  EXPECT_TRUE(is_file_protected(layout));
  for (const SizedBlob& blob : list_blobs(get_chunk())) EXPECT_EQ(blob.size, 501 + kKiB + 500);
  co_await expect_contents({0, contents.size()});
}

}  // namespace
}  // namespace ridge
