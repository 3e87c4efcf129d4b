#include <sys/stat.h>

#include <cstdlib>
#include <filesystem>
#include <fstream>

#include "base/assertion.h"
#include "runtime/file_system.h"
#include "runtime/real/real_runtime.h"
#include "support/assertions.h"

namespace ridge {
namespace {

namespace fs = std::filesystem;

// The parameters are `is_io_uring_enabled` and `is_direct`.
class RealFileSystemTest : public testing::TestWithParam<std::tuple<bool, bool>> {
 protected:
  RealFileSystemTest() { RIDGE_ASSERT(::mkdtemp(directory_.data()) != nullptr); }
  ~RealFileSystemTest() override { fs::remove_all(directory_); }

  void run(Task<> task) {
    RealRuntime({.is_io_uring_enabled = std::get<0>(GetParam())}).run(std::move(task));
  }

  Task<Result<std::unique_ptr<DiskFile>>> create_file() {
    return get_runtime().get_file_system().open(
        directory_ + "/file", {.should_create = true, .is_direct = std::get<1>(GetParam())});
  }

  static std::string make_block(size_t index) { return fmt::format("{:>{}}", index, kDiskBlockSize); }

  static size_t count_threads() { return std::distance(fs::directory_iterator("/proc/self/task"), {}); }

  static Task<Status> write_and_sync(DiskFile& file, size_t index) {
    RIDGE_CO_TRY(co_await file.write(index * kDiskBlockSize, Bytes::take_string(make_block(index))));
    co_return index % 100 == 0 ? co_await file.sync() : Status();
  }

  Task<> check_concurrent_transfers() {
    constexpr size_t kBlockCount = 1000;
    const size_t initial_thread_count = count_threads();
    CO_ASSERT_ASSIGN(const auto file, co_await create_file());
    std::vector<Task<Status>> writes;
    std::vector<Task<Result<Bytes>>> reads;
    for (size_t index = 0; index < kBlockCount; ++index) {
      writes.push_back(write_and_sync(*file, index));
      reads.push_back(file->read(index * kDiskBlockSize, kDiskBlockSize));
    }
    for (const Status& status : co_await when_all(std::move(writes))) CO_ASSERT_OK(status);
    size_t index = 0;
    for (const Result<Bytes>& block : co_await when_all(std::move(reads))) {
      CO_ASSERT_OK(block);
      CO_ASSERT_EQ(block->view(), make_block(index++));
    }
    EXPECT_LE(count_threads(), initial_thread_count + 3);
  }

  Task<> check_sizes() {
    CO_ASSERT_ASSIGN(const auto file, co_await create_file());
    ByteChain slices;
    for (size_t index = 0; index < 2 * kDiskBlockSize; ++index) slices.append(Bytes::copy_from("x"));
    CO_ASSERT_OK(co_await file->write(0, slices));
    CO_ASSERT_OK(co_await file->write_durably(4 * kDiskBlockSize, slices));
    EXPECT_EQ(*file->get_size(), 6 * kDiskBlockSize);
    CO_ASSERT_OK(co_await file->truncate(kDiskBlockSize + 10));
    CO_ASSERT_ASSIGN(const Bytes tail, co_await file->read(kDiskBlockSize, 2 * kDiskBlockSize));
    EXPECT_EQ(tail.view(), std::string(10, 'x'));
    CO_ASSERT_ASSIGN(const Bytes past_end, co_await file->read(kMiB, kDiskBlockSize));
    EXPECT_TRUE(past_end.empty());
    CO_ASSERT_OK(co_await file->allocate(kMiB));
    EXPECT_EQ(*file->get_size(), kMiB);
  }

  // The file, and then the runtime, are destroyed while the kernel still uses the buffers.
  Task<> cancel_transfers() {
    CO_ASSERT_ASSIGN(const auto file, co_await create_file());
    std::optional<Status> status;
    TaskGroup group;
    for (size_t index = 0; index < 20; ++index) {
      group.spawn(
          store_result(file->write(index * kMiB, Bytes::take_string(std::string(kMiB, 'x'))), status));
    }
  }

  // Reads of an empty FIFO stand for those of a disk that hangs.
  Task<> check_hung_directory() {
    constexpr size_t kReadCount = 300;
    const std::string path = directory_ + "/hung/fifo";
    fs::create_directory(directory_ + "/hung");
    CO_ASSERT_EQ(::mkfifo(path.c_str(), 0600), 0);
    CO_ASSERT_ASSIGN(const auto fifo, co_await get_runtime().get_file_system().open(path, {}));
    std::optional<Result<Bytes>> result;
    TaskGroup reads;
    for (size_t count = 0; count < kReadCount; ++count) reads.spawn(store_result(fifo->read(0, 1), result));
    co_await check_sizes();
    std::ofstream(path) << std::string(kReadCount, 'x');
    co_await reads.join();
  }

  Task<> check_names() {
    FileSystem& file_system = get_runtime().get_file_system();
    const std::string nested = directory_ + "/a/b/";
    CO_ASSERT_OK(co_await file_system.create_directories(nested));
    EXPECT_ERROR(co_await read_whole_file(nested + "x"), ErrorCode::kNotFound);
    CO_ASSERT_OK(co_await replace_file(nested + "x", "contents"));
    EXPECT_EQ(fs::status(nested + "x").permissions(), fs::perms::owner_read | fs::perms::owner_write);
    CO_ASSERT_OK(co_await file_system.rename(nested + "x", nested + "y"));
    EXPECT_EQ(*co_await read_whole_file(nested + "y"), "contents");
    EXPECT_THAT(*co_await file_system.list_directory(nested), testing::ElementsAre("y"));
    EXPECT_FALSE(co_await file_system.create_directories(nested + "y"));
    CO_ASSERT_ASSIGN(auto locked, co_await file_system.open(nested + "y", {.should_lock = true}));
    EXPECT_ERROR(co_await file_system.open(nested + "y", {.should_lock = true}), ErrorCode::kWouldBlock);
    locked.reset();
    EXPECT_OK(co_await file_system.open(nested + "y", {.should_lock = true}));
    EXPECT_OK(co_await file_system.remove(nested + "y"));
    EXPECT_TRUE((co_await file_system.list_directory(nested))->empty());
    EXPECT_GT((co_await file_system.query_space(nested))->total_bytes, 0U);
  }

  const std::string& get_directory() const { return directory_; }

 private:
  std::string directory_ = fs::temp_directory_path() / "ridge-runtime-XXXXXX";
};

TEST_P(RealFileSystemTest, RunsMoreTransfersThanTheRingHoldsOnFewThreads) {
  run(check_concurrent_transfers());
}
TEST_P(RealFileSystemTest, HandlesManySlicesAndTheEndOfTheFile) { run(check_sizes()); }
TEST_P(RealFileSystemTest, ServesOneDirectoryWhileAnotherHangs) { run(check_hung_directory()); }
TEST_P(RealFileSystemTest, ManagesNamesAndLocks) { run(check_names()); }

TEST_P(RealFileSystemTest, ClosesTheFileOfCancelledTransfers) {
  run(cancel_transfers());
  for (const fs::directory_entry& entry : fs::directory_iterator("/proc/self/fd")) {
    std::error_code error;
    EXPECT_NE(fs::read_symlink(entry, error), get_directory() + "/file");
  }
}

INSTANTIATE_TEST_SUITE_P(Modes, RealFileSystemTest, testing::Combine(testing::Bool(), testing::Bool()));

}  // namespace
}  // namespace ridge
