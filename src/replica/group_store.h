#pragma once

#include <absl/container/btree_map.h>

#include "raft/types.h"
#include "replica/store.h"

namespace ridge {

// The keys of one group within the store of its thread. A group has two key spaces: the active one, and a
// staging one that receives a snapshot. Its record, which names the active space and the last applied entry,
// is written in the same batch as the data.
class GroupStore {
 public:
  struct Record {
    uint32_t format_version = 0;
    uint8_t active_space = 0;
    raft::SnapshotMetadata snapshot;
    bool is_data_lost = false;  // The keys were in a damaged store. `snapshot` is where the log starts.
  };

  // Returns the record of every group in `store`.
  static Result<absl::btree_map<ShardId, Record>> load_records(KeyValueStore& store);

  // Returns the epochs of try_record_absence().
  static Result<absl::btree_map<ShardId, uint64_t>> load_absence_epochs(KeyValueStore& store);

  // The default record stands for a group without state.
  GroupStore(KeyValueStore& store, ShardId shard_id, Record record);

  const raft::SnapshotMetadata& get_applied() const { return record_.snapshot; }

  bool is_data_lost() const { return record_.is_data_lost; }
  uint64_t get_read_count() const { return read_count_; }

  // These three are as in KeyValueStore, within the active space.
  std::optional<std::string> get(std::string_view key);
  std::unique_ptr<StoreCursor> scan(std::string_view begin, std::string_view end);
  std::unique_ptr<StoreSnapshot> take_snapshot();

  // The functions below return false, having changed nothing, while the store is stalled.

  // Applies write lists (replica/write_list.h) and records `applied`. Applying a list twice is harmless.
  [[nodiscard]] bool try_apply(std::span<const Bytes> write_lists, const raft::SnapshotMetadata& applied);
  [[nodiscard]] bool try_record_data_loss(const raft::SnapshotMetadata& log_base);
  [[nodiscard]] bool try_clear_staging();
  [[nodiscard]] bool try_stage(const Bytes& write_list);
  // Makes the staging space the active one, and erases the other.
  [[nodiscard]] bool try_activate_staging(const raft::SnapshotMetadata& snapshot);
  // Records that this disk has had no replica with a configuration after `epoch`, unless it has one now.
  [[nodiscard]] bool try_record_absence(uint64_t epoch);
  // Erases both spaces and all records.
  [[nodiscard]] bool try_erase_group();

 private:
  std::string make_prefix(uint8_t space) const;
  std::string make_staging_prefix() const { return make_prefix(record_.active_space ^ 1); }
  // Adds to `batch_`, with the keys in `keys_`.
  void add_write_lists(std::span<const Bytes> write_lists, std::string_view prefix);
  // Writes `batch_` with `record`.
  bool try_write_with_record(Record record);

  KeyValueStore& store_;
  ShardId shard_id_;
  Record record_;
  std::string record_key_;
  uint64_t read_count_ = 0;
  // Reused between calls.
  std::vector<StoreWrite> batch_;
  std::string keys_;
};

}  // namespace ridge
