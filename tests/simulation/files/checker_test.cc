// Plants damage in a shard's keys, and requires ShardChecker to report it.

#include "base/checksum.h"
#include "meta/files/file_edit.h"
#include "meta/files/repair/shard_checker.h"
#include "meta/files/writes/failed_save_service.h"
#include "protocol/storage_messages.h"
#include "simulation/files/file_cluster.h"
#include "support/memory_leadership.h"

namespace ridge {
namespace {

class Checker : public FileCluster {
 protected:
  static constexpr InodeId kFileId = make_inode_id(ShardId{1}, 1000);

  // Stores a stale file in a closed grant.
  Task<> store_file(ChunkIndex chunk_count = 2) {
    Shard shard(store, get_connection(), {}, {});
    FileState state(shard, store, {});
    const SessionId session_id{1};
    const GrantId grant_id = state.grants.open_grant(store, session_id).value();
    FileWrite write;
    std::vector<BlobRef> blobs;
    for (ChunkIndex index = 0; index < chunk_count; ++index) {
      const BlobRef& blob =
          blobs.emplace_back(TargetId{1}, make_blob_id(grant_id, index), compute_checksum("data"));
      const PutBlobRequest request{
          .blob_id = blob.blob_id, .checksum = blob.checksum, .data = Bytes::copy_from("data")};
      CO_ASSERT_OK(co_await get_connection().call_target(blob.target_id, request));
      write.chunks.push_back({index, {.ranges = {{0, 4}}, .unit_size = 4, .units = {blob}}});
    }
    Inode inode{.id = kFileId};
    FileEdit edit(state, store, inode);
    inode.contents.layout = make_file_layout(kTwoMirrors);
    CO_ASSERT_OK(edit.get_editor().apply_write(write));
    state.claim_blobs(store, blobs);
    edit.finish_and_store();
    state.grants.close_grant(store, session_id, grant_id);
    state.target_index.continue_build(store);
    state.flush(store);
  }

  Task<std::vector<std::string>> find_violations() {
    Shard shard(store, get_connection(), {}, {});
    FileState state(shard, store, {});
    const CheckShardReply reply = (co_await ShardChecker(state).continue_check({})).value();
    EXPECT_TRUE(reply.is_finished);
    co_return reply.violations;
  }

  MemoryLeadership store;
};

SIMULATION_TEST_F(Checker, AnIndexOfFormatVersion1FindsItsChunksBeforeAndAfterItsConversion) {
  co_await start_cluster();
  co_await store_file();
  store.values.erase(make_key(FileKey::kIndexBuildCursor));
  for (const ChunkGroup group : {get_chunk_group(kFileId, 0), get_chunk_group(kFileId, 1)}) {
    store.values.erase(TargetIndex::make_target_key(TargetId{1}, group));
    store.values.at(make_key(FileKey::kTargetGroup, group.first_inode_id, group.first_chunk_index)) =
        encode(TargetCounts{{TargetId{1}}, {1}});
  }
  for (const bool is_converted : {false, true}) {
    EXPECT_THAT(co_await find_violations(), testing::IsEmpty());
    Shard shard(store, get_connection(), {}, {});
    FileState state(shard, store, {});
    EXPECT_EQ(state.target_index.is_complete(), is_converted);
    std::string cursor;
    EXPECT_EQ(state.scan_target_chunks(store, {TargetId{1}}, cursor).size(), 2);
    if (!is_converted) state.target_index.continue_build(store);
  }
}

SIMULATION_TEST_F(Checker, ChecksALargeFileInSeveralTransactions) {
  constexpr ChunkIndex kChunkCount = 4000;
  co_await start_cluster();
  co_await store_file(kChunkCount);
  store.max_scanned_key_count = 0;
  EXPECT_THAT(co_await find_violations(), testing::IsEmpty());
  EXPECT_LT(store.max_scanned_key_count, kChunkCount);
  store.values.erase(make_key(FileKey::kChunk, kFileId, kChunkCount / 2));
  const std::vector<std::string> violations = co_await find_violations();
  for (const char* text : {"stored chunks", "work index", "target index", "file counters"})
    EXPECT_THAT(violations, testing::Contains(testing::HasSubstr(text)));
}

SIMULATION_TEST_F(Checker, FindsEachMissingAndEachStrayKey) {
  co_await start_cluster();
  co_await store_file();
  EXPECT_THAT(co_await find_violations(), testing::IsEmpty());
  const auto intact_values = store.values;
  const auto expect_violation = [](const std::vector<std::string>& violations, const char* text) {
    EXPECT_THAT(violations, testing::Contains(testing::HasSubstr(text)));
  };

  using enum FileKey;
  for (const auto& [prefix, text] : {std::pair(kChunk, "stored chunks"),
                                     {kChunkWork, "work index"},
                                     {kQueueEntry, "resync queue"},
                                     {kTargetGroup, "target index"},
                                     {kGroupOfTarget, "target index"},
                                     {kGrant, "grant does not keep"},
                                     {kTotals, "file counters"}}) {
    store.values = intact_values;
    store.values.erase(store.values.lower_bound(make_key(prefix)));
    expect_violation(co_await find_violations(), text);
  }

  const InodeId other_id{to_integer(kFileId) + 1};
  const auto copy_first_value = [&](FileKey prefix) {
    return intact_values.lower_bound(make_key(prefix))->second;
  };
  for (const auto& [key, value, text] :
       {std::tuple(make_key(kChunk, other_id, ChunkIndex{1}), copy_first_value(kChunk), "chunk keys"),
        {make_key(kChunkWork, other_id, ChunkIndex{1}), "", "work index"},
        {ResyncQueue::make_entry_key({.position = 1}), make_key(kFileId), "unreferenced key"},
        {make_key(kTruncatedFile, SessionId{1}, kFileId), "", "unreferenced key"},
        {make_key(kGrant, make_grant_id(ShardId{1}, 9)), copy_first_value(kGrant),
         "the grants keep 4 blobs"}}) {
    store.values = intact_values;
    store.values[key] = value;
    expect_violation(co_await find_violations(), text);
  }
}

SIMULATION_TEST_F(Checker, SaveLogOfFormatVersion4IsErasedInSteps) {
  co_await start_cluster();
  co_await store_file();
  Shard shard(store, get_connection(), {}, {});
  FileState state(shard, store, {});
  const auto expected_values = store.values;
  for (uint64_t index = 0; index < 2000; ++index) {
    store.put(make_key(FileKey::kLoggedSave, kFileId, index), "ranges");
    store.put(make_key(FileKey::kSavePosition, index), "key");
  }
  store.put(make_key(FileKey::kSaveLogBounds), "bounds");
  const FailedSaveService service(state);
  co_await sleep_for(1s);
  EXPECT_TRUE(store.values == expected_values);
  EXPECT_LT(store.max_scanned_key_count, 2000);
}

}  // namespace
}  // namespace ridge
