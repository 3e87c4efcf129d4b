#include <ctime>

#include "base/checksum.h"
#include "benchmarks/rotating/phases.h"
#include "storage/blob_store.h"

namespace ridge {
namespace {

using storage::BlobStore;

constexpr char kDirectory[] = "/target";
constexpr uint64_t kClusterId = 1;

SimulatedDisk& get_disk() { return get_simulator().get_host("test").get_disk(); }

Task<Result<std::unique_ptr<BlobStore>>> open_store(const RotatingDiskOptions& options) {
  return BlobStore::open({.directory = kDirectory, .is_rotational = !options.uses_flash_profile}, kClusterId);
}

BlobId get_blob_id(uint64_t index) {
  return make_blob_id(make_grant_id(ShardId{1}, 1 + index / kBlobsPerGrant), index % kBlobsPerGrant);
}

class TargetRun {
 public:
  TargetRun(const RotatingDiskOptions& options, BlobStore& store) : options_(options), store_(store) {}

  Task<> run_phases() {
    co_await measure_writes("writes");
    const uint64_t blob_count = next_index_;
    store_.request_scrub(1);
    co_await measure_writes("writes beside scrub");
    for (uint64_t index = blob_count; index < next_index_; ++index) store_.delete_blob(get_blob_id(index));
    // The burst counts as ended, and the empty segments are removed.
    co_await sleep_for(60s);
    store_.request_scrub(2);
    co_await measure_background_work("scrub",
                                     [&] { return store_.get_status().completed_scrub_sequence == 2; });
    for (uint64_t index = 0; index < blob_count; index += 3) store_.delete_blob(get_blob_id(index));
    const uint64_t written_bytes = get_disk().get_traffic().written_bytes;
    EXPECT_TRUE(
        co_await wait_until([&] { return get_disk().get_traffic().written_bytes > written_bytes + kMiB; }));
    co_await measure_background_work("compaction", [&] {
      const TargetStatus status = store_.get_status();
      return status.stored_bytes < status.live_bytes * 109 / 100;
    });
  }

 private:
  double compute_percent(uint64_t byte_count, TimePoint start_time) const {
    return 100.0 * static_cast<double>(byte_count) / to_seconds(get_time() - start_time) /
           static_cast<double>(options_.disk.bytes_per_second);
  }

  Task<> put_blob(BlobId blob_id, Semaphore::Permit /*permit*/) {
    EXPECT_OK(co_await store_.put_blob({blob_id, checksum_, 0, IoClass::kClient, false, 0, contents_}));
  }

  Task<> measure_writes(std::string_view name) {
    const TimePoint start_time = get_time();
    const uint64_t blob_count = options_.stored_mb * 1'000'000 / kMeanUnitSize;
    Semaphore window(options_.window_mib * kMiB);
    TaskGroup puts;
    for (uint64_t count = 0; count < blob_count; ++count) {
      Semaphore::Permit permit = co_await window.acquire(kMeanUnitSize);
      puts.spawn(put_blob(get_blob_id(next_index_++), std::move(permit)));
    }
    co_await puts.join();
    fmt::print("{}: {:.1f}%\n", name, compute_percent(blob_count * kMeanUnitSize, start_time));
  }

  Task<> measure_background_work(std::string_view name, std::function<bool()> is_finished) {
    const TimePoint start_time = get_time();
    const DiskTraffic start = get_disk().get_traffic();
    while (!is_finished()) co_await sleep_for(10ms);
    const DiskTraffic end = get_disk().get_traffic();
    fmt::print("{}: {:.1f}% written, {:.1f}% read\n", name,
               compute_percent(end.written_bytes - start.written_bytes, start_time),
               compute_percent(end.read_bytes - start.read_bytes, start_time));
  }

  const RotatingDiskOptions& options_;
  BlobStore& store_;
  const Bytes contents_ = Bytes::take_string(std::string(kMeanUnitSize, 'x'));
  const uint32_t checksum_ = compute_checksum(contents_.view());
  uint64_t next_index_ = 0;
};

// Adds full segments that are holes with a footer. The last has no footer, so the start reads all of it.
void fill_disk(const RotatingDiskOptions& options, const storage::TargetDirectory& directory) {
  const uint64_t segment_size =
      (options.uses_flash_profile ? storage::kFlashProfile : storage::kRotationalProfile).max_segment_size;
  const uint32_t record_size = round_up(storage::get_record_size(kMeanUnitSize), kDiskBlockSize);
  const uint64_t entry_count = (segment_size - kMiB) / record_size;
  const uint64_t segment_count = options.capacity_gb * 1'000'000'000 / segment_size;
  DiskSnapshot snapshot = get_disk().take_snapshot(kDirectory);
  for (uint32_t number = 1; number <= segment_count; ++number) {
    std::vector<storage::FooterEntry> entries;
    entries.reserve(entry_count);
    for (uint32_t index = 0; index < entry_count; ++index)
      entries.push_back({get_blob_id(number * entry_count + index), index * record_size, kMeanUnitSize});
    const storage::DiskPosition end =
        directory.get_position(storage::SegmentId{number}, entry_count * record_size);
    SparseFile& file = snapshot.files[directory.get_segment_path(end.segment_id)];
    file.resize(end.offset);
    if (number < segment_count) file.write(end.offset, storage::encode_footer(entries, end));
  }
  get_disk().restore_snapshot(snapshot);
}

}  // namespace

Task<Status> measure_maintenance(RotatingDiskOptions options) {
  get_disk().set_conditions(options.disk);
  RIDGE_CO_ASSIGN(const auto store, co_await open_store(options));
  TargetRun run(options, *store);
  co_await run.run_phases();
  co_return {};
}

Task<Status> measure_start(RotatingDiskOptions options) {
  RIDGE_CO_ASSIGN(auto store, co_await open_store(options));
  co_await sleep_for(1s);
  fill_disk(options, store->get_directory());
  store.reset();
  options.disk.capacity_bytes = options.capacity_gb * 1'000'000'000;
  get_disk().set_conditions(options.disk);
  const TimePoint start_time = get_time();
  const std::clock_t start_clock = std::clock();
  RIDGE_CO_ASSIGN(store, co_await open_store(options));
  fmt::print("start: {} segments, {} blobs, {:.1f} s of the disk, {:.1f} s of real CPU time\n",
             store->get_index().get_segments().size(), store->get_index().get_blobs().size(),
             to_seconds(get_time() - start_time),
             static_cast<double>(std::clock() - start_clock) / CLOCKS_PER_SEC);
  co_return {};
}

}  // namespace ridge
