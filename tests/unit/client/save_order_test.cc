// What a file's size, times and bytes are between a write and its save.

#include "unit/client/client_fixture.h"

namespace ridge {
namespace {

class SaveOrder : public ClientFixture {
 public:
  // Writes a header, and then a record at the start of each further chunk.
  Task<> expect_one_commit(uint64_t record_count, uint64_t record_size) {
    CO_ASSERT_OK(co_await start());
    CO_ASSERT_ASSIGN(OpenFile file, co_await client->open_file({}, in_root("file"), O_WRONLY | O_CREAT));
    CO_ASSERT_OK(co_await file.write(0, to_chain("header")));
    for (uint64_t index = 1; index <= record_count; ++index)
      CO_ASSERT_OK(co_await file.write(index * kChunkSize, to_chain(make_random_data(record_size))));
    uint64_t size = 0;
    while (size == 0) {
      CO_ASSERT_ASSIGN(const InodeReply reply,
                       co_await other_client->get_namespace().get_inode({}, file.get_inode_id()));
      size = reply.attributes.size;
    }
    EXPECT_EQ(size, record_count * kChunkSize + record_size)
        << "the header was committed before its last record";
  }

  // Writes records in ascending order, and counts each in a header at offset 0, which another client polls.
  Task<> expect_header_to_count_committed_records(Policy policy, uint64_t chunk_count,
                                                  uint64_t records_per_chunk) {
    CO_ASSERT_OK(co_await start(policy, {.write_back_delay = 1h}));
    CO_ASSERT_ASSIGN(OpenFile file, co_await client->open_file({}, in_root("file"), O_WRONLY | O_CREAT));
    CO_ASSERT_ASSIGN(OpenFile reader, co_await other_client->open_file({}, "/file", O_RDONLY));
    const uint64_t record_count = chunk_count * records_per_chunk;
    const auto get_offset = [&](uint64_t index) {
      return (1 + index / records_per_chunk) * kChunkSize + index % records_per_chunk * 2;
    };
    const ByteChain record = to_chain("r");
    for (uint64_t index = 0; index < record_count; ++index) {
      CO_ASSERT_OK(co_await file.write(get_offset(index), record));
      CO_ASSERT_OK(co_await file.write(0, to_chain(fmt::format("{:08}", index + 1))));
    }
    std::optional<Status> sync_status;
    TaskGroup tasks;
    tasks.spawn(store_result(file.sync(), sync_status));
    for (uint64_t header_count = 0; header_count < record_count && sync_status.value_or(Status());) {
      CO_ASSERT_ASSIGN(const ByteChain header, co_await reader.read(0, 8));
      header_count = std::strtoull(header.to_string().c_str(), nullptr, 10);
      if (header_count == 0) continue;
      CO_ASSERT_TRUE(has_bytes(co_await reader.read(get_offset(header_count - 1), 1), "r"));
    }
    co_await tasks.join();
    EXPECT_OK(*sync_status);
  }
};

SIMULATION_TEST_F(SaveOrder, HeaderIsCommittedWithTheCompleteChunkThatSealsIt) {
  co_await expect_one_commit(1, kChunkSize);
}

SIMULATION_TEST_F(SaveOrder, CommitsOfManyChunksArePrefixesOfTheWrites) {
  co_await expect_header_to_count_committed_records(kTwoMirrors, 5000, 1);
}

SIMULATION_TEST_F(SaveOrder, CommitsOfManyRangesArePrefixesOfTheWrites) {
  co_await expect_header_to_count_committed_records(kTwoMirrors, 150, 1000);
}

SIMULATION_TEST_F(SaveOrder, CompleteChunkIsCommittedWithAllEarlierWrites) {
  CO_ASSERT_OK(co_await start(kTwoMirrors, {.write_back_delay = 1h}));
  CO_ASSERT_ASSIGN(OpenFile file, co_await client->open_file({}, in_root("file"), O_WRONLY | O_CREAT));
  CO_ASSERT_OK(co_await file.write(4 * kChunkSize, to_chain("record")));
  CO_ASSERT_OK(co_await file.write(0, to_chain("count=1")));
  CO_ASSERT_OK(co_await file.write(kChunkSize, to_chain(std::string(kChunkSize, 'x'))));
  while (file.get_committed_attributes().size == 0) co_await sleep_for(10us);
  EXPECT_EQ(file.get_committed_attributes().size, 4 * kChunkSize + 6);
}

SIMULATION_TEST_F(SaveOrder, SequentialWriterExposesNoHole) {
  CO_ASSERT_OK(co_await start());
  const std::string data(2 * kChunkSize, 'x');
  CO_ASSERT_ASSIGN(OpenFile file, co_await client->open_file(root_user, in_root("a"), O_WRONLY | O_CREAT));
  CO_ASSERT_ASSIGN(OpenFile reader, co_await other_client->open_file(root_user, "/a", O_RDONLY));
  CO_ASSERT_OK(co_await file.write(0, to_chain(data.substr(0, 100))));
  CO_ASSERT_OK(co_await file.sync());
  CO_ASSERT_OK(co_await file.write(100, to_chain(data.substr(100))));
  for (uint64_t offset = 0; offset < data.size(); co_await sleep_for(10ms)) {
    CO_ASSERT_ASSIGN(const ByteChain bytes, co_await reader.read(offset, kChunkSize));
    EXPECT_TRUE(has_bytes(bytes, data.substr(offset, bytes.size())));
    offset += bytes.size();
  }
}

SIMULATION_TEST_F(SaveOrder, SaveKeepsTheTimesOfTheLastWrite) {
  CO_ASSERT_OK(co_await start());
  CO_ASSERT_OK(co_await client->open_file(root_user, in_root("a"), O_WRONLY | O_CREAT, 0666));
  CO_ASSERT_ASSIGN(OpenFile file, co_await client->open_file({.user_id = 7}, "/a", O_WRONLY));
  for (const uint64_t offset : {uint64_t{0}, 3 * kChunkSize}) {
    const Attributes initial = file.get_cached_attributes();
    CO_ASSERT_OK(co_await file.write(offset, to_chain("first")));
    CO_ASSERT_OK(co_await file.write(1, to_chain("last")));
    const Attributes buffered = file.get_cached_attributes();
    EXPECT_GT(buffered.modification_time, initial.modification_time);
    EXPECT_GT(buffered.change_time, initial.change_time);
    co_await sleep_for(500ms);
    CO_ASSERT_OK(co_await file.sync());
    CO_ASSERT_ASSIGN(const InodeReply saved,
                     co_await other_client->get_namespace().get_inode(root_user, file.get_inode_id()));
    EXPECT_EQ(saved.attributes.modification_time, buffered.modification_time);
    EXPECT_EQ(saved.attributes.change_time, buffered.change_time);
  }
}

SIMULATION_TEST_F(SaveOrder, SaveIsNewerThanAnotherClientsReadOfTheOldState) {
  CO_ASSERT_OK(co_await start());
  for (const std::string access : {"stat", "open"}) {
    CO_ASSERT_ASSIGN(OpenFile file,
                     co_await client->open_file(root_user, in_root(access), O_WRONLY | O_CREAT));
    const auto read_attributes = [&] {
      return other_client->get_namespace().get_inode(root_user, file.get_inode_id());
    };
    std::optional<Result<OpenFile>> reader;
    if (access == "open") reader = co_await other_client->open_file(root_user, "/open", O_RDONLY);
    co_await sleep_for(10ms);
    CO_ASSERT_OK(co_await file.write(0, to_chain("new")));
    co_await sleep_for(100ms);
    const WallTime read_time = get_runtime().get_wall_time();
    if (access != "open") CO_ASSERT_OK(co_await read_attributes());
    co_await sleep_for(100ms);
    CO_ASSERT_OK(co_await file.sync());
    CO_ASSERT_ASSIGN(const InodeReply saved, co_await read_attributes());
    EXPECT_GT(saved.attributes.modification_time, read_time) << access;
    EXPECT_GT(saved.attributes.change_time, read_time) << access;
  }
}

Task<Status> append_and_read(Client& client, int writer_index) {
  RIDGE_CO_ASSIGN(OpenFile file, co_await client.open_file({}, in_root("log"), O_RDWR | O_CREAT));
  for (int index = 0; index < 100; ++index) {
    const std::string record = fmt::format("<{}:{}>", writer_index, index);
    RIDGE_CO_TRY(co_await file.append(to_chain(record)));
    RIDGE_CO_ASSIGN(const ByteChain contents, co_await file.read(0, kMiB));
    EXPECT_NE(contents.to_string().find(record), std::string::npos) << record;
    co_await sleep_for(get_random_duration(0ms, 10ms));
  }
  co_return co_await file.close();
}

SIMULATION_TEST_F(SaveOrder, HandleReadsItsAppendBesideOtherHandles) {
  CO_ASSERT_OK(co_await start());
  std::vector<Task<Status>> writers;
  for (const int index : {0, 1, 2, 3}) writers.push_back(append_and_read(*client, index));
  for (const Status& status : co_await when_all(std::move(writers))) CO_ASSERT_OK(status);
}

}  // namespace
}  // namespace ridge
