#include "simulation/cluster/rotating_disk_check.h"

#include <numeric>

#include "admin/cluster_admin.h"
#include "base/checksum.h"
#include "client/client.h"
#include "layout/pools.h"
#include "protocol/lifecycle_messages.h"
#include "simulation/cluster/hooks.h"
#include "simulation/cluster/random.h"
#include "storage/blob_store.h"
#include "support/simulated_cluster.h"

namespace ridge {
namespace {

class RotatingTargetCheck {
 public:
  Task<> run_check() {
    disk_.set_conditions(kRotatingDisk);
    CO_ASSERT_ASSIGN(
        store_,
        co_await storage::BlobStore::open(
            {.directory = "/target", .max_index_bytes = storage::kMinIndexSize, .is_rotational = true}, 1));
    TaskGroup puts;
    for (uint64_t index = 0; index < kBlobCount; ++index) puts.spawn(write_blob(index));
    co_await puts.join();
    co_await check_deferral();
    co_await check_sweep_order();
    co_await check_scrub_share();
    co_await check_index_limit();
  }

 private:
  static constexpr uint64_t kBlobCount = 96;
  static constexpr uint32_t kBlobSize = 300'000;

  static BlobId get_blob_id(uint64_t index) { return make_blob_id(make_grant_id(ShardId{1}, 1 + index), 0); }

  Task<Status> put_blob(uint64_t index, IoClass io_class, Bytes contents) {
    return store_->put_blob(
        {get_blob_id(index), compute_checksum(contents.view()), 0, io_class, false, 0, contents});
  }

  Task<> write_blob(uint64_t index) { EXPECT_OK(co_await put_blob(index, IoClass::kClient, contents_)); }

  Task<> read_blob(uint64_t index, IoClass io_class) {
    CO_ASSERT_ASSIGN(const ReadBlobReply reply,
                     co_await store_->read_blob({.blob_id = get_blob_id(index),
                                                 .expected_checksum = compute_checksum(contents_.view()),
                                                 .io_class = io_class,
                                                 .length = kBlobSize,
                                                 .should_bypass_cache = true}));
    EXPECT_TRUE(reply.data.flatten().view() == contents_.view()) << "corrupt read";
  }

  Task<> verify_blob(uint64_t index, Duration delay) {
    co_await sleep_for(delay);
    const CheckBlobsRequest request{{get_blob_id(index)}, true};
    CO_ASSERT_ASSIGN(const CheckBlobsReply reply, co_await store_->check_blobs(request));
    EXPECT_TRUE(reply.missing_blob_ids.empty()) << "data loss";
  }

  // Four new blobs, which lie a seek apart, are checked one after the other.
  Task<> check_deferral() {
    const uint64_t start_bytes = disk_.get_traffic().read_bytes;
    TaskGroup checks;
    for (uint64_t index = 0; index < 4; ++index)
      checks.spawn(verify_blob(index * kBlobCount / 4, index * 50ms));
    co_await sleep_for(300ms);
    EXPECT_EQ(disk_.get_traffic().read_bytes, start_bytes) << "a check does not wait for its neighbours";
    EXPECT_TRUE(co_await with_timeout(storage::Elevator::kMaxDeferral, checks.join())) << "starved check";
    EXPECT_GE(disk_.get_traffic().read_bytes, start_bytes + uint64_t{4} * kBlobSize)
        << "a check read nothing";
  }

  Task<> check_sweep_order() {
    std::vector<uint64_t> indexes(kBlobCount);
    std::iota(indexes.begin(), indexes.end(), 0);
    std::ranges::shuffle(indexes, get_runtime().get_random());
    co_await read_blob(0, IoClass::kResync);
    const TimePoint start_time = get_time();
    TaskGroup reads;
    for (const uint64_t index : indexes) reads.spawn(read_blob(index, IoClass::kResync));
    co_await reads.join();
    EXPECT_LT(get_time() - start_time, kBlobCount * kRotatingDisk.seek_time / 4) << "a seek for each read";
  }

