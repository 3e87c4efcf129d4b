// RocksDB holds the sorted files, their caches and their compaction. Its memtable is not used: writes collect
// in a WriteBuffer, which a background thread turns into a file and ingests (journal/042-metadata-store.md).

#include "replica/rocksdb_store.h"

#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/listener.h>
#include <rocksdb/sst_file_writer.h>
#include <rocksdb/table.h>
#include <rocksdb/utilities/table_properties_collectors.h>

#include <atomic>
#include <bit>
#include <condition_variable>
#include <deque>
#include <future>
#include <mutex>
#include <thread>

#include "base/assertion.h"
#include "base/key_encoding.h"
#include "replica/block_verifier.h"
#include "replica/empty_ranges.h"
#include "replica/io_error_recorder.h"
#include "replica/read_cache.h"
#include "replica/rocksdb_environment.h"
#include "replica/write_buffer.h"
#include "replica/write_list.h"
#include "runtime/real/thread_pool.h"
#include "runtime/task_group.h"

namespace ridge {
namespace {

constexpr size_t kMaxFullBufferCount = 3;
// A buffer takes at most this multiple of its size in writes, which a restart may have to replay.
constexpr uint64_t kMaxOverwriteFactor = 4;
// Ingestion waits for compaction beyond this, which stalls the writes once the buffers are full.
constexpr int kMaxLevelZeroFileCount = 48;
// During a burst, compaction starts at more files than otherwise. It then takes the burst's CPU time later,
// and rewrites the next level less often.
constexpr int kIdleCompactionFileCount = 4;
constexpr int kBurstCompactionFileCount = 24;
constexpr Duration kRateSampleInterval = 500ms;
constexpr uint64_t kMinBurstBytesPerSample = kMiB;
// A seek that takes longer has probably passed many tombstones.
constexpr Duration kSlowSeekDuration = 20us;

// With this much free space, compactions have RocksDB's default sizes.
constexpr uint64_t kAmpleFreeBytes = 4 * kGiB;
constexpr uint64_t kMinFreeBytes = 8 * kMiB;

// A compaction frees its inputs only at its end, so it must fit in the free space.
std::unordered_map<std::string, std::string> make_compaction_options(bool is_burst, uint64_t free_bytes) {
  const uint64_t budget_bytes = std::bit_floor(std::clamp(free_bytes, kMinFreeBytes, kAmpleFreeBytes));
  return {{"level0_file_num_compaction_trigger",
           std::to_string(is_burst ? kBurstCompactionFileCount : kIdleCompactionFileCount)},
          {"max_bytes_for_level_base", std::to_string(std::min(budget_bytes / 4, 256 * kMiB))},
          {"target_file_size_base", std::to_string(budget_bytes / 64)},
          {"max_compaction_bytes", std::to_string(budget_bytes / 64 * 25)}};
}

Status convert_status(const rocksdb::Status& status, const IoErrorRecorder& io_errors) {
  if (status.ok()) return {};
  // RocksDB reports some failed system calls as damage. The next opening of the store shows if it has any.
  if (const Status io_status = io_errors.get_status(); !io_status && !status.IsNoSpace()) {
    return make_error(io_status.error().code, "the metadata store failed: {}, after {}", status.ToString(),
                      io_status.error().message);
  }
  // A damaged name or version number appears as a missing file or an unsupported feature.
  const ErrorCode code = status.IsNoSpace()                               ? ErrorCode::kNoSpace
                         : status.IsIOError() && !status.IsPathNotFound() ? ErrorCode::kIo
                                                                          : ErrorCode::kCorrupt;
  return make_error(code, "the metadata store failed: {}", status.ToString());
}

// The first error of a background thread.
class BackgroundStatus final : public rocksdb::EventListener {
 public:
  explicit BackgroundStatus(std::shared_ptr<IoErrorRecorder> io_errors) : io_errors_(std::move(io_errors)) {}

  IoErrorRecorder& get_io_errors() const { return *io_errors_; }

  void OnBackgroundError(rocksdb::BackgroundErrorReason reason, rocksdb::Status* status) override {
    // RocksDB repeats a compaction whose error is cleared.
    if (reason == rocksdb::BackgroundErrorReason::kCompaction && status->IsNoSpace())
      *status = rocksdb::Status::OK();
    record_status(convert_status(*status, *io_errors_));
  }

