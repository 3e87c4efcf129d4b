#pragma once

// Replaces the parts of RocksDB's environment that a disk error makes unsafe.

#include <rocksdb/env.h>
#include <rocksdb/file_system.h>

#include <memory>
#include <string>

namespace ridge {

// While one exists, its thread deletes no table through the file system below. An ingestion that fails to
// sync the MANIFEST deletes its table, although the record that names it may be on the disk. The next opening
// of the store deletes the table if no record names it.
class TableRetentionScope {
 public:
  TableRetentionScope();
  TableRetentionScope(const TableRetentionScope&) = delete;
  ~TableRetentionScope();
};

std::shared_ptr<rocksdb::FileSystem> make_retaining_file_system(
    const std::shared_ptr<rocksdb::FileSystem>& base);

// Sends RocksDB's warnings to the node's log. Its own logger aborts the process after a failed write.
std::shared_ptr<rocksdb::Logger> make_rocksdb_logger(std::string directory);

}  // namespace ridge