  Task<> check_scrub_share() {
    const uint64_t start_bytes = disk_.get_traffic().read_bytes;
    uint64_t client_bytes = 0;
    store_->request_scrub(1);
    for (const TimePoint end_time = get_time() + 1s; get_time() < end_time; client_bytes += kBlobSize)
      co_await read_blob(get_random_index(kBlobCount), IoClass::kClient);
    EXPECT_LT(disk_.get_traffic().read_bytes - start_bytes - client_bytes,
              kRotatingDisk.bytes_per_second / 10)
        << "scrub does not yield";
    EXPECT_TRUE(co_await wait_until([&] { return store_->get_status().completed_scrub_sequence == 1; }))
        << "starved scrub";
  }

  Task<> record_put_error(uint64_t index, IoClass io_class, Bytes contents, Status& last_error) {
    const Status status = co_await put_blob(index, io_class, std::move(contents));
    if (!status) last_error = status;
  }

  Task<> check_index_limit() {
    const Bytes contents = contents_.slice(0, 1);
    uint64_t blob_count = kBlobCount;
    for (const IoClass io_class : {IoClass::kClient, IoClass::kResync}) {
      const uint64_t start_count = store_->get_status().blob_count;
      const uint64_t max_count =
          storage::kMinIndexSize / 24 * (io_class == IoClass::kClient ? 1 : storage::kResyncIndexFactor);
      Status status;
      while (blob_count < max_count && status) {
        TaskGroup puts;
        for (uint64_t index = 0; index < kBlobCount; ++index)
          puts.spawn(record_put_error(blob_count++, io_class, contents, status));
        co_await puts.join();
      }
      EXPECT_TRUE(status.has_error_code(ErrorCode::kNoSpace)) << "unbounded index";
      EXPECT_GT(store_->get_status().blob_count, start_count) << "no index entries for redundancy";
      EXPECT_EQ(store_->get_status().available_bytes, 0U) << "a full index reports free space";
    }
    for (uint64_t index = kBlobCount; index < blob_count; ++index) store_->delete_blob(get_blob_id(index));
    co_await write_blob(blob_count);
  }

  SimulatedDisk& disk_ = get_simulator().get_host("test").get_disk();
  const Bytes contents_ = Bytes::take_string(std::string(kBlobSize, 'x'));
  std::unique_ptr<storage::BlobStore> store_;
};

Task<> run_sweep_read(storage::Elevator& elevator, uint32_t segment_number) {
  const auto permit = co_await elevator.join_sweep({storage::SegmentId{segment_number}, 0, kKiB});
  co_await sleep_for(kRotatingDisk.seek_time);
}

Task<> repeat_sweep_read(storage::Elevator& elevator, uint32_t segment_number) {
  while (true) co_await run_sweep_read(elevator, segment_number);
}

// More reads wait than two sweeps take, and all lie before the one that must finish.
Task<> check_sweep_progress() {
  storage::Elevator elevator;
  TaskGroup readers;
  for (uint32_t number = 1; number <= 100; ++number) readers.spawn(repeat_sweep_read(elevator, number));
  co_await sleep_for(50ms);
  EXPECT_TRUE(co_await with_timeout(1s, run_sweep_read(elevator, 1000))) << "starved read";
}

class RotatingPoolCheck {
 public:
  explicit RotatingPoolCheck(Simulator& simulator)
      : cluster_(simulator,
                 {.storage_count = flash_count_ + kDiskCount,
                  .thread_count = 1,
                  .shard_count = 1,
                  .meta = {.root = {.failure_delay = kFailureDelay, .default_pool_name = "flash"}}}) {}

  Task<> run_check() {
    if (draw_boolean(0.5)) {
      disk_delay_ = 5 * kFailureDelay;
      for (const std::string& name : cluster_.get_meta_names())
        cluster_.get_meta_options(name).root.pool_failure_delays = {{"archive", disk_delay_}};
    }
    for (uint32_t index = flash_count_; index < flash_count_ + kDiskCount; ++index) {
      const std::string name = fmt::format("storage-{}", index);
      cluster_.get_storage_options(name).pool_name = "archive";
      cluster_.get_storage_options(name).targets.front().is_rotational = true;
      cluster_.get_host(name).get_disk().set_conditions(kRotatingDisk);
    }
    CO_ASSERT_OK(co_await cluster_.start());
    CO_ASSERT_ASSIGN(client_, co_await Client::connect({.connection = cluster_.get_connection_options()}));
    co_await check_small_files();
    co_await check_failure_delay();
  }