  void OnCompactionCompleted(rocksdb::DB* /*database*/, const rocksdb::CompactionJobInfo& job) override {
    is_compaction_blocked_ = job.status.IsNoSpace();
  }

  // True if the last compaction failed for a lack of space.
  bool is_compaction_blocked() const { return is_compaction_blocked_; }

  void OnErrorRecoveryBegin(rocksdb::BackgroundErrorReason /*reason*/, rocksdb::Status /*status*/,
                            bool* should_recover) override {
    *should_recover = false;
  }

  void record_status(Status status) {
    const std::lock_guard lock(mutex_);
    if (status_) status_ = std::move(status);
  }

  Status get_status() const {
    const std::lock_guard lock(mutex_);
    return status_;
  }

 private:
  std::shared_ptr<IoErrorRecorder> io_errors_;
  mutable std::mutex mutex_;
  Status status_;
  std::atomic<bool> is_compaction_blocked_ = false;
};

using FailureHandler = std::function<void(const Error&)>;

// After a failure it calls `handle_failure`, and is not valid.
class RocksDbCursor final : public SeekableCursor {
 public:
  RocksDbCursor(rocksdb::DB& database, std::string_view end, bool should_fill_cache,
                const IoErrorRecorder& io_errors, const FailureHandler& handle_failure)
      : end_(end), end_slice_(end_), io_errors_(io_errors), handle_failure_(handle_failure) {
    rocksdb::ReadOptions options;
    options.iterate_upper_bound = &end_slice_;
    options.fill_cache = should_fill_cache;
    iterator_.reset(database.NewIterator(options));
  }

  bool is_valid() const override { return is_valid_; }
  std::string_view get_key() const override { return iterator_->key().ToStringView(); }
  std::string_view get_value() const override { return iterator_->value().ToStringView(); }

  void advance() override {
    move_iterator([this] { iterator_->Next(); });
  }

  void seek(std::string_view key) override {
    is_valid_ = false;
    if (key < end_) move_iterator([&] { iterator_->Seek(key); });
  }

 private:
  void move_iterator(const auto& move) {
    {
      const BlockVerificationScope scope(status_);
      move();
    }
    if (status_ && !iterator_->Valid()) status_ = convert_status(iterator_->status(), io_errors_);
    is_valid_ = status_ && iterator_->Valid();
    if (!status_) handle_failure_(status_.error());
  }

  std::string end_;
  rocksdb::Slice end_slice_;
  const IoErrorRecorder& io_errors_;
  const FailureHandler& handle_failure_;
  std::unique_ptr<rocksdb::Iterator> iterator_;
  Status status_;
  bool is_valid_ = false;
};

class RocksDbSnapshot final : public StoreSnapshot {
 public:
  // Shared with the reading thread, which continues after a cancellation.
  struct State {
    std::shared_ptr<rocksdb::DB> database;
    std::shared_ptr<BackgroundStatus> background_status;
    std::string prefix;
    Status status;
    FailureHandler record_failure = [this](const Error& error) {
      status = error;
      background_status->record_status(error);
    };
    std::unique_ptr<SeekableCursor> cursor;
    bool is_positioned = false;
  };

  RocksDbSnapshot(ThreadPool& threads, std::shared_ptr<State> state)
      : threads_(threads), state_(std::move(state)) {}

  Task<Result<Part>> read_part(size_t max_bytes) override {
    return threads_.run([state = state_, max_bytes]() -> Result<Part> {
      if (!std::exchange(state->is_positioned, true)) state->cursor->seek(state->prefix);
      Part part = read_snapshot_part(*state->cursor, state->prefix.size(), max_bytes);
      RIDGE_TRY(state->status);
      return part;
    });
  }

 private:
  ThreadPool& threads_;
  std::shared_ptr<State> state_;
};

// A read probes the filter of each table of level 0. Those are small and pinned in the cache, so their
// filters are not partitioned, which saves a search and a cache lookup for each.
rocksdb::Options make_ingestion_options(rocksdb::Options options) {
  auto table_options = *options.table_factory->GetOptions<rocksdb::BlockBasedTableOptions>();
  table_options.partition_filters = false;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table_options));
  return options;
}

