// RocksDB holds the sorted files, their caches and their compaction. Its memtable is not used: writes collect
// in a WriteBuffer, which a background thread turns into a file and ingests (journal/042-metadata-store.md).

#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/listener.h>
#include <rocksdb/sst_file_writer.h>
#include <rocksdb/table.h>
#include <rocksdb/utilities/table_properties_collectors.h>

#include <atomic>
#include <deque>
#include <future>
#include <thread>

#include "base/assertion.h"
#include "replica/empty_ranges.h"
#include "replica/store.h"
#include "replica/write_buffer.h"
#include "runtime/runtime.h"

namespace ridge {
namespace {

constexpr size_t kMaxFullBufferCount = 3;
// Ingestion waits for compaction beyond this, which stalls the writes once the buffers are full.
constexpr int kMaxLevelZeroFileCount = 24;
// A seek that takes longer has probably passed many tombstones.
constexpr Duration kSlowSeekDuration = 20us;

void assert_success(const rocksdb::Status& status) {
  RIDGE_ASSERT(status.ok(), "the metadata store failed: {}", status.ToString());
}

struct ErrorListener final : rocksdb::EventListener {
  void OnBackgroundError(rocksdb::BackgroundErrorReason /*reason*/, rocksdb::Status* status) override {
    assert_success(*status);
  }
};

class RocksDbCursor final : public SeekableCursor {
 public:
  RocksDbCursor(rocksdb::DB& database, std::string_view end, bool should_fill_cache)
      : end_(end), end_slice_(end_) {
    rocksdb::ReadOptions options;
    options.iterate_upper_bound = &end_slice_;
    options.fill_cache = should_fill_cache;
    iterator_.reset(database.NewIterator(options));
  }

  bool is_valid() const override { return is_valid_; }
  std::string_view get_key() const override { return iterator_->key().ToStringView(); }
  std::string_view get_value() const override { return iterator_->value().ToStringView(); }

  void advance() override {
    iterator_->Next();
    update_validity();
  }

  void seek(std::string_view key) override {
    is_valid_ = false;
    if (key >= end_) return;
    iterator_->Seek(key);
    update_validity();
  }

 private:
  void update_validity() {
    is_valid_ = iterator_->Valid();
    if (!is_valid_) assert_success(iterator_->status());
  }

  std::string end_;
  rocksdb::Slice end_slice_;
  std::unique_ptr<rocksdb::Iterator> iterator_;
  bool is_valid_ = false;
};

class RocksDbStore final : public KeyValueStore {
 public:
  RocksDbStore(std::unique_ptr<rocksdb::DB> database, uint64_t buffer_bytes)
      : database_(std::move(database)), buffer_bytes_(buffer_bytes) {}

  ~RocksDbStore() override {
    is_closing_ = true;
    for (const FullBuffer& full_buffer : full_buffers_) full_buffer.ingested.wait();
  }

  std::optional<std::string> get(std::string_view key) override {
    for (size_t age = 0; age <= full_buffers_.size(); ++age) {
      const WriteBuffer& buffer = age == 0 ? *buffer_ : *full_buffers_[full_buffers_.size() - age].buffer;
      if (const WriteBuffer::Item* item = buffer.find_item(key))
        return std::optional<std::string>(item->get_value());
      if (buffer.find_erased_range(key) != nullptr) return std::nullopt;
    }
    std::string value;
    const rocksdb::Status status = database_->Get(read_options_, key, &value);
    if (status.IsNotFound()) return std::nullopt;
    assert_success(status);
    return value;
  }

  std::unique_ptr<StoreCursor> scan(std::string_view begin, std::string_view end) override {
    std::unique_ptr<SeekableCursor> cursor =
        make_layered_cursor(buffer_, make_immutable_cursor(end, true), end);
    const std::string_view start_key = empty_ranges_.skip_empty_range(begin);
    const auto start_time = std::chrono::steady_clock::now();
    cursor->seek(start_key);
    if (start_key != begin || std::chrono::steady_clock::now() - start_time > kSlowSeekDuration) {
      empty_ranges_.add_range(std::string(begin), std::string(cursor->is_valid() ? cursor->get_key() : end));
    }
    return cursor;
  }

  std::unique_ptr<StoreCursor> scan_snapshot(std::string_view begin, std::string_view end) override {
    start_ingestion();
    std::unique_ptr<SeekableCursor> cursor = make_immutable_cursor(end, false);
    cursor->seek(begin);
    return cursor;
  }

  bool try_write(std::span<const StoreWrite> batch) override {
    release_ingested_buffers();
    if (full_buffers_.size() >= kMaxFullBufferCount) return false;
    buffer_->write(batch);
    for (const StoreWrite& write : batch) {
      if (write.kind == StoreWrite::Kind::kPut) empty_ranges_.exclude_key(write.key);
    }
    if (buffer_->get_size_bytes() >= buffer_bytes_) start_ingestion();
    return true;
  }

  Task<Status> flush() override {
    start_ingestion();
    const uint64_t required_count = ingested_count_ + full_buffers_.size();
    for (; ingested_count_ < required_count; release_ingested_buffers())
      co_await sleep_for(kStoreRetryInterval);
    co_return {};
  }

 private:
  struct FullBuffer {
    std::shared_ptr<const WriteBuffer> buffer;
    std::shared_future<void> ingested;
  };

