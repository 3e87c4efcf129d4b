#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"
#include "base/units.h"
#include "runtime/task.h"

namespace ridge {

// The alignment of offsets, lengths and memory on a file opened with `is_direct`.
inline constexpr size_t kDiskBlockSize = 4096;

// A file on a local disk. Any number of operations may be pending, and they complete in any order.
// A cancelled operation may still take effect. Until sync() returns, a crash may drop or tear a write.
class DiskFile {
 public:
  virtual ~DiskFile() = default;

  // Returns fewer than `length` bytes only at the end of the file.
  virtual Task<Result<Bytes>> read(uint64_t offset, size_t length) = 0;
  virtual Task<Status> write(uint64_t offset, ByteChain data) = 0;
  // Writes, and returns once these bytes are durable. It says nothing about other writes.
  virtual Task<Status> write_durably(uint64_t offset, ByteChain data);
  // Makes the size, and the writes that completed before this call, durable.
  virtual Task<Status> sync() = 0;
  // Reserves space, and extends the file with zeros to at least `size`.
  virtual Task<Status> allocate(uint64_t size) = 0;
  virtual Task<Status> truncate(uint64_t size) = 0;
  virtual Result<uint64_t> get_size() = 0;
  // Returns the numbers of its device and inode, which no other open file has.
  virtual Result<std::pair<uint64_t, uint64_t>> get_identity() = 0;
};

struct DiskOpenOptions {
  bool should_create = false;  // With mode 0600, if the file does not exist.
  bool is_direct = false;      // Bypasses the page cache where the file system supports that.
  bool should_lock = false;    // Fails with kWouldBlock while another process has the file locked.
  // With `should_lock`: also locks the parent directory, so that deleting the file does not end the
  // exclusion.
  bool should_lock_directory = false;
  bool is_exclusive = false;  // With `should_create`: fails with kAlreadyExists if the name exists.
};

struct DiskSpace {
  uint64_t total_bytes = 0;
  uint64_t available_bytes = 0;
};

// Creating, renaming and removing a name is durable only after sync_directory() of its directory.
// A lack of descriptors is kBusy, and an exceeded disk quota is kNoSpace.
// On a read-only file system a file still opens, and its writes fail.
class FileSystem {
 public:
  virtual ~FileSystem() = default;

  virtual Task<Result<std::unique_ptr<DiskFile>>> open(std::string path, DiskOpenOptions options) = 0;
  virtual Task<Status> remove(std::string path) = 0;
  virtual Task<Status> rename(std::string old_path, std::string new_path) = 0;
  virtual Task<Status> sync_directory(std::string path) = 0;
  // Creates the directory with mode 0700, and its missing parents, durably.
  virtual Task<Status> create_directories(std::string path) = 0;
  // See DiskFile::get_identity(). The `name` "." means `directory` itself.
  virtual Task<Result<std::pair<uint64_t, uint64_t>>> get_identity(std::string directory,
                                                                   std::string name) = 0;
  // Returns the sorted names.
  virtual Task<Result<std::vector<std::string>>> list_directory(std::string path) = 0;
  virtual Task<Result<DiskSpace>> query_space(std::string directory) = 0;
  // Returns the canonical path at which the file system of `directory` is mounted.
  virtual Task<Result<std::string>> find_mount_point(std::string directory) = 0;
  // Returns memory that a direct write uses without a copy. It is pooled, so do not keep it for long.
  virtual Buffer allocate_buffer(size_t size) { return {size, kDiskBlockSize}; }
};

// Returns the contents of a small file, or kNotFound.
Task<Result<std::string>> read_whole_file(std::string path);

// Replaces the contents of a small file atomically and durably.
Task<Status> replace_file(std::string path, std::string contents);

}  // namespace ridge
