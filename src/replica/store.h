#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/result.h"
#include "base/units.h"
#include "runtime/task.h"

namespace rocksdb {
class FileSystem;
}

namespace ridge {

struct StoreWrite {
  enum class Kind : uint8_t { kPut, kErase, kEraseRange };

  Kind kind = Kind::kPut;
  std::string_view key;
  std::string_view value;  // For kEraseRange, the exclusive end of the range.
};

// Reads a range of keys in order. It must not outlive its store.
class StoreCursor {
 public:
  virtual ~StoreCursor() = default;

  // False after the last key.
  virtual bool is_valid() const = 0;
  // The views are valid until advance().
  virtual std::string_view get_key() const = 0;
  virtual std::string_view get_value() const = 0;
  virtual void advance() = 0;
};

// The keys with one prefix, as they were at one moment. Reading it never blocks the event loop. It must not
// outlive its store.
class StoreSnapshot {
 public:
  struct Part {
    std::string write_list;  // See replica/write_list.h. The keys lack the prefix.
    bool is_last = false;
  };

  virtual ~StoreSnapshot() = default;

  // Returns the next pairs, until they hold `max_bytes`. One call may be pending at a time.
  virtual Task<Result<Part>> read_part(size_t max_bytes) = 0;
};

// An ordered key-value store without a write-ahead log, for one thread. A crash loses a suffix of the batches
// that were written after the last flush. get() and scan() have no error result: see
// RocksDbOptions::handle_read_failure.
class KeyValueStore {
 public:
  virtual ~KeyValueStore() = default;

  virtual std::optional<std::string> get(std::string_view key) = 0;
  // Returns the keys in [begin, end). Destroy the cursor before the next write to that range.
  virtual std::unique_ptr<StoreCursor> scan(std::string_view begin, std::string_view end) = 0;
  virtual std::unique_ptr<StoreSnapshot> take_snapshot(const std::string& prefix) = 0;
  // Writes the batch atomically. Returns false, having written nothing, if the write would have to wait.
  [[nodiscard]] virtual bool try_write(std::span<const StoreWrite> batch) = 0;
  // Makes the batches that were written before this call durable.
  virtual Task<Status> flush() = 0;
  // Tries to free the disk space of the erased keys, which may rewrite the whole store.
  virtual Task<> reclaim_space() { co_return; }
  // Reads all stored blocks. Fails with kCorrupt if one is damaged, and with kIo if one is unreadable.
  virtual Task<Status> verify_files() = 0;
  // Returns the first error of a background write or compaction. After one, the store must be reopened.
  virtual Status get_background_status() const = 0;
};

inline constexpr Duration kStoreRetryInterval = 2ms;

// Writes the batch, waiting while the store is stalled.
Task<> write_to_store(KeyValueStore& store, std::span<const StoreWrite> batch);

struct RocksDbOptions {
  uint64_t block_cache_bytes = 256 * kMiB;
  uint64_t buffer_bytes = 64 * kMiB;  // Of recent writes. Up to three such buffers exist at a time.
  // Called when get() or a cursor of scan() meets a damaged or unreadable block. If it returns, the result of
  // that read is undefined. By default the process aborts.
  std::function<void(const Error&)> handle_read_failure;
  // A slow read stops only its own group for this long. Then it stops the thread, which loses its
  // leaderships.
  Duration read_timeout = 2500ms;
  std::shared_ptr<rocksdb::FileSystem> file_system;  // Null means the operating system's.
};

// Opens or creates a RocksDB database, bypassing the runtime's file system. The parent of `directory` exists.
// Fails with kCorrupt if it is damaged, and with kIo if another process has it open.
Result<std::unique_ptr<KeyValueStore>> open_rocksdb_store(const std::string& directory,
                                                          RocksDbOptions options = {});

// Opens or creates a store that is held in memory, and that flush() saves in one file below `directory`
// through the runtime's file system. For simulations, where crashes and old disks must act on it.
Task<Result<std::unique_ptr<KeyValueStore>>> open_memory_store(std::string directory);

}  // namespace ridge