class RocksDbStore final : public KeyValueStore {
 public:
  RocksDbStore(std::shared_ptr<rocksdb::DB> database, std::shared_ptr<BackgroundStatus> background_status,
               const RocksDbOptions& options, bool should_wait_for_space)
      : database_(std::move(database)),
        background_status_(std::move(background_status)),
        buffer_bytes_(options.buffer_bytes),
        should_wait_for_space_(should_wait_for_space),
        handle_read_failure_(options.handle_read_failure) {}

  ~RocksDbStore() override {
    is_closing_ = true;
    for (const FullBuffer& full_buffer : full_buffers_) full_buffer.ingested.wait();
  }

  std::optional<std::string> get(std::string_view key) override {
    for (size_t age = 0; age <= full_buffers_.size(); ++age) {
      const WriteBuffer& buffer = age == 0 ? *buffer_ : *full_buffers_[full_buffers_.size() - age].buffer;
      if (const WriteBuffer::Record* record = buffer.find_record(key))
        return std::optional<std::string>(record->get_value());
      if (buffer.find_erased_range(key) != nullptr) return std::nullopt;
    }
    // A later write of the key stays in a buffer until this count rises, which can happen during a slow read.
    const uint64_t table_version = ingested_count_;
    if (const std::string* value = read_cache_.find_value(key, table_version)) return *value;
    std::string value;
    const rocksdb::Status status = database_->Get(read_options_, key, &value);
    if (status.IsNotFound()) return std::nullopt;
    if (status.ok())
      read_cache_.insert_value(key, value, table_version);
    else
      handle_read_failure_(check_status(status).error());
    return value;
  }

  std::unique_ptr<StoreCursor> scan(std::string_view begin, std::string_view end) override {
    std::unique_ptr<SeekableCursor> cursor = make_layered_cursor(
        buffer_, make_immutable_cursor(begin, end, true, handle_read_failure_), begin, end);
    const std::string start_key(empty_ranges_.skip_empty_range(begin));
    const auto start_time = std::chrono::steady_clock::now();
    cursor->seek(start_key);
    if (start_key != begin || std::chrono::steady_clock::now() - start_time > kSlowSeekDuration) {
      empty_ranges_.add_range(std::string(begin), std::string(cursor->is_valid() ? cursor->get_key() : end));
    }
    return cursor;
  }

  std::unique_ptr<StoreSnapshot> take_snapshot(const std::string& prefix) override {
    const std::string end = get_prefix_end(prefix);
    auto state = std::make_shared<RocksDbSnapshot::State>();
    state->database = database_;
    state->background_status = background_status_;
    state->prefix = prefix;
    state->cursor =
        make_layered_cursor(buffer_->copy_range(prefix, end),
                            make_immutable_cursor(prefix, end, false, state->record_failure), prefix, end);
    return std::make_unique<RocksDbSnapshot>(snapshot_threads_, std::move(state));
  }

  bool try_write(std::span<const StoreWrite> batch) override {
    release_ingested_buffers();
    if (full_buffers_.size() >= kMaxFullBufferCount) return false;
    // Another group is blocked in a scan, whose cursor needs the buffer unchanged.
    if (buffer_->has_cursors()) start_ingestion();
    const uint64_t old_written_bytes = buffer_->get_written_bytes();
    buffer_->write(batch);
    unsampled_bytes_ += buffer_->get_written_bytes() - old_written_bytes;
    for (const StoreWrite& write : batch) {
      if (write.kind == StoreWrite::Kind::kPut) empty_ranges_.exclude_key(write.key);
      has_unreclaimed_erasures_ |= write.kind != StoreWrite::Kind::kPut;
    }
    if (buffer_->get_size_bytes() >= buffer_bytes_ ||
        buffer_->get_written_bytes() >= kMaxOverwriteFactor * buffer_bytes_)
      start_ingestion();
    return true;
  }

