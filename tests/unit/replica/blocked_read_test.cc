// A real store whose table reads block, below the two groups of one host.

#include <rocksdb/file_system.h>

#include <filesystem>

#include "base/key_encoding.h"
#include "replica/host.h"
#include "runtime/real/real_runtime.h"
#include "support/assertions.h"

namespace ridge {
namespace {

constexpr uint32_t kKeyCount = 1000;

class BlockingFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  BlockingFileSystem() : FileSystemWrapper(rocksdb::FileSystem::Default()) {}

  const char* Name() const override { return "BlockingFileSystem"; }

  rocksdb::IOStatus NewRandomAccessFile(const std::string& path, const rocksdb::FileOptions& options,
                                        std::unique_ptr<rocksdb::FSRandomAccessFile>* file,
                                        rocksdb::IODebugContext* context) override {
    rocksdb::IOStatus status = target()->NewRandomAccessFile(path, options, file, context);
    if (status.ok()) *file = std::make_unique<File>(std::move(*file), is_blocking);
    return status;
  }

  std::atomic<bool> is_blocking = false;

 private:
  struct File final : rocksdb::FSRandomAccessFileOwnerWrapper {
    File(std::unique_ptr<rocksdb::FSRandomAccessFile> file, std::atomic<bool>& flag)
        : FSRandomAccessFileOwnerWrapper(std::move(file)), is_blocking(flag) {}
    rocksdb::IOStatus Read(uint64_t offset, size_t length, const rocksdb::IOOptions& options,
                           rocksdb::Slice* result, char* scratch,
                           rocksdb::IODebugContext* context) const override {
      is_blocking.wait(true);
      return target()->Read(offset, length, options, result, scratch, context);
    }
    std::atomic<bool>& is_blocking;
  };
};

struct KeyService final : LeaderService {
  explicit KeyService(Leadership& term) : leadership(term) {}
  void flush_deferred_writes(Transaction& /*transaction*/) override {}

  Task<> put_keys(uint32_t first_index, uint32_t stride) const {
    Transaction& transaction = leadership.begin_transaction();
    for (uint32_t index = first_index; index < kKeyCount; index += stride)
      transaction.put(make_key('k', index), std::string(100, 'v'));
    co_await leadership.commit_transaction();
  }

  Task<> count_keys() {
    co_await yield_now();
    uint32_t key_count = 0;
    leadership.begin_transaction().scan("k", "l",
                                        [&](auto /*key*/, auto /*value*/) { return ++key_count > 0; });
    co_await leadership.commit_transaction();
    key_counts.push_back(key_count);
  }

  Leadership& leadership;
  std::vector<uint32_t> key_counts;
  TaskGroup tasks;
};

Task<> poll_until(std::function<bool()> predicate) {
  while (!predicate()) co_await sleep_for(1ms);
}

Task<> block_reads(std::string directory) {
  const auto file_system = std::make_shared<BlockingFileSystem>();
  CO_ASSERT_ASSIGN(const auto store, open_rocksdb_store(directory + "/store",
                                                        {.read_timeout = 1h, .file_system = file_system}));
  CO_ASSERT_ASSIGN(auto listener, get_runtime().get_network().listen({"127.0.0.1", 0}));
  const GroupMember self{MetaNodeId{1}, listener->get_local_address()};
  const ClusterSecret secret = generate_cluster_secret();
  RpcServer server(std::move(listener), secret);
  RpcClient client(derive_key(secret, {.role = Role::kServer}));
  CO_ASSERT_OK(co_await format_groups(*store, {{ShardId{0}, {self}}, {ShardId{1}, {self}}}));
  std::array<KeyService*, 2> services{};
  const auto create_service = [&](Leadership& leadership) {
    auto service = std::make_unique<KeyService>(leadership);
    services.at(to_integer(leadership.get_shard_id())) = service.get();
    return service;
  };
  CO_ASSERT_ASSIGN(const auto host, co_await ReplicaHost::open({directory + "/log", self}, server, client,
                                                               *store, create_service));
  co_await poll_until([&] { return services[0] != nullptr && services[1] != nullptr; });
  const auto is_applied = [&] {
    return std::ranges::all_of(host->get_status(),
                               [](const auto& group) { return group.applied_index == group.last_index; });
  };
  // Half of the keys are in a table, and half in the write buffer.
  for (const KeyService* service : services) co_await service->put_keys(0, 2);
  co_await poll_until(is_applied);
  CO_ASSERT_OK(co_await store->flush());
  co_await services[0]->put_keys(1, 2);
  co_await poll_until(is_applied);

  file_system->is_blocking = true;
  for (int count = 0; count < 2; ++count) services[0]->tasks.spawn(services[0]->count_keys());
  co_await poll_until([] { return is_group_blocked(ShardId{0}); });
  for (int count = 0; count < 10; ++count) co_await services[1]->put_keys(1, 2);
  co_await poll_until(is_applied);
  services[1]->tasks.spawn(services[1]->count_keys());
  co_await poll_until([] { return is_group_blocked(ShardId{1}); });
  EXPECT_THAT(services[0]->key_counts, testing::IsEmpty());

  file_system->is_blocking = false;
  file_system->is_blocking.notify_all();
  for (KeyService* service : services) co_await service->tasks.join();
  EXPECT_THAT(services[0]->key_counts, testing::ElementsAre(kKeyCount, kKeyCount));
  EXPECT_THAT(services[1]->key_counts, testing::ElementsAre(kKeyCount));
}

TEST(BlockedRead, StopsOnlyItsOwnGroup) {
  std::string directory = testing::TempDir() + "ridge-store-XXXXXX";
  ASSERT_NE(mkdtemp(directory.data()), nullptr);
  RealRuntime().run(block_reads(directory));
  std::filesystem::remove_all(directory);
}

}  // namespace
}  // namespace ridge
