// Random concurrent requests and faults, checked against a map of what the target has acknowledged.
// RIDGE_SEED=N selects another range of seeds.

#include "unit/storage/store_fixture.h"

namespace ridge::storage {
namespace {

constexpr uint64_t kSeedCount = 30;
constexpr int kRestartCount = 20;
constexpr int kWorkerCount = 4;
constexpr uint64_t kBlobNumberCount = 150;

struct ModelBlob {
  TestBlob blob;
  // It was acknowledged, and neither deleted nor corrupted since.
  bool is_required = false;
  // Rises when it is deleted or corrupted.
  uint64_t version = 0;
};

class ModelRun : StoreFixture {
 public:
  explicit ModelRun(bool is_rotational) { options.is_rotational = is_rotational; }

  Task<> run_scenario() {
    options.capacity_bytes = draw_number(2) == 0 ? 0 : 8 * kMiB;
    for (uint64_t number = 0; number < kBlobNumberCount; ++number) {
      const uint64_t max_size = std::array{200, 8000, 100000, 300000}[draw_number(4)];
      model_.push_back({{number, static_cast<uint32_t>(1 + draw_number(max_size))}});
    }
    for (int restart_count = 0; restart_count < kRestartCount; ++restart_count) {
      co_await run_until_crash();
      store.reset();
      if (draw_number(2) == 0) get_disk().lose_power();
    }
    co_await check_convergence();
  }

 private:
  static uint64_t draw_number(uint64_t bound) { return get_runtime().get_random()() % bound; }

  static DiskConditions draw_conditions() {
    DiskConditions conditions{.latency = {20us, draw_number(2) == 0 ? 1ms : 50ms},
                              .capacity_bytes = 10 * kMiB};
    if (draw_number(4) == 0) conditions.read_error_probability = 0.1;
    if (draw_number(6) == 0) conditions.write_error_probability = 0.01;
    if (draw_number(4) == 0) conditions.sync_error_probability = 0.03;
    if (draw_number(6) == 0) conditions.capacity_bytes = (2 + draw_number(6)) * kMiB;
    return conditions;
  }

  Task<> run_until_crash() {
    // Recovery is interrupted, or runs with faults.
    if (draw_number(3) == 0) {
      get_disk().set_conditions(draw_conditions());
      co_await with_timeout(get_random_duration(0s, 1s), open_store());
      co_await sleep_for(get_random_duration(0s, 3s));
      co_return;
    }
    get_disk().set_conditions({.capacity_bytes = 10 * kMiB});
    CO_ASSERT_OK(co_await open_store());
    co_await verify_model();
    TaskGroup workers;
    for (int index = 0; index < kWorkerCount; ++index) workers.spawn(issue_requests());
    for (int phase = 0; phase < 2; ++phase) {
      get_disk().set_conditions(draw_conditions());
      co_await sleep_for(get_random_duration(0s, 4s));
    }
    if (draw_number(3) > 0) co_return;
    // Compaction has the disk to itself until the crash.
    workers.cancel_all();
    co_await sleep_for(get_random_duration(2s, 8s));
  }

  Task<> issue_requests() {
    while (true) {
      ModelBlob& entry = model_[draw_number(model_.size())];
      const uint64_t action = draw_number(100);
      if (action < 45) {
        co_await put_blob(entry);
      } else if (action < 70) {
        co_await read_blob(entry, true);
      } else if (action < 97) {
        store->delete_blob(entry.blob.get_id());
        release_blob(entry);
      } else if (action < 99 && store->get_index().find_blob(entry.blob.get_id())) {
        corrupt_record(entry.blob, draw_number(get_record_size(entry.blob.size)));
        release_blob(entry);
      } else {
        store->request_scrub(++scrub_sequence_);
      }
      co_await sleep_for(get_random_duration(0s, 60ms));
    }
  }

  static void release_blob(ModelBlob& entry) { entry = {entry.blob, false, entry.version + 1}; }

  Task<> put_blob(ModelBlob& entry) {
    const uint64_t version = entry.version;
    const IoClass io_class = draw_number(2) == 0 ? IoClass::kClient : IoClass::kResync;
    PutBlobRequest request = entry.blob.make_put(io_class);
    request.should_cache = draw_number(2) == 1;
    const Status status = co_await store->put_blob(std::move(request));
    if (status && entry.version == version) entry.is_required = true;
    if (!status && !status.has_error_code(ErrorCode::kNoSpace) && !status.has_error_code(ErrorCode::kBusy))
      EXPECT_ERROR(status, ErrorCode::kIo);
  }

  Task<> read_blob(const ModelBlob& entry, bool has_faults) {
    const ModelBlob before = entry;
    const Status status = co_await verify_blob(entry.blob, static_cast<IoClass>(draw_number(3)));
    if (status || (has_faults && status.has_error_code(ErrorCode::kIo))) co_return;
    if (before.is_required && before.version == entry.version)
      EXPECT_OK(status);
    else if (!status.has_error_code(ErrorCode::kNotFound))
      EXPECT_ERROR(status, ErrorCode::kCorrupt);
  }

  Task<> verify_model() {
    for (const ModelBlob& entry : model_) co_await read_blob(entry, false);
  }

  Task<> check_convergence() {
    get_disk().set_conditions({});
    CO_ASSERT_OK(co_await open_store());
    for (const ModelBlob& entry : model_) {
      if (!entry.is_required) store->delete_blob(entry.blob.get_id());
    }
    co_await sleep_for(60s);
    co_await verify_model();
    const std::vector<SegmentId> segment_ids = *co_await store->get_directory().list_segments();
    co_await sleep_for(60s);
    EXPECT_EQ(*co_await store->get_directory().list_segments(), segment_ids) << "compaction does not end";
    EXPECT_LE(co_await measure_segment_files(), store->get_status().live_bytes * 11 / 10 + kDiskBlockSize);
  }

  std::vector<ModelBlob> model_;
  uint64_t scrub_sequence_ = 0;
};

Task<> run_model(Simulator& /*simulator*/) { co_await ModelRun(false).run_scenario(); }
Task<> run_rotating_model(Simulator& /*simulator*/) { co_await ModelRun(true).run_scenario(); }

TEST(StorageModel, AcknowledgedBlobsSurviveEveryFault) {
  const uint64_t first_seed = get_test_seed() * kSeedCount;
  for (uint64_t seed = first_seed; seed < first_seed + kSeedCount && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "simulator seed " << seed);
    run_simulation(run_model, seed);
    if (seed % 2 == 0) run_simulation(run_rotating_model, seed);
  }
}

TEST(StorageModel, SeedDeterminesTheRun) { EXPECT_EQ(run_simulation(run_model), run_simulation(run_model)); }

}  // namespace
}  // namespace ridge::storage
