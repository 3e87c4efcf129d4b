#pragma once

// The iterators of RocksDB before 8.7 can drop the error of a block read and skip the rest of a level. So the
// blocks that an iterator reads are verified here, below the library (journal/200-damaged-metadata.md).

#include <rocksdb/file_system.h>

#include "base/result.h"
#include "base/units.h"

namespace ridge {

// While it exists, each table read of this thread must be one whole block with a correct XXH3 trailer. The
// first violation is stored in `status`. So the tables must be open already, and readahead must be off.
class BlockVerificationScope {
 public:
  explicit BlockVerificationScope(Status& status);
  BlockVerificationScope(const BlockVerificationScope&) = delete;
  ~BlockVerificationScope();
};

// Returns a file system that verifies the footer of each table that it opens, and applies
// BlockVerificationScope to the reads of `base`. Each read is a BlockingCall.
std::shared_ptr<rocksdb::FileSystem> make_verifying_file_system(
    const std::shared_ptr<rocksdb::FileSystem>& base, Duration read_timeout);

}  // namespace ridge