  Task<Status> flush() override {
    start_ingestion();
    const uint64_t required_count = ingested_count_ + full_buffers_.size();
    for (; ingested_count_ < required_count; release_ingested_buffers()) {
      RIDGE_CO_TRY(get_background_status());
      co_await sleep_for(kStoreRetryInterval);
    }
    co_return {};
  }

  Task<> reclaim_space() override {
    if (!std::exchange(has_unreclaimed_erasures_, false)) co_return;
    // The flush may wait for the space that the compaction frees.
    const bool is_flushed = (co_await with_timeout(1s, flush())).has_value();
    const bool is_compacted = co_await compaction_thread_.run([this] {
      rocksdb::CompactRangeOptions options;
      options.exclusive_manual_compaction = false;
      options.allow_write_stall = true;
      options.canceled = &is_closing_;
      return database_->CompactRange(options, nullptr, nullptr).ok();
    });
    has_unreclaimed_erasures_ |= !is_flushed || !is_compacted;
  }

  Task<Status> verify_files() override {
    return snapshot_threads_.run([database = database_, background_status = background_status_]() -> Status {
      background_status->get_io_errors().clear_status();  // Only the errors of this attempt count.
      const rocksdb::Status status = database->VerifyChecksum();
      if (Status result = convert_status(status, background_status->get_io_errors());
          !result.has_error_code(ErrorCode::kCorrupt))
        return result;
      return make_error(ErrorCode::kCorrupt, "the metadata store {} is damaged: {}", database->GetName(),
                        status.ToString());
    });
  }

  Status get_background_status() const override { return background_status_->get_status(); }

 private:
  struct FullBuffer {
    std::shared_ptr<const WriteBuffer> buffer;
    std::shared_future<void> ingested;
  };

  Status check_status(const rocksdb::Status& status) const {
    return convert_status(status, background_status_->get_io_errors());
  }

  // Covers everything but the present buffer. A full buffer may be in the database too, which is harmless.
  std::unique_ptr<SeekableCursor> make_immutable_cursor(std::string_view begin, std::string_view end,
                                                        bool should_fill_cache,
                                                        const FailureHandler& handle_failure) {
    std::unique_ptr<SeekableCursor> cursor = std::make_unique<RocksDbCursor>(
        *database_, end, should_fill_cache, background_status_->get_io_errors(), handle_failure);
    for (const FullBuffer& full_buffer : full_buffers_) {
      cursor = make_layered_cursor(full_buffer.buffer, std::move(cursor), begin, end);
    }
    return cursor;
  }

  void start_ingestion() {
    std::shared_ptr<const WriteBuffer> buffer = std::exchange(buffer_, std::make_shared<WriteBuffer>());
    if (buffer->get_size_bytes() == 0) return;
    std::shared_future<void> previous =
        full_buffers_.empty() ? std::shared_future<void>() : full_buffers_.back().ingested;
    auto ingested = std::async(std::launch::async, [this, &source = *buffer, previous]() mutable {
      if (previous.valid()) std::exchange(previous, {}).wait();
      if (get_background_status()) background_status_->record_status(ingest_buffer(source));
    });
    full_buffers_.push_back({std::move(buffer), std::move(ingested)});
  }

  void release_ingested_buffers() {
    while (!full_buffers_.empty() &&
           full_buffers_.front().ingested.wait_for(0s) == std::future_status::ready &&
           get_background_status()) {
      full_buffers_.pop_front();
      ++ingested_count_;
    }
  }

  // Runs on a background thread, for one buffer at a time.
  Status ingest_buffer(const WriteBuffer& buffer) {
    // A compaction that does not fit may need this buffer's erasures.
    while (!is_closing_ && !background_status_->is_compaction_blocked() &&
           count_level_zero_files() > kMaxLevelZeroFileCount)
      std::this_thread::sleep_for(10ms);
    if (is_closing_) return {};
    const std::string path = database_->GetName() + "/ingestion.tmp";
    Status status = write_table(buffer, path);
    for (; status.has_error_code(ErrorCode::kNoSpace) && should_wait_for_space_ && !is_closing_;
         status = write_table(buffer, path)) {
      database_->GetEnv()->DeleteFile(path).PermitUncheckedError();
      std::this_thread::sleep_for(1s);
    }
    RIDGE_TRY(status);
    rocksdb::IngestExternalFileOptions options;
    options.move_files = true;
    options.write_global_seqno = false;
    const TableRetentionScope retention_scope;
    return check_status(database_->IngestExternalFile({path}, options));
  }

