#pragma once

// RocksDB turns some failed system calls into Corruption or InvalidArgument. This keeps their real cause.

#include <rocksdb/file_system.h>

#include <memory>
#include <mutex>

#include "base/result.h"

namespace ridge {

// Thread-safe.
class IoErrorRecorder {
 public:
  // Returns `status`. A missing file and a full disk are not recorded.
  rocksdb::IOStatus record_status(rocksdb::IOStatus status);
  // Returns the last recorded error: kBusy if the process lacked descriptors or memory, and otherwise kIo.
  Status get_status() const;
  void clear_status();

 private:
  mutable std::mutex mutex_;
  Status status_;
};

// Records the failures to open, list, inspect and read files.
std::shared_ptr<rocksdb::FileSystem> make_recording_file_system(
    const std::shared_ptr<rocksdb::FileSystem>& base, std::shared_ptr<IoErrorRecorder> recorder);

}  // namespace ridge
