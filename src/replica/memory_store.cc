#include <absl/container/btree_map.h>

#include "base/codec.h"
#include "replica/store.h"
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

  std::unique_ptr<StoreCursor> scan_snapshot(std::string_view begin, std::string_view end) override {
    return scan(begin, end);
  }

  bool try_write(std::span<const StoreWrite> batch) override {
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
    SavedContents saved;
    for (const auto& [key, value] : *contents_) saved.pairs.push_back({key, value});
    co_return co_await replace_file(path_, encode(saved));
  }

 private:
  std::string path_;
  std::shared_ptr<Contents> contents_ = std::make_shared<Contents>();
  Semaphore flush_mutex_{1};
};

}  // namespace

Task<Result<std::unique_ptr<KeyValueStore>>> open_memory_store(std::string directory) {
  RIDGE_CO_TRY(co_await get_runtime().get_file_system().create_directories(directory));
  std::string path = directory + "/contents";
  Result<std::string> encoded = co_await read_whole_file(path);
  if (encoded.has_error_code(ErrorCode::kNotFound)) encoded = std::string();
  RIDGE_CO_TRY(encoded);
  RIDGE_CO_ASSIGN(SavedContents saved, decode<SavedContents>(*encoded));
  co_return std::unique_ptr<KeyValueStore>(std::make_unique<MemoryStore>(std::move(path), std::move(saved)));
}

}  // namespace ridge
