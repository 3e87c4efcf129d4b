// Bit flips, read errors and write errors in the files of a real store.

#include <rocksdb/db.h>
#include <rocksdb/file_system.h>
#include <rocksdb/utilities/options_util.h>

#include <filesystem>
#include <fstream>
#include <set>

#include "base/key_encoding.h"
#include "runtime/real/real_runtime.h"
#include "unit/replica/store_model.h"

namespace ridge {
namespace {

namespace fs = std::filesystem;

// Fails one table read or one write or sync, selected by its index.
class FailingFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  FailingFileSystem() : FileSystemWrapper(rocksdb::FileSystem::Default()) {}

  const char* Name() const override { return "FailingFileSystem"; }

  rocksdb::IOStatus NewRandomAccessFile(const std::string& path, const rocksdb::FileOptions& options,
                                        std::unique_ptr<rocksdb::FSRandomAccessFile>* file,
                                        rocksdb::IODebugContext* context) override {
    rocksdb::IOStatus status = target()->NewRandomAccessFile(path, options, file, context);
    if (status.ok()) *file = std::make_unique<ReadableFile>(std::move(*file), remaining_read_count);
    return status;
  }

  rocksdb::IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                                    std::unique_ptr<rocksdb::FSWritableFile>* file,
                                    rocksdb::IODebugContext* context) override {
    rocksdb::IOStatus status = target()->NewWritableFile(path, options, file, context);
    if (status.ok())
      *file = std::make_unique<WritableFile>(std::move(*file), remaining_write_count, remaining_sync_count);
    return status;
  }

  // The operation that finds zero fails.
  std::atomic<int> remaining_read_count = -1;
  std::atomic<int> remaining_write_count = -1;
  std::atomic<int> remaining_sync_count = -1;

 private:
  struct ReadableFile final : rocksdb::FSRandomAccessFileOwnerWrapper {
    ReadableFile(std::unique_ptr<rocksdb::FSRandomAccessFile> file, std::atomic<int>& count)
        : FSRandomAccessFileOwnerWrapper(std::move(file)), remaining_count(count) {}
    rocksdb::IOStatus Read(uint64_t offset, size_t length, const rocksdb::IOOptions& options,
                           rocksdb::Slice* result, char* scratch,
                           rocksdb::IODebugContext* context) const override {
      if (remaining_count-- == 0) return rocksdb::IOStatus::IOError("injected");
      return target()->Read(offset, length, options, result, scratch, context);
    }
    std::atomic<int>& remaining_count;
  };

  struct WritableFile final : rocksdb::FSWritableFileOwnerWrapper {
    WritableFile(std::unique_ptr<rocksdb::FSWritableFile> file, std::atomic<int>& count,
                 std::atomic<int>& sync_count)
        : FSWritableFileOwnerWrapper(std::move(file)),
          remaining_sync_count(sync_count),
          remaining_count(count) {}
    using FSWritableFileOwnerWrapper::Append;
    rocksdb::IOStatus Append(const rocksdb::Slice& data, const rocksdb::IOOptions& options,
                             rocksdb::IODebugContext* context) override {
      if (remaining_count-- == 0) return rocksdb::IOStatus::IOError("injected");
      return target()->Append(data, options, context);
    }
    rocksdb::IOStatus Sync(const rocksdb::IOOptions& options, rocksdb::IODebugContext* context) override {
      if (remaining_sync_count-- == 0) return rocksdb::IOStatus::IOError("injected");
      return target()->Sync(options, context);
    }
    std::atomic<int>& remaining_sync_count;
    std::atomic<int>& remaining_count;
  };
};

class StoreDamageTest : public testing::Test {
 protected:
  // The store has several tables in its last level, and one above them that overwrites and erases keys.
  void SetUp() override {
    ASSERT_NE(mkdtemp(directory_.data()), nullptr);
    ASSERT_OK(open_store());
    ASSERT_OK(write_keys(1, "first value "));
    store_.reset();
    earlier_models_ = {Model(), model_};
    compact_into_several_tables();
    ASSERT_OK(open_store());
    const std::string range[] = {make_test_key(100), make_test_key(120)};
    const StoreWrite erasure{StoreWrite::Kind::kEraseRange, range[0], range[1]};
    ASSERT_TRUE(store_->try_write({&erasure, 1}));
    model_.erase(model_.find(range[0]), model_.find(range[1]));
    ASSERT_OK(write_keys(7, "second value "));
    store_.reset();
    fs::rename(get_store_path(), get_original_path());
  }

  void TearDown() override {
    store_.reset();
    fs::remove_all(directory_);
  }

  static std::string make_test_key(uint32_t index) { return make_key('k', index); }
  fs::path get_store_path() const { return directory_ + "/store"; }
  fs::path get_original_path() const { return directory_ + "/original"; }

  Status open_store() {
    store_.reset();
    RIDGE_ASSIGN(store_, open_rocksdb_store(get_store_path(), {.handle_read_failure =
                                                                   [this](const Error&) { ++failure_count_; },
                                                               .file_system = file_system_}));
    return {};
  }

