#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <set>
#include <thread>

#include "ridge/ridge_cpp.h"

namespace ridgefs {
namespace {

using testing::HasSubstr;

template <typename Function>
int get_thrown_error_number(Function function) {
  try {
    function();
  } catch (const Error& error) {
    return error.get_error_number();
  }
  return 0;
}

void count_release(void* counter) { ++*static_cast<std::atomic<int>*>(counter); }

class CApi : public testing::Test {
 protected:
  void SetUp() override {
    const char* root = std::getenv("RIDGE_TEST_DIRECTORY");
    ASSERT_NE(root, nullptr);
    directory = std::string(root) + "/" + testing::UnitTest::GetInstance()->current_test_info()->name();
    path = directory + "/a";
    client.execute(make_request(RIDGE_MAKE_DIRECTORY, directory.c_str()));
  }

  Client client;
  std::string directory;
  std::string path;
};

// Needs a cluster of less than 300 MiB, which it fills.
TEST(FullCluster, SyncCloseAndPutReportNoSpace) {
  ridge_client* client = nullptr;
  ASSERT_EQ(ridge_connect(nullptr, &client), 0);
  const std::string data(size_t{1} << 20, 'x');
  int file_count = 0;
  // Returns the first failure of `save`, which gets files with a buffered write.
  const auto save_until_failure = [&](auto save) {
    int status = 0;
    while (status == 0 && file_count < 300) {
      ridge_file* file = nullptr;
      const std::string path = "/" + std::to_string(file_count++);
      if (ridge_open(client, path.c_str(), O_WRONLY | O_CREAT, 0644, &file) != 0) break;
      EXPECT_EQ(ridge_write(file, data.data(), data.size(), 0), 0);
      status = save(file);
    }
    return status;
  };
  EXPECT_EQ(save_until_failure(ridge_close), -ENOSPC);
  EXPECT_EQ(save_until_failure([](ridge_file* file) {
              const int status = ridge_sync(file);
              EXPECT_EQ(ridge_close(file), status);
              return status;
            }),
            -ENOSPC);
  const std::string large_data(size_t{300} << 20, 'x');
  EXPECT_EQ(ridge_put(client, "/put", large_data.data(), large_data.size()), -ENOSPC);
  ridge_disconnect(client);
}

TEST_F(CApi, UnnamedFileRefusesTrailingSlash) {
  EXPECT_EQ(get_thrown_error_number([&] { client.open_unnamed(path + "/").publish(); }), EISDIR);
}

TEST_F(CApi, UnnamedFileRefusesChangesAfterItsCopyWasStored) {
  File existing_file = client.open(path, O_RDONLY | O_CREAT);
  File file = client.open_unnamed(path);
  file.write("new", 0);
  file.put_unnamed();
  EXPECT_EQ(get_thrown_error_number([&] { file.write("later", 3); }), EACCES);
  EXPECT_EQ(get_thrown_error_number([&] { file.truncate(1); }), EACCES);
  EXPECT_EQ(get_thrown_error_number([&] { file.punch_hole(0, 1); }), EACCES);
  file.close();
  EXPECT_EQ(existing_file.get_attributes().size, 3);
}

TEST_F(CApi, ReadOnlyFileRefusesChangesAfterTruncatingOpen) {
  for (const int flags : {O_RDONLY | O_CREAT, O_RDONLY | O_TRUNC}) {
    File file = client.open(path, flags);
    EXPECT_EQ(get_thrown_error_number([&] { file.write("x", 0); }), EACCES);
    EXPECT_EQ(get_thrown_error_number([&] { file.truncate(1); }), EACCES);
  }
}

TEST_F(CApi, ReportsErrorsWithMessages) {
  ridge_client* raw_client = nullptr;
  ridge_options options{.config_path = "/nonexistent/ridge.toml"};
  EXPECT_EQ(ridge_connect(&options, &raw_client), -ENOENT);
  EXPECT_THAT(ridge_get_error_message(), HasSubstr("/nonexistent/ridge.toml"));
  options = {.write_buffer_bytes = 5};
  EXPECT_EQ(ridge_connect(&options, &raw_client), -EINVAL);
  EXPECT_EQ(ridge_put(nullptr, "/a", "x", 1), -EBADF);

  ASSERT_EQ(ridge_connect(nullptr, &raw_client), 0);
  ridge_result* result = nullptr;
  EXPECT_EQ(ridge_get(raw_client, path.c_str(), &result), -ENOENT);
  EXPECT_THAT(ridge_get_error_message(), HasSubstr(path));
  EXPECT_EQ(result, nullptr);
  EXPECT_EQ(ridge_put(raw_client, nullptr, "x", 1), -EINVAL);
  EXPECT_EQ(ridge_put(raw_client, path.c_str(), nullptr, 1), -EINVAL);
  EXPECT_EQ(ridge_put(raw_client, directory.c_str(), "x", 1), -EISDIR);
  EXPECT_EQ(ridge_put(raw_client, (path + std::string(300, 'x')).c_str(), "x", 1), -ENAMETOOLONG);
  const ridge_request unknown{.operation = 99, .path = "/a"};
  EXPECT_EQ(ridge_execute(raw_client, &unknown, nullptr), -EINVAL);
  ridge_file* file = nullptr;
  EXPECT_EQ(ridge_open(raw_client, path.c_str(), O_WRONLY | O_CREAT | O_SYNC, 0644, &file), -EINVAL);
  ridge_disconnect(raw_client);
}

TEST_F(CApi, QueueReturnsOneResultForEachRequest) {
  constexpr size_t kFileCount = 600;
  Client small_client({.write_buffer_bytes = 1 << 20});
  Queue queue = small_client.create_queue();
  std::vector<std::string> paths(kFileCount);
  std::vector<ridge_request> puts;
  std::vector<ridge_request> gets;
  for (size_t index = 0; index < kFileCount; ++index) {
    paths[index] = directory + "/" + std::to_string(index % 7) + "/" + std::to_string(index);
    puts.push_back(make_put_request(paths[index].c_str(), paths[index], RIDGE_CREATE_PARENTS));
    gets.push_back(make_request(RIDGE_GET, paths[index].c_str()));
    gets.back().user_data = &paths[index];
  }
  puts.push_back({});
  queue.submit(puts);
  std::multiset<int> error_numbers;
  for (const Result& result : queue.wait(2 * kFileCount)) error_numbers.insert(result->error_number);
  EXPECT_EQ(error_numbers.count(0), kFileCount);
  EXPECT_EQ(error_numbers.count(EINVAL), 1);

  queue.submit(gets);
  std::set<void*> returned_paths;
  while (returned_paths.size() < kFileCount) {
    const std::vector<Result> results = queue.wait(50);
    ASSERT_FALSE(results.empty());
    for (const Result& result : results) {
      EXPECT_EQ(result.get_data(), *static_cast<std::string*>(result->user_data));
      EXPECT_TRUE(returned_paths.insert(result->user_data).second);
    }
  }
  EXPECT_TRUE(queue.wait(1).empty());
}

TEST_F(CApi, ReleasesBorrowedDataExactlyOnce) {
  const std::string data(9 << 20, 'x');
  std::atomic<int> release_count = 0;
  ridge_request request = make_put_request(path.c_str(), data);
  request.release_data = count_release;
  request.release_context = &release_count;
  {
    Client own_client;
    own_client.execute(request);
    EXPECT_EQ(own_client.execute(make_request(RIDGE_GET, path.c_str())).get_data(), data);
    // Destroying the queue cancels these.
    own_client.create_queue().submit({request, request, request});
    request.path = nullptr;
    EXPECT_EQ(get_thrown_error_number([&] { own_client.execute(request); }), EINVAL);
    EXPECT_EQ(ridge_submit(nullptr, &request, 1), -EBADF);
  }
  EXPECT_EQ(release_count, 6);
}

TEST_F(CApi, ListsInPages) {
  for (int index = 0; index < 25; ++index) client.put(path + std::to_string(index), "abc");
  std::multiset<std::string> names;
  ridge_request request = make_request(RIDGE_LIST, directory.c_str());
  request.size = 10;
  do {
    const Result page = client.execute(request);
    EXPECT_LE(page->entry_count, 10);
    for (size_t index = 0; index < page->entry_count; ++index) {
      names.insert(page->entries[index].name);
      EXPECT_EQ(page->entries[index].attributes.size, 3);
    }
    request.offset = page->next_offset;
  } while (request.offset != 0);
  EXPECT_EQ(names.size(), 25);
  EXPECT_EQ(names.count("a24"), 1);
}

TEST_F(CApi, ThreadsShareOneFileThatOutlivesItsClient) {
  constexpr size_t kThreadCount = 8;
  constexpr size_t kRecordSize = 3001;
  constexpr size_t kRecordCount = 400;
  File file = Client().open(path, O_RDWR | O_CREAT);
  const auto make_record = [](size_t index) {
    return std::string(kRecordSize, static_cast<char>('a' + index % 26));
  };
  std::vector<std::thread> threads;
  threads.reserve(kThreadCount);
  for (size_t rank = 0; rank < kThreadCount; ++rank) {
    threads.emplace_back([&, rank] {
      for (size_t index = rank; index < kRecordCount; index += kThreadCount) {
        file.write(make_record(index), index * kRecordSize);
        std::string record(kRecordSize, '\0');
        EXPECT_EQ(file.read(record.data(), kRecordSize, index * kRecordSize), kRecordSize);
        EXPECT_EQ(record, make_record(index));
        if (index % 50 == 0) file.sync();
      }
    });
  }
  for (std::thread& thread : threads) thread.join();
  file.close();
  std::string expected;
  for (size_t index = 0; index < kRecordCount; ++index) expected += make_record(index);
  EXPECT_TRUE(client.get(path) == expected);
  EXPECT_EQ(get_thrown_error_number([&] { file.sync(); }), EBADF);
}

TEST_F(CApi, HandlesSparseAndUnnamedFiles) {
  constexpr uint64_t kOffset = uint64_t{1} << 40;
  const mode_t previous_umask = ::umask(027);
  File file = Client().open_unnamed(path);
  ::umask(previous_umask);
  file.write("abcdef", kOffset);
  file.punch_hole(kOffset, 2);
  file.truncate(kOffset + 5);
  EXPECT_EQ(file.seek(0, SEEK_DATA), kOffset + 2);
  EXPECT_EQ(file.seek(kOffset + 5, SEEK_DATA), std::nullopt);
  EXPECT_EQ(get_thrown_error_number([&] { file.write("x", UINT64_MAX); }), EFBIG);
  EXPECT_EQ(get_thrown_error_number([&] { client.open(path); }), ENOENT);
  file.publish();
  EXPECT_EQ(file.get_attributes().mode, S_IFREG | 0640);
  std::string data(10, '?');
  data.resize(client.open(path).read(data.data(), data.size(), kOffset));
  EXPECT_EQ(data, std::string("\0\0cde", 5));
}

TEST_F(CApi, ForkedChildMustConnectAgain) {
  File file = client.open(path, O_WRONLY | O_CREAT);
  file.write("parent", 0);
  const pid_t child_id = ::fork();
  ASSERT_GE(child_id, 0);
  if (child_id == 0) {
    const bool is_refused = get_thrown_error_number([&] { client.get(path); }) == ENOTCONN &&
                            get_thrown_error_number([&] { file.close(); }) == ENOTCONN;
    client = Client();
    client.put(path + "-child", "child");
    ::_exit(is_refused ? 0 : 1);
  }
  int wait_status = -1;
  ASSERT_EQ(::waitpid(child_id, &wait_status, 0), child_id);
  EXPECT_EQ(wait_status, 0);
  file.close();
  EXPECT_EQ(client.get(path), "parent");
  EXPECT_EQ(client.get(path + "-child"), "child");
}

}  // namespace
}  // namespace ridgefs