  Status write_table(const WriteBuffer& buffer, const std::string& path) {
    // After a crash the name may be a second link to a live file, which opening it would truncate.
    rocksdb::Env& environment = *database_->GetEnv();
    if (!environment.FileExists(path).IsNotFound()) RIDGE_TRY(check_status(environment.DeleteFile(path)));

    const rocksdb::Options options = make_ingestion_options(database_->GetOptions());
    // With `bytes_per_sync`, a sync of the log does not wait for the whole table.
    rocksdb::SstFileWriter writer(rocksdb::EnvOptions(options), options, nullptr, false);
    RIDGE_TRY(check_status(writer.Open(path)));
    for (const auto& [partition_id, partition] : buffer.get_partitions()) {
      for (const WriteBuffer::Item& item : partition.sort_items()) {
        const std::optional<std::string_view> value = item.get_value();
        RIDGE_TRY(check_status(value ? writer.Put(item.get_key(), *value) : writer.Delete(item.get_key())));
      }
    }
    // A range deletion does not hide the keys of its own file.
    for (const auto& [begin, end] : buffer.get_erased_ranges())
      RIDGE_TRY(check_status(writer.DeleteRange(begin, end)));
    return check_status(writer.Finish());
  }

  // Runs on a thread of its own.
  void adjust_compaction(const std::stop_token& stop_token) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any timer;
    auto options = make_compaction_options(false, kAmpleFreeBytes);
    while (
        !timer.wait_for(lock, stop_token, kRateSampleInterval, [&] { return stop_token.stop_requested(); })) {
      const bool is_burst = unsampled_bytes_.exchange(0) >= kMinBurstBytesPerSample;
      uint64_t free_bytes = 0;
      if (!database_->GetEnv()->GetFreeSpace(database_->GetName(), &free_bytes).ok()) continue;
      auto next_options = make_compaction_options(is_burst, free_bytes);
      if (next_options != options && database_->SetOptions(next_options).ok())
        options = std::move(next_options);
    }
  }

  int count_level_zero_files() {
    std::string count;
    RIDGE_ASSERT(database_->GetProperty(rocksdb::DB::Properties::kNumFilesAtLevelPrefix + "0", &count));
    return std::stoi(count);
  }

  std::shared_ptr<rocksdb::DB> database_;
  std::shared_ptr<BackgroundStatus> background_status_;
  uint64_t buffer_bytes_;
  bool should_wait_for_space_;
  FailureHandler handle_read_failure_;
  rocksdb::ReadOptions read_options_;
  std::shared_ptr<WriteBuffer> buffer_ = std::make_shared<WriteBuffer>();
  std::deque<FullBuffer> full_buffers_;  // Oldest first.
  uint64_t ingested_count_ = 0;
  ReadCache read_cache_;
  EmptyRanges empty_ranges_;
  std::atomic<bool> is_closing_ = false;
  bool has_unreclaimed_erasures_ = true;
  ThreadPool compaction_thread_{1};
  ThreadPool snapshot_threads_{2};
  std::atomic<uint64_t> unsampled_bytes_ = 0;
  std::jthread burst_detector_{std::bind_front(&RocksDbStore::adjust_compaction, this)};
};

rocksdb::BlockBasedTableOptions make_table_options(const RocksDbOptions& limits) {
  rocksdb::BlockBasedTableOptions options;
  options.block_cache = rocksdb::NewLRUCache(limits.block_cache_bytes, 2);
  options.filter_policy.reset(rocksdb::NewBloomFilterPolicy(10));
  // Partitioned and cached, so that memory does not grow with the key count.
  options.index_type = rocksdb::BlockBasedTableOptions::kTwoLevelIndexSearch;
  options.partition_filters = true;
  options.cache_index_and_filter_blocks = true;
  options.pin_l0_filter_and_index_blocks_in_cache = true;
  // BlockVerificationScope requires these three.
  options.checksum = rocksdb::kXXH3;
  options.format_version = 5;
  options.max_auto_readahead_size = 0;
  return options;
}