  Status write_keys(uint32_t stride, const std::string& value_prefix) {
    std::mt19937_64 random(stride);
    for (uint32_t index = 0; index < kKeyCount; index += stride) {
      const auto pair =
          model_.insert_or_assign(make_test_key(index), value_prefix + std::to_string(random())).first;
      const StoreWrite write{.key = pair->first, .value = pair->second};
      EXPECT_TRUE(store_->try_write({&write, 1}));
    }
    return runtime_.run(store_->flush());
  }

  void compact_into_several_tables() {
    rocksdb::DBOptions database_options;
    std::vector<rocksdb::ColumnFamilyDescriptor> families;
    ASSERT_TRUE(
        rocksdb::LoadLatestOptions(rocksdb::ConfigOptions(), get_store_path(), &database_options, &families)
            .ok());
    rocksdb::Options options(database_options, families.front().options);
    options.target_file_size_base = 3 * kKiB;
    rocksdb::DB* opened_database = nullptr;
    ASSERT_TRUE(rocksdb::DB::Open(options, get_store_path(), &opened_database).ok());
    const std::unique_ptr<rocksdb::DB> database(opened_database);
    rocksdb::CompactRangeOptions compaction;
    compaction.bottommost_level_compaction = rocksdb::BottommostLevelCompaction::kForce;
    ASSERT_TRUE(database->CompactRange(compaction, nullptr, nullptr).ok());
    std::vector<rocksdb::LiveFileMetaData> tables;
    database->GetLiveFilesMetaData(&tables);
    ASSERT_GE(tables.size(), 3);
  }

  void restore_original_files() {
    store_.reset();
    fs::remove_all(get_store_path());
    fs::copy(get_original_path(), get_store_path());
  }

  static void flip_bit(const fs::path& path, uint64_t bit_index) {
    std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
    const auto offset = static_cast<std::streamoff>(bit_index / 8);
    const int byte = file.seekg(offset).get();
    file.seekp(offset).put(static_cast<char>(byte ^ (1 << (bit_index % 8))));
  }

  // Each way of reading must report a failure or return the right pairs. A store that lost a suffix of its
  // manifest is an old disk, which the log or the restart rule detects.
  void expect_no_wrong_result(bool may_be_old) {
    uint64_t known_failure_count = failure_count_;
    const auto is_acceptable = [&](const Model& pairs) {
      return std::exchange(known_failure_count, failure_count_) != failure_count_ || pairs == model_ ||
             (may_be_old && earlier_models_.contains(pairs));
    };
    const Result<Model> snapshot_pairs = runtime_.run(read_snapshot(*store_->take_snapshot("k"), "k"));
    failure_count_ += !snapshot_pairs;
    EXPECT_TRUE(is_acceptable(snapshot_pairs ? *snapshot_pairs : Model())) << "wrong snapshot";
    EXPECT_TRUE(is_acceptable(read_all(*store_->scan("k", "l")))) << "wrong scan";
    Model pairs;
    for (uint32_t index = 0; index < kKeyCount; ++index) {
      if (const auto value = store_->get(make_test_key(index))) pairs[make_test_key(index)] = *value;
    }
    EXPECT_TRUE(is_acceptable(pairs)) << "wrong point read";
  }

  static constexpr uint32_t kKeyCount = 500;
  std::string directory_ = "/dev/shm/ridge-store-XXXXXX";
  RealRuntime runtime_;
  std::shared_ptr<FailingFileSystem> file_system_ = std::make_shared<FailingFileSystem>();
  std::unique_ptr<KeyValueStore> store_;
  Model model_;
  std::set<Model> earlier_models_;
  uint64_t failure_count_ = 0;
};

// RIDGE_BIT_STRIDE=1 flips every bit.
TEST_F(StoreDamageTest, BitFlipsNeverGiveWrongResults) {
  const char* const stride_text = std::getenv("RIDGE_BIT_STRIDE");
  for (const fs::directory_entry& file : fs::directory_iterator(get_original_path())) {
    const std::string name = file.path().filename();
    const bool is_manifest = name.starts_with("MANIFEST");
    const bool is_read = is_manifest || name == "CURRENT" || name.ends_with(".sst");
    const uint64_t bit_count = 8 * file.file_size();
    const uint64_t stride =
        stride_text && is_read ? std::stoull(stride_text) : (bit_count / (is_read ? 50 : 3)) | 1;
    failure_count_ = 0;
    for (uint64_t bit_index = 0; bit_index < bit_count; bit_index += stride) {
      SCOPED_TRACE(fmt::format("bit {} of {}", bit_index, name));
      restore_original_files();
      flip_bit(get_store_path() / name, bit_index);
      if (const Status status = open_store(); !status) {
        EXPECT_ERROR(status, ErrorCode::kCorrupt);
        ++failure_count_;
        continue;
      }
      const uint64_t old_failure_count = failure_count_;
      expect_no_wrong_result(is_manifest);
      if (failure_count_ > old_failure_count)
        EXPECT_ERROR(runtime_.run(store_->verify_files()), ErrorCode::kCorrupt);
    }
    EXPECT_EQ(failure_count_ > 0, is_read) << name;
  }
}

