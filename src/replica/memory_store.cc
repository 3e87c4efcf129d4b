#include <absl/container/btree_map.h>

#include "base/checksum.h"
#include "base/codec.h"
#include "base/key_encoding.h"
#include "replica/write_list.h"
#include "runtime/file_system.h"
#include "runtime/synchronization.h"

namespace ridge {
namespace {

using Contents = absl::btree_map<std::string, std::string>;

struct SavedPair {
  std::string key;
  std::string value;
};

struct SavedContents {
  std::vector<SavedPair> pairs;
};

struct SavedFile {
  std::string encoded_contents;
  uint32_t checksum = 0;
};

class MemoryCursor final : public StoreCursor {
 public:
  MemoryCursor(std::shared_ptr<const Contents> contents, std::string_view begin, std::string_view end)
      : contents_(std::move(contents)), iterator_(contents_->lower_bound(std::string(begin))), end_(end) {}

  bool is_valid() const override { return iterator_ != contents_->end() && iterator_->first < end_; }
  std::string_view get_key() const override { return iterator_->first; }
  std::string_view get_value() const override { return iterator_->second; }
  void advance() override { ++iterator_; }

 private:
  std::shared_ptr<const Contents> contents_;
  Contents::const_iterator iterator_;
  std::string end_;
};

// Like an iterator of RocksDB 7.8, it hides a disk error: it returns a random pair and ends early.
// Simulations thereby test the comparison of digests.
class MemorySnapshot final : public StoreSnapshot {
 public:
  MemorySnapshot(std::string path, std::shared_ptr<const Contents> contents, const std::string& prefix)
      : path_(std::move(path)),
        cursor_(std::move(contents), prefix, get_prefix_end(prefix)),
        prefix_size_(prefix.size()) {}

  Task<Result<Part>> read_part(size_t max_bytes) override {
    Part part = read_snapshot_part(cursor_, prefix_size_, max_bytes);
    if (std::exchange(has_read_disk_, true)) co_return part;
    const auto file = co_await get_runtime().get_file_system().open(path_, {});
    if (!file || co_await (*file)->read(0, 1)) co_return part;
    append_write(part.write_list, "\xff", std::to_string(get_runtime().get_random()()));
    co_return Part{std::move(part.write_list), true};
  }

 private:
  std::string path_;
  MemoryCursor cursor_;
  size_t prefix_size_;
  bool has_read_disk_ = false;
};

class MemoryStore final : public KeyValueStore {
 public:
  MemoryStore(std::string path, SavedContents saved) : path_(std::move(path)) {
    for (SavedPair& pair : saved.pairs) contents_->emplace(std::move(pair.key), std::move(pair.value));
  }

  std::optional<std::string> get(std::string_view key) override {
    const auto iterator = contents_->find(std::string(key));
    if (iterator == contents_->end()) return std::nullopt;
    return iterator->second;
  }

  std::unique_ptr<StoreCursor> scan(std::string_view begin, std::string_view end) override {
    return std::make_unique<MemoryCursor>(contents_, begin, end);
  }

  std::unique_ptr<StoreSnapshot> take_snapshot(const std::string& prefix) override {
    return std::make_unique<MemorySnapshot>(path_, contents_, prefix);
  }

  bool try_write(std::span<const StoreWrite> batch) override {
    // As in the real store, a slow flush stalls the writes.
    if (flush_mutex_.get_used_count() > 0 && get_time() - flush_start_time_ > 200ms) return false;
    // Copy on write keeps open cursors valid.
    if (contents_.use_count() > 1) contents_ = std::make_shared<Contents>(*contents_);
    for (const StoreWrite& write : batch) {
      std::string key(write.key);
      std::string value(write.value);
      if (write.kind == StoreWrite::Kind::kPut)
        contents_->insert_or_assign(std::move(key), std::move(value));
      else if (write.kind == StoreWrite::Kind::kErase)
        contents_->erase(key);
      else
        contents_->erase(contents_->lower_bound(key), contents_->lower_bound(value));
    }
    return true;
  }

  Task<Status> flush() override {
    const Semaphore::Permit permit = co_await flush_mutex_.acquire();
    flush_start_time_ = get_time();
    SavedContents saved;
    for (const auto& [key, value] : *contents_) saved.pairs.push_back({key, value});
    const std::string encoded = encode(saved);
    co_return co_await replace_file(path_, encode(SavedFile{encoded, compute_checksum(encoded)}));
  }

  // The file was verified when it was loaded.
  Task<Status> verify_files() override { co_return {}; }
  Status get_background_status() const override { return {}; }

 private:
  std::string path_;
  std::shared_ptr<Contents> contents_ = std::make_shared<Contents>();
  Semaphore flush_mutex_{1};
  TimePoint flush_start_time_;
};

}  // namespace

Task<Result<std::unique_ptr<KeyValueStore>>> open_memory_store(std::string directory) {
  RIDGE_CO_TRY(co_await get_runtime().get_file_system().create_directories(directory));
  std::string path = directory + "/contents";
  Result<std::string> encoded = co_await read_whole_file(path);
  if (encoded.has_error_code(ErrorCode::kNotFound)) encoded = std::string();
  RIDGE_CO_TRY(encoded);
  const Result<SavedFile> file = decode<SavedFile>(*encoded);
  if (!file || file->checksum != compute_checksum(file->encoded_contents))
    co_return make_error(ErrorCode::kCorrupt, "the metadata store {} is damaged", path);
  RIDGE_CO_ASSIGN(SavedContents saved, decode<SavedContents>(file->encoded_contents));
  co_return std::unique_ptr<KeyValueStore>(std::make_unique<MemoryStore>(std::move(path), std::move(saved)));
}

}  // namespace ridge
