#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>
#include <string>

#include "base/result.h"
#include "base/units.h"

namespace rocksdb {
class DB;
class Status;
}  // namespace rocksdb

namespace ridge {

// A sorted map whose memory is bounded. Beyond `max_buffer_bytes` it moves to a private directory in $TMPDIR,
// which the destructor removes. Its calls block. After a failure they have no effect, and find no key.
class TemporaryTable {
 public:
  explicit TemporaryTable(size_t max_buffer_bytes = 2 * kMiB);
  ~TemporaryTable();

  void put_value(const std::string& key, const std::string& value);
  std::optional<std::string> find_value(const std::string& key);
  // In the order of the keys. `visitor` may call find_value().
  void visit_entries(absl::FunctionRef<void(std::string_view key, std::string_view value)> visitor);
  // Returns the first failure.
  const Status& get_status() const { return status_; }

 private:
  void move_to_disk();
  void record_status(const rocksdb::Status& status);

  size_t max_buffer_bytes_;
  size_t buffer_bytes_ = 0;
  absl::btree_map<std::string, std::string> buffer_;  // Empty once there is a `database_`.
  std::string directory_;
  std::unique_ptr<rocksdb::DB> database_;
  Status status_;
};

}  // namespace ridge
