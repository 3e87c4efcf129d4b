#include "backup/temporary_table.h"

#include <rocksdb/cache.h>
#include <rocksdb/db.h>
#include <rocksdb/table.h>

#include <cstdlib>
#include <filesystem>

namespace ridge {
namespace {

rocksdb::Options make_database_options() {
  rocksdb::BlockBasedTableOptions table_options;
  table_options.block_cache = rocksdb::NewLRUCache(4 * kMiB, /*num_shard_bits=*/0);
  table_options.cache_index_and_filter_blocks = true;
  rocksdb::Options options;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table_options));
  options.create_if_missing = options.avoid_flush_during_shutdown = true;
  options.write_buffer_size = 4 * kMiB;
  options.target_file_size_base = 16 * kMiB;
  options.max_open_files = 128;
  return options;
}

}  // namespace

TemporaryTable::TemporaryTable(size_t max_buffer_bytes) : max_buffer_bytes_(max_buffer_bytes) {}

TemporaryTable::~TemporaryTable() {
  database_.reset();
  std::error_code error;
  if (!directory_.empty()) std::filesystem::remove_all(directory_, error);
}

void TemporaryTable::record_status(const rocksdb::Status& status) {
  if (!status_ || status.ok() || status.IsNotFound()) return;
  status_ =
      make_error(ErrorCode::kIo, "cannot use the temporary directory {}: {}; set TMPDIR to another disk",
                 directory_, status.ToString());
}

void TemporaryTable::move_to_disk() {
  const char* parent_directory = std::getenv("TMPDIR");
  std::string path = fmt::format("{}/ridge-XXXXXX", parent_directory != nullptr ? parent_directory : "/tmp");
  if (::mkdtemp(path.data()) == nullptr) {
    const int error_number = errno;
    status_ = make_system_error(error_number, "cannot create the temporary directory " + path);
    return;
  }
  directory_ = std::move(path);
  rocksdb::DB* database = nullptr;
  record_status(rocksdb::DB::Open(make_database_options(), directory_, &database));
  database_.reset(database);
  for (const auto& [key, value] : std::exchange(buffer_, {})) put_value(key, value);
}

void TemporaryTable::put_value(const std::string& key, const std::string& value) {
  if (!status_) return;
  if (database_) {
    rocksdb::WriteOptions options;
    options.disableWAL = true;
    return record_status(database_->Put(options, key, value));
  }
  buffer_[key] = value;
  buffer_bytes_ += key.size() + value.size();
  if (buffer_bytes_ > max_buffer_bytes_) move_to_disk();
}

std::optional<std::string> TemporaryTable::find_value(const std::string& key) {
  if (!status_) return std::nullopt;
  if (!database_) {
    const auto entry = buffer_.find(key);
    return entry == buffer_.end() ? std::nullopt : std::optional(entry->second);
  }
  std::string value;
  const rocksdb::Status status = database_->Get({}, key, &value);
  record_status(status);
  return status.ok() ? std::optional(std::move(value)) : std::nullopt;
}

void TemporaryTable::visit_entries(absl::FunctionRef<void(std::string_view, std::string_view)> visitor) {
  if (!status_) return;
  for (const auto& [key, value] : buffer_) visitor(key, value);
  if (!database_) return;
  rocksdb::ReadOptions options;
  options.fill_cache = false;
  const std::unique_ptr<rocksdb::Iterator> iterator(database_->NewIterator(options));
  for (iterator->SeekToFirst(); iterator->Valid() && status_; iterator->Next())
    visitor(iterator->key().ToStringView(), iterator->value().ToStringView());
  record_status(iterator->status());
}

}  // namespace ridge
