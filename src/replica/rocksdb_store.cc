#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/listener.h>
#include <rocksdb/slice_transform.h>
#include <rocksdb/table.h>
#include <rocksdb/utilities/table_properties_collectors.h>

#include <atomic>

#include "base/assertion.h"
#include "replica/store.h"
#include "runtime/runtime.h"

namespace ridge {
namespace {

void assert_success(const rocksdb::Status& status) {
  RIDGE_ASSERT(status.ok(), "the metadata store failed: {}", status.ToString());
}

// Called on RocksDB's background threads.
struct FlushListener final : rocksdb::EventListener {
  void OnFlushCompleted(rocksdb::DB* /*database*/, const rocksdb::FlushJobInfo& flush) override {
    uint64_t previous = flushed_sequence;
    while (previous < flush.largest_seqno &&
           !flushed_sequence.compare_exchange_weak(previous, flush.largest_seqno)) {
    }
  }
  void OnBackgroundError(rocksdb::BackgroundErrorReason /*reason*/, rocksdb::Status* status) override {
    assert_success(*status);
  }

  std::atomic<uint64_t> flushed_sequence = 0;
};

class RocksDbCursor final : public StoreCursor {
 public:
  RocksDbCursor(rocksdb::DB& database, std::string_view begin, std::string_view end, bool should_fill_cache)
      : end_(end), end_slice_(end_) {
    rocksdb::ReadOptions options;
    options.iterate_upper_bound = &end_slice_;
    options.fill_cache = should_fill_cache;
    iterator_.reset(database.NewIterator(options));
    iterator_->Seek(begin);
    assert_success(iterator_->status());
  }

  bool is_valid() const override { return iterator_->Valid(); }
  std::string_view get_key() const override { return iterator_->key().ToStringView(); }
  std::string_view get_value() const override { return iterator_->value().ToStringView(); }
  void advance() override {
    iterator_->Next();
    if (!iterator_->Valid()) assert_success(iterator_->status());
  }

 private:
  std::string end_;
  rocksdb::Slice end_slice_;
  std::unique_ptr<rocksdb::Iterator> iterator_;
};

class RocksDbStore final : public KeyValueStore {
 public:
  RocksDbStore(std::unique_ptr<rocksdb::DB> database, std::shared_ptr<FlushListener> listener)
      : database_(std::move(database)), listener_(std::move(listener)) {
    listener_->flushed_sequence = database_->GetLatestSequenceNumber();
    write_options_.disableWAL = true;
    write_options_.no_slowdown = true;
  }

  std::optional<std::string> get(std::string_view key) override {
    std::string value;
    const rocksdb::Status status = database_->Get(read_options_, key, &value);
    if (status.IsNotFound()) return std::nullopt;
    assert_success(status);
    return value;
  }

  std::unique_ptr<StoreCursor> scan(std::string_view begin, std::string_view end) override {
    return std::make_unique<RocksDbCursor>(*database_, begin, end, true);
  }

  std::unique_ptr<StoreCursor> scan_snapshot(std::string_view begin, std::string_view end) override {
    return std::make_unique<RocksDbCursor>(*database_, begin, end, false);
  }

  bool try_write(std::span<const StoreWrite> batch) override {
    batch_.Clear();
    for (const StoreWrite& write : batch) {
      if (write.kind == StoreWrite::Kind::kPut)
        assert_success(batch_.Put(write.key, write.value));
      else if (write.kind == StoreWrite::Kind::kErase)
        assert_success(batch_.Delete(write.key));
      else
        assert_success(batch_.DeleteRange(write.key, write.value));
    }
    const rocksdb::Status status = database_->Write(write_options_, &batch_);
    if (status.IsIncomplete()) return false;
    assert_success(status);
    return true;
  }

  Task<Status> flush() override {
    // A flush reports the greatest sequence number that it wrote, and it drops a deletion that it can
    // resolve. This put is the last write, so its number is reported.
    const StoreWrite marker{.key = {}, .value = {}};
    co_await write_to_store(*this, {&marker, 1});
    const uint64_t sequence = database_->GetLatestSequenceNumber();
    rocksdb::FlushOptions options;
    options.wait = false;
    options.allow_write_stall = true;
    assert_success(database_->Flush(options));
    while (listener_->flushed_sequence < sequence) co_await sleep_for(kStoreRetryInterval);
    co_return {};
  }

 private:
  std::unique_ptr<rocksdb::DB> database_;
  std::shared_ptr<FlushListener> listener_;
  rocksdb::ReadOptions read_options_;
  rocksdb::WriteOptions write_options_;
  rocksdb::WriteBatch batch_;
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
  options.avoid_flush_during_shutdown = true;  // The log is replayed instead.
  options.avoid_unnecessary_blocking_io = true;
  options.allow_concurrent_memtable_write = false;
  options.max_background_jobs = 4;  // The threads are shared by all stores of the process.
  options.max_open_files = 1024;
  options.max_file_opening_threads = 1;
  options.stats_dump_period_sec = options.stats_persist_period_sec = 0;
  options.info_log_level = rocksdb::WARN_LEVEL;
  options.keep_log_file_num = 2;
  options.max_log_file_size = 4 * kMiB;
  options.max_manifest_file_size = 64 * kMiB;
  options.bytes_per_sync = kMiB;

  options.write_buffer_size = limits.memtable_bytes;
  options.max_write_buffer_number = 4;
  options.memtable_prefix_bloom_size_ratio = 0.02;
  options.memtable_whole_key_filtering = true;
  options.memtable_insert_with_hint_prefix_extractor.reset(rocksdb::NewFixedPrefixTransform(4));
  options.compression = rocksdb::kLZ4Compression;
  options.level_compaction_dynamic_level_bytes = true;
  options.level0_slowdown_writes_trigger = 32;
  options.level0_stop_writes_trigger = 48;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(make_table_options(limits)));
  options.table_properties_collector_factories.push_back(
      rocksdb::NewCompactOnDeletionCollectorFactory(64 * 1024, 60 * 1024, 0.5));
  return options;
}

}  // namespace

Result<std::unique_ptr<KeyValueStore>> open_rocksdb_store(const std::string& directory,
                                                          RocksDbOptions options) {
  auto listener = std::make_shared<FlushListener>();
  rocksdb::Options database_options = make_database_options(options);
  database_options.listeners.push_back(listener);
  rocksdb::DB* database = nullptr;
  const rocksdb::Status status = rocksdb::DB::Open(database_options, directory, &database);
  if (!status.ok()) {
    return make_error(status.IsCorruption() ? ErrorCode::kCorrupt : ErrorCode::kIo,
                      "cannot open the metadata store {}: {}", directory, status.ToString());
  }
  return std::unique_ptr<KeyValueStore>(
      std::make_unique<RocksDbStore>(std::unique_ptr<rocksdb::DB>(database), std::move(listener)));
}

}  // namespace ridge
