#include <absl/strings/str_split.h>

#include "admin/cluster_admin.h"
#include "unit/client/client_fixture.h"

namespace ridge {
namespace {

using OpenFiles = ClientFixture;
constexpr int kCreateFlags = O_RDWR | O_CREAT;

Task<Status> write_interleaved_records(Client& client, std::string_view data, size_t rank,
                                       size_t rank_count) {
  constexpr size_t kRecordSize = 47'001;
  RIDGE_CO_ASSIGN(OpenFile file, co_await client.open_file({}, in_root("shared"), kCreateFlags));
  for (size_t offset = rank * kRecordSize; offset < data.size(); offset += rank_count * kRecordSize) {
    RIDGE_CO_TRY(co_await file.write(offset, to_chain(data.substr(offset, kRecordSize))));
    if (get_runtime().get_random()() % 16 == 0) RIDGE_CO_TRY(co_await file.sync());
  }
  co_return co_await file.close();
}

// Each record is one letter, repeated, then its number and a newline.
Task<Status> append_records(Client& client, char letter, int record_count) {
  RIDGE_CO_ASSIGN(OpenFile file, co_await client.open_file({}, in_root("log"), O_WRONLY | O_CREAT));
  for (int index = 0; index < record_count; ++index) {
    const size_t length = 1 + get_runtime().get_random()() % (index % 10 == 0 ? 3 * kMiB : 100);
    RIDGE_CO_TRY(co_await file.append(to_chain(fmt::format("{}{}\n", std::string(length, letter), index))));
    if (index % 3 == 0) RIDGE_CO_TRY(co_await file.sync());
  }
  co_return co_await file.close();
}

SIMULATION_TEST_F(OpenFiles, HandlesOfOneClientShareBufferedWrites) {
  CO_ASSERT_OK(co_await start());
  CO_ASSERT_ASSIGN(OpenFile writer,
                   co_await client->open_file(root_user, in_root("a"), O_WRONLY | O_CREAT, 0444));
  CO_ASSERT_ASSIGN(OpenFile reader, co_await client->open_file(root_user, writer.get_inode_id(), O_RDONLY));
  CO_ASSERT_ASSIGN(OpenFile remote_reader, co_await other_client->open_file(root_user, "/a", O_RDONLY));
  CO_ASSERT_OK(co_await writer.write(2, to_chain("cd")));
  const std::string expected("\0\0cd", 4);
  EXPECT_TRUE(has_bytes(co_await reader.read(0, 100), expected));
  EXPECT_TRUE(has_bytes(co_await remote_reader.read(0, 100), ""));

  CO_ASSERT_ASSIGN(InodeReply old_reply,
                   co_await client->get_namespace().get_inode(root_user, writer.get_inode_id()));
  CO_ASSERT_OK(co_await writer.append(to_chain("ef")));
  EXPECT_EQ(reader.get_cached_attributes().size, 6);
  CO_ASSERT_OK(co_await reader.sync());
  client->apply_buffered_writes(old_reply.attributes);
  EXPECT_EQ(old_reply.attributes.size, 6);
  EXPECT_TRUE(has_bytes(co_await remote_reader.read(0, 100), expected + "ef"));
  EXPECT_ERROR(co_await writer.read(0, 1), ErrorCode::kPermissionDenied);
  EXPECT_ERROR(co_await reader.write(0, to_chain("x")), ErrorCode::kPermissionDenied);
  EXPECT_ERROR(co_await writer.write(kMaxFileSize, to_chain("x")), ErrorCode::kTooLarge);
}

SIMULATION_TEST_F(OpenFiles, CreatorWritesFileWithReadOnlyMode) {
  const Credentials user{.user_id = 7, .group_id = 7};
  CO_ASSERT_OK(co_await start());
  CO_ASSERT_ASSIGN(OpenFile file, co_await client->open_file(user, in_root("a"), kCreateFlags, 0444));
  CO_ASSERT_OK(co_await file.write(0, to_chain("data!")));
  CO_ASSERT_OK(co_await file.truncate(4));
  CO_ASSERT_OK(co_await file.close());
  EXPECT_ERROR(co_await client->open_file(user, in_root("a"), O_WRONLY), ErrorCode::kPermissionDenied);
  EXPECT_ERROR(co_await client->put_file(user, in_root("a"), to_chain("x")), ErrorCode::kPermissionDenied);
  EXPECT_TRUE(has_bytes(co_await other_client->get_file(user, in_root("a")), "data"));
}

SIMULATION_TEST_F(OpenFiles, ReadAheadNeverReturnsOldBytes) {
  CO_ASSERT_OK(co_await start(kParity));
  std::string data = make_random_data(2 * kChunkSize + 777);
  CO_ASSERT_OK(co_await client->put_file(root_user, in_root("a"), to_chain(data)));
  CO_ASSERT_ASSIGN(OpenFile reader, co_await client->open_file(root_user, in_root("a"), O_RDONLY));
  CO_ASSERT_ASSIGN(OpenFile writer, co_await other_client->open_file(root_user, in_root("a"), O_WRONLY));
  constexpr uint64_t kReadSize = 700'001;
  for (uint64_t offset = 0, step = 0; offset < data.size(); offset += kReadSize, ++step) {
    if (step % 4 == 2) {
      data.replace(offset + 5, 3, "new");
      CO_ASSERT_OK(co_await writer.write(offset + 5, to_chain("new")));
      CO_ASSERT_OK(co_await writer.sync());
    } else if (step % 8 == 7) {
      data.replace(offset + 9, 50, 50, '\0');
      CO_ASSERT_OK(co_await writer.punch_hole({offset + 9, offset + 59}));
    }
    CO_ASSERT_TRUE(has_bytes(co_await reader.read(offset, kReadSize), data.substr(offset, kReadSize)));
    co_await sleep_for(50ms);
  }
}

SIMULATION_TEST_F(OpenFiles, ManyClientsWriteUnalignedRecordsOfOneFile) {
  constexpr size_t kRankCount = 6;
  CO_ASSERT_OK(co_await start(kParity));
  const std::string data = make_random_data(2 * kChunkSize + 12345);
  std::vector<std::unique_ptr<Client>> clients(kRankCount);
  std::vector<Task<Status>> tasks;
  for (size_t rank = 0; rank < kRankCount; ++rank) {
    CO_ASSERT_ASSIGN(clients[rank], co_await connect_client());
    tasks.push_back(write_interleaved_records(*clients[rank], data, rank, kRankCount));
  }
  for (const Status& status : co_await when_all(std::move(tasks))) EXPECT_OK(status);
  EXPECT_TRUE(has_bytes(co_await client->get_file(root_user, in_root("shared")), data));
  CO_ASSERT_OK(co_await wait_until_protected());
  EXPECT_TRUE(has_bytes(co_await client->get_file(root_user, in_root("shared")), data));
}

SIMULATION_TEST_F(OpenFiles, ConcurrentAppendsAreWholeAndOrdered) {
  constexpr int kRecordCount = 50;
  CO_ASSERT_OK(co_await start());
  std::vector<Task<Status>> tasks;
  for (const char letter : {'a', 'b', 'c', 'd'}) {
    tasks.push_back(append_records(letter < 'c' ? *client : *other_client, letter, kRecordCount));
  }
  for (const Status& status : co_await when_all(std::move(tasks))) EXPECT_OK(status);
  CO_ASSERT_ASSIGN(const FileContents contents, co_await client->get_file(root_user, in_root("log")));
  CO_ASSERT_GT(contents.data.size(), 2 * kChunkSize);
  std::map<char, int> record_counts;
  const std::string text = contents.data.to_string();
  for (const absl::string_view line : absl::StrSplit(text, '\n', absl::SkipEmpty())) {
    CO_ASSERT_EQ(std::string(line.substr(line.find_first_not_of(line[0]), 20)),
                 std::to_string(record_counts[line[0]]++));
  }
  EXPECT_THAT(record_counts,
              testing::AllOf(testing::SizeIs(4), testing::Each(testing::Pair(testing::_, kRecordCount))));
}

SIMULATION_TEST_F(OpenFiles, SparseFileCostsOnlyItsData) {
  constexpr uint64_t kSize = 10 * kTiB;
  constexpr uint64_t kMiddle = 5 * kTiB - 2;
  CO_ASSERT_OK(co_await start(kParity));
  CO_ASSERT_ASSIGN(OpenFile file, co_await client->open_file(root_user, in_root("a"), kCreateFlags));
  CO_ASSERT_OK(co_await file.truncate(kSize));
  CO_ASSERT_OK(co_await file.write(kMiddle, to_chain("data")));
  const auto expect_seek = [](const Result<std::optional<uint64_t>>& result,
                              std::optional<uint64_t> expected) {
    ASSERT_OK(result);
    EXPECT_EQ(*result, expected);
  };
  expect_seek(co_await file.seek(0, SeekTarget::kData), kMiddle);
  expect_seek(co_await file.seek(0, SeekTarget::kHole), 0);
  expect_seek(co_await file.seek(kMiddle, SeekTarget::kHole), kMiddle + 4);
  expect_seek(co_await file.seek(kMiddle + 4, SeekTarget::kData), std::nullopt);
  expect_seek(co_await file.seek(kSize, SeekTarget::kHole), std::nullopt);
  CO_ASSERT_OK(co_await wait_until_protected());
  EXPECT_TRUE(has_bytes(co_await file.read(kMiddle - 1, 6), std::string("\0data\0", 6)));
  EXPECT_TRUE(has_bytes(co_await file.read(kSize - 2, 6), std::string(2, '\0')));
  CO_ASSERT_ASSIGN(const ShardStatus status, co_await get_file_status(cluster.get_connection()));
  EXPECT_LT(status.counts.stored_bytes, kMiB);
}

SIMULATION_TEST_F(OpenFiles, WriteBufferIsBoundedForManyFiles) {
  constexpr size_t kFileCount = 200;
  CO_ASSERT_OK(co_await start(kTwoMirrors, {.write_buffer_bytes = kMiB, .write_back_delay = 60s}));
  const std::string data = make_random_data(60 * kKiB);
  std::vector<OpenFile> files;
  for (size_t index = 0; index < kFileCount; ++index) {
    CO_ASSERT_ASSIGN(OpenFile file,
                     co_await client->open_file(root_user, in_root(std::to_string(index)), kCreateFlags));
    files.push_back(std::move(file));
  }
  const TimePoint start_time = get_time();
  for (size_t index = 0; index < kFileCount; ++index) {
    CO_ASSERT_OK(co_await files[index].write(0, to_chain(data)));
    const auto uncommitted_count = std::ranges::count_if(files, [](const OpenFile& file) {
      const Attributes attributes = file.get_cached_attributes();
      return attributes.size > 0 && attributes.data_generation == 0;
    });
    CO_ASSERT_GT(uncommitted_count, 0);
    CO_ASSERT_LE(uncommitted_count * data.size(), kMiB + data.size());
  }
  // Progress did not depend on the write-back timer.
  EXPECT_LT(get_time() - start_time, 30s);
  files.clear();
  CO_ASSERT_OK(co_await client->close());
  for (size_t index = 0; index < kFileCount; ++index) {
    CO_ASSERT_TRUE(
        has_bytes(co_await other_client->get_file(root_user, in_root(std::to_string(index))), data));
  }
}

SIMULATION_TEST_F(OpenFiles, OneSyncIsOneCommit) {
  CO_ASSERT_OK(co_await start());
  CO_ASSERT_ASSIGN(OpenFile file, co_await client->open_file(root_user, in_root("a"), kCreateFlags));
  for (uint64_t index = 0; index < 3000; ++index) {
    CO_ASSERT_OK(co_await file.write(index % 100 * kChunkSize + index, to_chain("x")));
  }
  CO_ASSERT_OK(co_await file.sync());
  CO_ASSERT_OK(co_await file.close());
  EXPECT_EQ(file.get_cached_attributes().data_generation, 1);
}

SIMULATION_TEST_F(OpenFiles, SplitsMoreRangesThanOneLayerHolds) {
  CO_ASSERT_OK(co_await start());
  CO_ASSERT_ASSIGN(OpenFile file, co_await client->open_file(root_user, in_root("a"), kCreateFlags));
  std::string expected(6 * kMaxLayerRangeCount + 1, '\0');
  for (uint64_t offset = 0; offset < expected.size(); offset += 2) {
    expected[offset] = 'x';
    CO_ASSERT_OK(co_await file.write(offset, to_chain("x")));
  }
  CO_ASSERT_OK(co_await file.close());
  EXPECT_TRUE(has_bytes(co_await other_client->get_file(root_user, in_root("a")), expected));
}

SIMULATION_TEST_F(OpenFiles, WritesBackWithoutSync) {
  CO_ASSERT_OK(co_await start());
  CO_ASSERT_ASSIGN(OpenFile file, co_await client->open_file(root_user, in_root("a"), kCreateFlags));
  CO_ASSERT_OK(co_await file.write(0, to_chain("data")));
  co_await sleep_for(2s);
  EXPECT_TRUE(has_bytes(co_await other_client->get_file(root_user, in_root("a")), "data"));
}

SIMULATION_TEST_F(OpenFiles, WritesBackALogThatKeepsGrowing) {
  CO_ASSERT_OK(co_await start());
  CO_ASSERT_ASSIGN(OpenFile file, co_await client->open_file(root_user, in_root("a"), kCreateFlags));
  for (uint64_t line_count = 1; line_count <= 100; ++line_count) {
    CO_ASSERT_OK(co_await file.append(to_chain("\n")));
    co_await sleep_for(100ms);
    CO_ASSERT_ASSIGN(const GetLayoutReply reply, co_await get_layout(file.get_inode_id()));
    CO_ASSERT_GE(reply.attributes.size + 20, line_count);
  }
}

SIMULATION_TEST_F(OpenFiles, WriteBackKeepsTheChunksOfAStreamWhole) {
  constexpr uint64_t kBlockSize = 256 * kKiB;
  constexpr uint64_t kChunkCount = 3;
  CO_ASSERT_OK(co_await start());
  CO_ASSERT_ASSIGN(OpenFile file, co_await client->open_file(root_user, in_root("a"), kCreateFlags));
  CO_ASSERT_OK(co_await file.write(0, to_chain("header")));
  const ByteChain block = to_chain(make_random_data(kBlockSize));
  // Each chunk takes 4 s.
  for (uint64_t offset = 0; offset < kChunkCount * kChunkSize; offset += kBlockSize) {
    CO_ASSERT_OK(co_await file.write(kChunkSize + offset, block));
    co_await sleep_for(125ms);
    if (offset != kChunkSize / 2) continue;
    EXPECT_TRUE(has_bytes(co_await other_client->get_file(root_user, in_root("a")), "header"));
  }
  CO_ASSERT_OK(co_await file.close());
  EXPECT_EQ(file.get_cached_attributes().data_generation, 1 + kChunkCount);
}

SIMULATION_TEST_F(OpenFiles, TimesSetAfterWritesSurviveClose) {
  CO_ASSERT_OK(co_await start());
  CO_ASSERT_ASSIGN(OpenFile file, co_await client->open_file(root_user, in_root("a"), kCreateFlags));
  CO_ASSERT_OK(co_await file.write(0, to_chain("data")));
  const WallTime time(1000s);
  CO_ASSERT_OK(co_await client->set_attributes(root_user, file.get_inode_id(),
                                               {.modification_time = TimeChange{time}}));
  CO_ASSERT_OK(co_await file.close());
  CO_ASSERT_ASSIGN(const FileContents contents, co_await other_client->get_file(root_user, in_root("a")));
  EXPECT_EQ(contents.attributes.modification_time, time);
  EXPECT_EQ(contents.attributes.size, 4);
}

SIMULATION_TEST_F(OpenFiles, TruncationKeepsSnapshotUntilClose) {
  CO_ASSERT_OK(co_await start());
  CO_ASSERT_ASSIGN(const Attributes old,
                   co_await client->put_file(root_user, in_root("a"), to_chain("protected")));
  for (const bool should_sync_first : {false, true}) {
    CO_ASSERT_OK(co_await wait_until_protected());
    CO_ASSERT_ASSIGN(OpenFile file, co_await client->open_file(root_user, in_root("a"), O_WRONLY | O_TRUNC));
    CO_ASSERT_OK(co_await file.write(0, to_chain("new")));
    if (should_sync_first) CO_ASSERT_OK(co_await file.sync());
    co_await sleep_for(10s);
    CO_ASSERT_ASSIGN(const GetLayoutReply open_reply, co_await get_layout(old.inode_id));
    EXPECT_TRUE(open_reply.layout->retained_snapshot);
    CO_ASSERT_OK(co_await file.close());
    co_await sleep_for(10s);
    CO_ASSERT_ASSIGN(const GetLayoutReply closed_reply, co_await get_layout(old.inode_id));
    EXPECT_FALSE(closed_reply.layout->retained_snapshot);
  }
}

SIMULATION_TEST_F(OpenFiles, ImmediateSyncProtectsBeforeReturning) {
  CO_ASSERT_OK(
      co_await start({.data_mirror_count = 2, .geometry = {2, 1}, .sync_mode = SyncMode::kImmediate}));
  CO_ASSERT_OK(co_await set_resync_paused(cluster.get_connection(), true));
  CO_ASSERT_ASSIGN(OpenFile file, co_await client->open_file(root_user, in_root("a"), kCreateFlags));
  for (int step = 0; step < 4; ++step) {
    if (step == 0) CO_ASSERT_OK(co_await file.write(0, to_chain(make_random_data(kChunkSize + 5000))));
    if (step == 1) CO_ASSERT_OK(co_await file.write(100, to_chain("patch")));
    if (step == 2) CO_ASSERT_OK(co_await file.append(to_chain("tail")));
    if (step == 3) CO_ASSERT_OK(co_await file.truncate(777));
    CO_ASSERT_OK(co_await file.sync());
    CO_ASSERT_ASSIGN(const GetLayoutReply reply, co_await get_layout(file.get_inode_id()));
    EXPECT_TRUE(is_file_protected(*reply.layout)) << "step " << step;
  }
}

SIMULATION_TEST_F(OpenFiles, UnlinkedFileLivesWhileOpen) {
  CO_ASSERT_OK(co_await start());
  CO_ASSERT_OK(co_await client->put_file(root_user, in_root("a"), to_chain("old")));
  CO_ASSERT_ASSIGN(OpenFile file, co_await client->open_file(root_user, in_root("a"), O_RDWR));
  CO_ASSERT_OK(co_await other_client->get_namespace().unlink(root_user, kRootInode, "a"));
  co_await sleep_for(120s);
  CO_ASSERT_OK(co_await file.append(to_chain("er")));
  EXPECT_TRUE(has_bytes(co_await file.read(0, 100), "older"));
  const InodeId inode_id = file.get_inode_id();
  CO_ASSERT_OK(co_await OpenFile(std::move(file)).close());
  co_await sleep_for(120s);
  EXPECT_ERROR(co_await get_layout(inode_id), ErrorCode::kStaleHandle);
}

}  // namespace
}  // namespace ridge