TEST_F(StoreDamageTest, EveryBitOfTheFooterIsVerified) {
  constexpr uint64_t kFooterBytes = 53;
  // Between these offsets there may be padding.
  constexpr uint64_t kHandlesEnd = 6;
  constexpr uint64_t kVersionOffset = 41;
  for (const fs::directory_entry& file : fs::directory_iterator(get_original_path())) {
    for (uint64_t bit_index = 0; file.path().extension() == ".sst" && bit_index < 8 * kFooterBytes;
         ++bit_index) {
      if (bit_index / 8 >= kHandlesEnd && bit_index / 8 < kVersionOffset) continue;
      restore_original_files();
      flip_bit(get_store_path() / file.path().filename(), 8 * (file.file_size() - kFooterBytes) + bit_index);
      EXPECT_ERROR(open_store(), ErrorCode::kCorrupt);
    }
  }
}

TEST_F(StoreDamageTest, MissingFilesAreDamage) {
  for (const fs::directory_entry& file : fs::directory_iterator(get_original_path())) {
    const std::string name = file.path().filename();
    if (name != "CURRENT" && !name.starts_with("MANIFEST") && !name.ends_with(".sst")) continue;
    SCOPED_TRACE(name);
    restore_original_files();
    fs::remove(get_store_path() / name);
    EXPECT_ERROR(open_store(), ErrorCode::kCorrupt);
  }
}

TEST_F(StoreDamageTest, ReadErrorsNeverGiveWrongResults) {
  for (int read_index = 0; file_system_->remaining_read_count < 0; ++read_index) {
    SCOPED_TRACE(read_index);
    restore_original_files();
    file_system_->remaining_read_count = read_index;
    if (open_store()) expect_no_wrong_result(false);
  }
  EXPECT_GT(failure_count_, 5);
}

TEST_F(StoreDamageTest, AReadErrorDuringVerificationIsNoDamage) {
  restore_original_files();
  ASSERT_TRUE(open_store());
  file_system_->remaining_read_count = 0;
  EXPECT_ERROR(runtime_.run(store_->verify_files()), ErrorCode::kIo);
  EXPECT_OK(runtime_.run(store_->verify_files()));
}

TEST_F(StoreDamageTest, AReadErrorDuringTheOpenIsNoDamage) {
  for (int read_index = 0; file_system_->remaining_read_count < 0; ++read_index) {
    restore_original_files();
    file_system_->remaining_read_count = read_index;
    Status status = open_store();
    if (status) status = runtime_.run(store_->verify_files());
    EXPECT_FALSE(status.has_error_code(ErrorCode::kCorrupt)) << read_index << ": " << status.error().message;
  }
}

TEST_F(StoreDamageTest, WriteErrorsFailTheFlushAndKeepTheStore) {
  const Model original_model = model_;
  int failed_flush_count = 0;
  for (int write_index = 0; write_index == failed_flush_count; ++write_index) {
    restore_original_files();
    model_ = original_model;
    ASSERT_OK(open_store());
    file_system_->remaining_write_count = write_index;
    const Status status = write_keys(3, "third value ");
    file_system_->remaining_write_count = -1;
    if (!status) {
      ++failed_flush_count;
      EXPECT_ERROR(store_->get_background_status(), ErrorCode::kIo);
      expect_no_wrong_result(false);
      model_ = original_model;
    }
    ASSERT_OK(open_store());
    expect_no_wrong_result(false);
  }
  EXPECT_GE(failed_flush_count, 2) << "expected failures of the table and of the manifest";
  EXPECT_EQ(failure_count_, 0);
}

TEST_F(StoreDamageTest, SyncErrorsFailTheFlushAndKeepTheStore) {
  const Model original_model = model_;
  // A flush whose last sync failed may have taken effect.
  earlier_models_ = {original_model};
  int failed_flush_count = 0;
  for (int sync_index = 0; sync_index == failed_flush_count; ++sync_index) {
    restore_original_files();
    model_ = original_model;
    ASSERT_OK(open_store());
    file_system_->remaining_sync_count = sync_index;
    const Status status = write_keys(3, "third value ");
    file_system_->remaining_sync_count = -1;
    failed_flush_count += !status;
    ASSERT_OK(open_store());
    expect_no_wrong_result(!status);
  }
  EXPECT_GE(failed_flush_count, 3) << "expected a failure of the table, and two of the manifest";
  EXPECT_EQ(failure_count_, 0);
}

TEST_F(StoreDamageTest, CompactionStopsAtADamagedTable) {
  const Model original_model = model_;
  for (const fs::directory_entry& file : fs::directory_iterator(get_original_path())) {
    if (file.path().extension() != ".sst") continue;
    restore_original_files();
    model_ = original_model;
    flip_bit(get_store_path() / file.path().filename(), 160);
    ASSERT_OK(open_store());
    // Ingestion waits for compaction long before the last iteration.
    Status status;
    for (int count = 0; count < 100 && status; ++count) status = write_keys(kKeyCount - 1, "later value ");
    EXPECT_ERROR(status, ErrorCode::kCorrupt);
    expect_no_wrong_result(false);
  }
}

}  // namespace
}  // namespace ridge
