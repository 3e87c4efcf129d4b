#pragma once

#include <algorithm>
#include <tuple>

#include "base/key_encoding.h"
#include "replica/transaction.h"
#include "root/format.h"
#include "root/records.h"
#include "runtime/synchronization.h"

namespace ridge {

// The root group's keys, held in the leader's memory. To change them, call the put functions and then one of
// the commit functions, without suspending in between: that is one transaction, and one new map epoch.
class RootState {
 public:
  // Loads the keys, or creates them from `format` in the first term.
  RootState(Leadership& leadership, const std::optional<ClusterFormat>& format, uint64_t cluster_id);

  const RootHeader& get_header() const { return header_; }
  // The epoch of the next change of the map.
  uint64_t get_next_epoch() const { return header_.epoch + 1; }

  template <typename Record>
  const std::vector<Record>& get_records() const {
    return std::get<std::vector<Record>>(tables_);
  }
  const TargetRecord& get_target(TargetId id) const {
    return get_records<TargetRecord>()[to_integer(id) - 1];
  }
  const ServerRecord& get_server(ServerId id) const {
    return get_records<ServerRecord>()[to_integer(id) - 1];
  }
  // Returns null for an unknown id.
  const MetaNodeRecord* find_meta_node(MetaNodeId id) const;
  const MetaNodeRecord& get_meta_node(MetaNodeId id) const { return *find_meta_node(id); }
  // Returns an id that no history which a restore or an override discarded has assigned.
  MetaNodeId get_next_meta_node_id() const;
  template <typename Record>
  auto get_next_id() const {
    return static_cast<decltype(Record{}.info.id)>(get_records<Record>().size() + 1);
  }
  // Returns null for an unknown name.
  const ServerRecord* find_server(std::string_view name) const;
  // Returns the map with only the entries that changed after `known_epoch`.
  ClusterMap get_map_changes(uint64_t known_epoch) const;

  // Replaces the record with the same id, or adds it. It sets `record.info.epoch`.
  // Nothing is written for an unchanged record, and followers of the map see only changes of `info`.
  template <typename Record>
  void put_record(Record record, bool should_force_new_epoch = false);
  void put_settings(const ClusterSettings& settings);
  // Replaces the pool with the same id, or adds it.
  void put_pool(const PoolInfo& pool);
  void put_format_version(uint32_t version);
  void erase_replaying_shard(ShardId shard_id);
  // Continues far above `epoch`, and marks every entry as changed.
  void skip_epochs(uint64_t epoch);
  // It raises the epoch even if the flag is unchanged, and sets `pause_command_epoch`.
  void put_pause_command(bool is_paused);
  // For a key that is not an entry of the map.
  void put_value(std::string key, std::string value, bool should_raise_epoch);

  // Returns once everything that was in memory at the call is committed. Reads must call it too.
  // The result is the map epoch of that state.
  Task<uint64_t> commit();
  void commit_without_waiting();
  Condition::Awaiter wait_for_new_epoch(TimePoint deadline) { return epoch_changed_.wait_until(deadline); }

 private:
  void create_keys(const ClusterFormat& format, uint64_t cluster_id);
  template <typename Record>
  void load_records(Transaction& transaction, std::vector<Record>& records);
  void write_changes(Transaction& transaction);

  Leadership& leadership_;
  RootHeader header_;
  std::tuple<std::vector<MetaNodeRecord>, std::vector<ShardRecord>, std::vector<ServerRecord>,
             std::vector<TargetRecord>>
      tables_;
  std::vector<std::pair<std::string, std::string>> pending_writes_;
  bool has_map_changed_ = false;
  Condition epoch_changed_;
};

// Returns kConflict if an OperatorCommand with `observed_epoch` is older than the command of `command_epoch`.
Status check_command_order(uint64_t observed_epoch, uint64_t command_epoch);

template <typename Record>
void RootState::put_record(Record record, bool should_force_new_epoch) {
  auto& records = std::get<std::vector<Record>>(tables_);
  const auto position = std::ranges::lower_bound(records, record.info.id, {},
                                                 [](const Record& entry) { return entry.info.id; });
  const auto index = static_cast<size_t>(position - records.begin());
  if constexpr (!std::same_as<Record, MetaNodeRecord>) {
    constexpr size_t kFirstId = std::same_as<Record, ShardRecord> ? 0 : 1;
    RIDGE_ASSERT(to_integer(record.info.id) == kFirstId + index);
  }
  if (position == records.end() || position->info.id != record.info.id) records.emplace(position);
  record.info.epoch = records[index].info.epoch;
  should_force_new_epoch |= record.info.epoch == 0;
  if (!should_force_new_epoch && encode(record) == encode(records[index])) return;
  if (should_force_new_epoch || encode(record.info) != encode(records[index].info)) {
    record.info.epoch = get_next_epoch();
    has_map_changed_ = true;
  }
  pending_writes_.emplace_back(make_key(Record::kKeyPrefix, record.info.id), encode(record));
  records[index] = std::move(record);
}

}  // namespace ridge
