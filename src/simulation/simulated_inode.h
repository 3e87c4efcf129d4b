#pragma once

#include <deque>

#include "simulation/scheduler.h"
#include "simulation/sparse_file.h"

namespace ridge {

// One simulated file: what a reader sees, what is durable, and the changes in between.
class SimulatedInode {
 public:
  explicit SimulatedInode(const SparseFile& contents = {}) : visible_(contents), durable_(contents) {}

  const SparseFile& get_contents() const { return visible_; }
  void write(uint64_t offset, Bytes data);
  void resize(uint64_t size);

  uint64_t get_change_count() const { return finished_change_count_ + unsynced_changes_.size(); }
  // Ends a sync that began at `change_count`. After a failed sync the changes never become durable.
  void finish_sync(uint64_t change_count, bool has_succeeded);
  // Keeps, drops or tears each unsynced change.
  void lose_power(Scheduler& scheduler);
  void flip_bit(uint64_t offset);

  bool is_locked = false;

 private:
  // With empty `data`, a resize to `offset`.
  struct Change {
    uint64_t offset = 0;
    Bytes data;
  };

  static void apply_change(const Change& change, SparseFile& file);
  void apply_random_sectors(const Change& change, Scheduler& scheduler);

  SparseFile visible_;
  SparseFile durable_;
  std::deque<Change> unsynced_changes_;
  uint64_t finished_change_count_ = 0;
};

}  // namespace ridge