 private:
  static constexpr uint32_t kDiskCount = 8;
  static constexpr Duration kFailureDelay = 10s;

  Task<> write_file(std::string name, uint64_t size) {
    EXPECT_OK(co_await client_->put_file({}, Link{kRootInode, name},
                                         ByteChain(Bytes::take_string(std::string(size, 'x'))),
                                         {.policy = Policy{2}}));
  }

  Task<> expect_layout(std::string name, PoolId pool_id, bool has_parity, std::string_view failure) {
    CO_ASSERT_ASSIGN(const InodeReply reply,
                     co_await client_->get_namespace().lookup({}, kRootInode, name, {.access = kReadAccess}));
    const FileLayout& layout = reply.layout.value();
    EXPECT_EQ(layout.mirrors.size(), 2U) << failure;
    EXPECT_EQ(layout.mirrors.back().kind == MirrorKind::kParity, has_parity) << failure;
    for (const Mirror& mirror : layout.mirrors)
      EXPECT_EQ(get_mirror_pool(layout, mirror), pool_id) << failure;
  }

  Task<> check_small_files() {
    const PoolId archive_id = derive_pool_id("archive");
    co_await write_file("small", draw_value({uint64_t{1000}, 2 * kMiB - 1}));
    co_await write_file("large", 2 * kMiB);
    const LifecycleActions actions{LifecycleConversion{1s, {1, {2, 1}, {}, {archive_id}}}};
    CO_ASSERT_OK(co_await client_->get_shard_caller().call_mutation(
        kLifecycleShard, SetLifecycleRuleRequest{{}, kRootInode, actions}));
    co_await sleep_for(15s);
    co_await expect_layout("small", kDefaultPool, flash_count_ >= 3, "small file on a rotating disk");
    co_await expect_layout("large", archive_id, true, "no convergence");
    co_await write_file("small", 2 * kMiB);
    co_await sleep_for(15s);
    co_await expect_layout("small", archive_id, true, "no convergence of a file that has grown");
  }

  Task<> check_failure_delay() {
    const std::string name = fmt::format("storage-{}", flash_count_);
    ClusterConnection& connection = cluster_.get_connection();
    const auto is_failed = [&] {
      return std::ranges::count(connection.get_map()->targets, TargetState::kFailed, &TargetInfo::state) > 0;
    };
    cluster_.get_host(name).crash();
    EXPECT_FALSE(co_await wait_until(is_failed, disk_delay_)) << "rebuild within the pool's failure delay";
    EXPECT_TRUE(co_await wait_until(is_failed, 15s)) << "no convergence: the target is not failed";
    EXPECT_OK(co_await wait_for_repair(connection, {.deadline = get_time() + 60s}));
    CO_ASSERT_ASSIGN(const FileContents contents, co_await client_->get_file({}, Link{kRootInode, "large"}));
    EXPECT_TRUE(contents.data.to_string() == std::string(2 * kMiB, 'x')) << "corrupt read";
  }

  const uint32_t flash_count_ = draw_integer(2, 3);
  Duration disk_delay_ = 3 * kFailureDelay;
  SimulatedCluster cluster_;
  std::unique_ptr<Client> client_;
};

Task<> check_target() {
  RotatingTargetCheck check;
  co_await check.run_check();
}

}  // namespace

Task<> check_rotating_disks(Simulator& simulator) {
  get_hooks().has_injected_fault = true;
  co_await check_sweep_progress();
  co_await check_target();
  if (testing::Test::HasFailure()) co_return;
  RotatingPoolCheck check(simulator);
  co_await check.run_check();
}

}  // namespace ridge