  // Covers everything but the present buffer. A full buffer may be in the database too, which is harmless.
  std::unique_ptr<SeekableCursor> make_immutable_cursor(std::string_view end, bool should_fill_cache) {
    std::unique_ptr<SeekableCursor> cursor =
        std::make_unique<RocksDbCursor>(*database_, end, should_fill_cache);
    for (const FullBuffer& full_buffer : full_buffers_) {
      cursor = make_layered_cursor(full_buffer.buffer, std::move(cursor), end);
    }
    return cursor;
  }

  void start_ingestion() {
    if (buffer_->get_size_bytes() == 0) return;
    std::shared_ptr<const WriteBuffer> buffer = std::exchange(buffer_, std::make_shared<WriteBuffer>());
    std::shared_future<void> previous =
        full_buffers_.empty() ? std::shared_future<void>() : full_buffers_.back().ingested;
    auto ingested = std::async(std::launch::async, [this, &source = *buffer, previous]() mutable {
      if (previous.valid()) std::exchange(previous, {}).wait();
      ingest_buffer(source);
    });
    full_buffers_.push_back({std::move(buffer), std::move(ingested)});
  }

  void release_ingested_buffers() {
    while (!full_buffers_.empty() &&
           full_buffers_.front().ingested.wait_for(0s) == std::future_status::ready) {
      full_buffers_.pop_front();
      ++ingested_count_;
    }
  }

  // Runs on a background thread, for one buffer at a time.
  void ingest_buffer(const WriteBuffer& buffer) {
    while (!is_closing_ && count_level_zero_files() > kMaxLevelZeroFileCount)
      std::this_thread::sleep_for(10ms);
    if (is_closing_) return;
    const std::string path = database_->GetName() + "/ingestion.tmp";
    // After a crash the name may be a second link to a live file, which opening it would truncate.
    rocksdb::Env& environment = *database_->GetEnv();
    if (!environment.FileExists(path).IsNotFound()) assert_success(environment.DeleteFile(path));

    rocksdb::SstFileWriter writer(rocksdb::EnvOptions(), database_->GetOptions(), nullptr, false);
    assert_success(writer.Open(path));
    for (const WriteBuffer::Item& item : buffer.get_items()) {
      const std::optional<std::string_view> value = item.get_value();
      assert_success(value ? writer.Put(item.get_key(), *value) : writer.Delete(item.get_key()));
    }
    // A range deletion does not hide the keys of its own file.
    for (const auto& [begin, end] : buffer.get_erased_ranges())
      assert_success(writer.DeleteRange(begin, end));
    assert_success(writer.Finish());

    rocksdb::IngestExternalFileOptions options;
    options.move_files = true;
    options.write_global_seqno = false;
    assert_success(database_->IngestExternalFile({path}, options));
  }

  int count_level_zero_files() {
    std::string count;
    RIDGE_ASSERT(database_->GetProperty(rocksdb::DB::Properties::kNumFilesAtLevelPrefix + "0", &count));
    return std::stoi(count);
  }

  std::unique_ptr<rocksdb::DB> database_;
  uint64_t buffer_bytes_;
  rocksdb::ReadOptions read_options_;
  std::shared_ptr<WriteBuffer> buffer_ = std::make_shared<WriteBuffer>();
  std::deque<FullBuffer> full_buffers_;  // Oldest first.
  uint64_t ingested_count_ = 0;
  EmptyRanges empty_ranges_;
  std::atomic<bool> is_closing_ = false;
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
  options.checksum = rocksdb::kXXH3;
  return options;
}

rocksdb::Options make_database_options(const RocksDbOptions& limits) {
  rocksdb::Options options;
  options.create_if_missing = true;
  options.avoid_unnecessary_blocking_io = true;
  options.max_background_jobs = 4;  // The threads are shared by all stores of the process.
  options.max_open_files = 1024;
  options.max_file_opening_threads = 1;
  options.stats_dump_period_sec = options.stats_persist_period_sec = 0;
  options.info_log_level = rocksdb::WARN_LEVEL;
  options.keep_log_file_num = 2;
  options.max_log_file_size = 4 * kMiB;
  options.max_manifest_file_size = 64 * kMiB;
  options.listeners.push_back(std::make_shared<ErrorListener>());
  options.bytes_per_sync = kMiB;

  options.compression = rocksdb::kLZ4Compression;
  options.level_compaction_dynamic_level_bytes = true;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(make_table_options(limits)));
  options.table_properties_collector_factories.push_back(
      rocksdb::NewCompactOnDeletionCollectorFactory(64 * kKiB, 60 * kKiB, 0.5));
  return options;
}

}  // namespace

Result<std::unique_ptr<KeyValueStore>> open_rocksdb_store(const std::string& directory,
                                                          RocksDbOptions options) {
  rocksdb::DB* database = nullptr;
  const rocksdb::Status status = rocksdb::DB::Open(make_database_options(options), directory, &database);
  if (!status.ok()) {
    return make_error(status.IsCorruption() ? ErrorCode::kCorrupt : ErrorCode::kIo,
                      "cannot open the metadata store {}: {}", directory, status.ToString());
  }
  return std::unique_ptr<KeyValueStore>(
      std::make_unique<RocksDbStore>(std::unique_ptr<rocksdb::DB>(database), options.buffer_bytes));
}

}  // namespace ridge
