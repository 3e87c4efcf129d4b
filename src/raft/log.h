#pragma once

#include <deque>
#include <utility>
#include <vector>

#include "raft/types.h"

namespace ridge::raft {

// The entries of one replica, in memory. They follow a base position, up to which the log is compacted.
class Log {
 public:
  explicit Log(SnapshotMetadata base);

  Position get_base() const { return base_; }
  Position get_last_position() const { return get_position(get_last_index()); }
  uint64_t get_last_index() const { return base_.index + slots_.size(); }
  // `index` is between the base and the last index.
  Position get_position(uint64_t index) const;
  bool contains(Position position) const;
  // `index` is after the base.
  const Entry& get_entry(uint64_t index) const;
  // Returns the entries after `index`: at least one if there are any, and no more once they hold `max_bytes`.
  std::vector<Entry> copy_entries_after(uint64_t index, uint64_t max_bytes = UINT64_MAX) const;
  // Returns the memory of the entries in (after_index, last_index] that are not compacted.
  uint64_t count_bytes(uint64_t after_index, uint64_t last_index) const;

  // Returns the configuration that is in effect at `index`, which is not before the base.
  const Configuration& get_configuration_at(uint64_t index) const;
  const Configuration& get_latest_configuration() const { return configurations_.back().second; }
  // At most the base index if the latest configuration is compacted.
  uint64_t get_latest_configuration_index() const { return configurations_.back().first; }

  void append(Entry entry);
  void truncate_after(uint64_t index);
  // Moves the base forward to `index`, if that is after it.
  void compact(uint64_t index);

 private:
  struct Slot {
    Entry entry;
    uint64_t end_offset = 0;  // The memory of all entries up to this one.
  };

  uint64_t get_end_offset(uint64_t index) const;

  Position base_;
  uint64_t base_offset_ = 0;
  std::deque<Slot> slots_;
  // With their indexes. The first is in effect at the base.
  std::vector<std::pair<uint64_t, Configuration>> configurations_;
};

// Returns the member with `id`, or null.
const Member* find_member(const std::vector<Member>& members, MetaNodeId id);

}  // namespace ridge::raft
