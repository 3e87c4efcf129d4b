#include "runtime/task_group.h"
#include "simulation/files/file_cluster.h"

namespace ridge {
namespace {

class Append : public FileCluster {
 protected:
  Task<> append_records(std::string record, size_t max_record_count) {
    const std::unique_ptr<Client> writer = co_await connect_client();
    CO_ASSERT_ASSIGN(OpenFile handle, co_await writer->open_file({}, Link{kRootInode, "log"}, O_WRONLY));
    for (size_t index = 0; index < max_record_count && !is_stopping; ++index) {
      CO_ASSERT_OK(co_await handle.append(Bytes::copy_from(record)));
      CO_ASSERT_OK(co_await handle.sync());
      byte_counts[record.front()] += record.size();
    }
    CO_ASSERT_OK(co_await handle.close());
  }

  bool is_stopping = false;
  std::map<char, size_t> byte_counts;
};

SIMULATION_TEST_F(Append, LargeAppendsFinishBesideShortOnes) {
  co_await start_cluster();
  co_await put_file("log", 0, kTwoMirrors);
  TaskGroup short_writers;
  for (const char* record : {"a", "b", "c"}) short_writers.spawn(append_records(record, SIZE_MAX));
  TaskGroup large_writers;
  for (const char value : {'x', 'y'}) large_writers.spawn(append_records(std::string(kChunkSize, value), 2));
  EXPECT_TRUE(co_await wait_until([&] { return large_writers.size() == 0; }, 10s));
  is_stopping = true;
  co_await short_writers.join();
  co_await large_writers.join();
  CO_ASSERT_ASSIGN(const std::string contents, co_await read_file("log"));
  EXPECT_EQ(byte_counts.size(), 5);
  for (const auto& [value, byte_count] : byte_counts)
    EXPECT_EQ(std::ranges::count(contents, value), byte_count);
}

}  // namespace
}  // namespace ridge
