#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "meta/shard.h"
#include "meta/trash/trash_budget.h"

namespace ridge {

// The approximate bytes of metadata that one shard's trash has for each owner. While a metadata disk is
// filling, the owners with the most give way, so that it does not become full for everybody.
class TrashShares {
 public:
  // The arguments outlive it. Construct it outside any transaction.
  TrashShares(Shard& shard, TrashBudget& budget);

  // Returns the bytes that it has counted: zero before format version 6.
  [[nodiscard]] uint64_t add_bytes(uint32_t user_id, uint64_t byte_count);
  void remove_bytes(uint32_t user_id, uint64_t byte_count);
  uint64_t get_removal_count() const { return removal_count_; }

  // Returns the bytes to which the largest shares must shrink next, or nullopt if none must.
  std::optional<uint64_t> find_trim_target() const;
  uint64_t get_bytes(uint32_t user_id) const;
  // False if the user's removals must skip the trash, because its purge may not keep pace. `is_disk_full` is
  // the cluster map's state, which follows that of the leader's own disk with a delay.
  bool has_room(uint32_t user_id, bool is_disk_full) const;
  // True if all shares together are so small that a full disk keeps them too.
  bool is_total_protected() const;

 private:
  void flush(Transaction& transaction);

  Shard& shard_;
  TrashBudget& budget_;
  absl::btree_map<uint32_t, uint64_t> byte_counts_;  // Has no zeros.
  absl::btree_set<uint32_t> dirty_user_ids_;
  uint64_t total_bytes_ = 0;
  uint64_t removal_count_ = 0;
};

}  // namespace ridge