rocksdb::Options make_database_options(const RocksDbOptions& limits) {
  rocksdb::Options options;
  options.avoid_unnecessary_blocking_io = true;
  options.max_background_jobs = 4;  // The threads are shared by all stores of the process.
  options.max_open_files = -1;      // BlockVerificationScope requires it.
  options.max_file_opening_threads = 1;
  options.stats_dump_period_sec = options.stats_persist_period_sec = 0;
  options.max_manifest_file_size = 64 * kMiB;
  options.advise_random_on_open = false;  // The kernel reads ahead for scans.
  options.bytes_per_sync = kMiB;
  options.allow_fallocate = false;  // A preallocation that fails keeps all the free space of the disk.

  options.level0_file_num_compaction_trigger = kIdleCompactionFileCount;
  // These limit only writes to the memtable, which is not used. kMaxLevelZeroFileCount is the real limit.
  options.level0_slowdown_writes_trigger = options.level0_stop_writes_trigger = 2 * kMaxLevelZeroFileCount;
  options.compression = rocksdb::kLZ4Compression;
  options.level_compaction_dynamic_level_bytes = true;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(make_table_options(limits)));
  options.table_properties_collector_factories.push_back(
      rocksdb::NewCompactOnDeletionCollectorFactory(64 * kKiB, 60 * kKiB, 0.5));
  return options;
}

Result<bool> has_tables(rocksdb::Env& environment, const std::string& directory) {
  std::vector<std::string> names;
  if (const rocksdb::Status status = environment.GetChildren(directory, &names); !status.ok())
    return make_error(ErrorCode::kIo, "cannot list {}: {}", directory, status.ToString());
  return std::ranges::any_of(names, [](const std::string& name) { return name.ends_with(".sst"); });
}

Result<std::unique_ptr<KeyValueStore>> open_store(const std::string& directory, RocksDbOptions options,
                                                  bool should_wait_for_space) {
  if (!options.handle_read_failure)
    options.handle_read_failure = [](const Error& error) { RIDGE_ASSERT(false, "{}", error.message); };
  const auto io_errors = std::make_shared<IoErrorRecorder>();
  const std::shared_ptr<rocksdb::Env> environment = rocksdb::NewCompositeEnv(make_verifying_file_system(
      make_retaining_file_system(make_recording_file_system(
          options.file_system ? options.file_system : rocksdb::FileSystem::Default(), io_errors)),
      options.read_timeout));
  const auto background_status = std::make_shared<BackgroundStatus>(io_errors);
  rocksdb::Options database_options = make_database_options(options);
  database_options.env = environment.get();
  database_options.info_log = make_rocksdb_logger(directory);
  database_options.listeners.push_back(background_status);

  // RocksDB lists the directory before it creates it, and logs that failure.
  RIDGE_TRY(convert_status(environment->CreateDirIfMissing(directory), *io_errors));
  // Otherwise a store that lost its file CURRENT would open as an empty one.
  RIDGE_ASSIGN(const bool is_populated, has_tables(*environment, directory));
  database_options.create_if_missing = !is_populated;
  rocksdb::DB* opened_database = nullptr;
  if (const Status status =
          convert_status(rocksdb::DB::Open(database_options, directory, &opened_database), *io_errors);
      !status)
    return add_context(status.error(), fmt::format("cannot open {}", directory));
  // The deleter keeps the environment alive.
  std::shared_ptr<rocksdb::DB> database(opened_database,
                                        [environment](rocksdb::DB* pointer) { delete pointer; });
  return std::unique_ptr<KeyValueStore>(
      std::make_unique<RocksDbStore>(std::move(database), background_status, options, should_wait_for_space));
}

}  // namespace

Result<std::unique_ptr<KeyValueStore>> open_rocksdb_store(const std::string& directory,
                                                          RocksDbOptions options) {
  return open_store(directory, std::move(options), true);
}

Result<std::unique_ptr<KeyValueStore>> open_rocksdb_store_for_loading(const std::string& directory) {
  return open_store(directory, {}, false);
}

}  // namespace ridge
