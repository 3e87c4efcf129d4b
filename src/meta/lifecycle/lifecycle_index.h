#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include "meta/lifecycle/use_table.h"
#include "meta/shard.h"
#include "protocol/lifecycle_messages.h"

namespace ridge {

// A reading of a shard's lifecycle clock, which advances only while the shard has a leader.
using RunTime = Duration;
// The clock advances in steps of at most this size, so a reading may be this much too early.
inline constexpr Duration kMaxClockStep = 500ms;

// A file that some rule has yet to convert or expire.
struct TrackedFile {
  uint32_t offset = 0;   // In its group.
  WallTime change_time;  // Of the inode. Another value means that the file was used.
  RunTime use_time{};    // Not before its last use, apart from those in the FileUseTable.
  absl::InlinedVector<uint64_t, 1> expiry_scope_ids;  // get_scope_id() of its names with an expiry.
  Generation data_generation = 0;
  RunTime write_time{};  // Of `data_generation`.
  uint64_t conversion_rule_id = 0;
  uint64_t failed_rule_id = 0;
};

struct LifecycleGroup {
  TrackedFile* find_file(uint32_t offset);

  std::vector<TrackedFile> files;  // Sorted by offset.
  // The positions of the group in these two queues.
  std::optional<RunTime> conversion_time;
  std::optional<RunTime> expiry_time;
};

enum class LifecycleQueue : uint8_t { kChanges = 0, kConversions, kExpiries };

struct LifecycleQueueEntry {
  RunTime time{};
  InodeGroupId group_id{};

  auto operator<=>(const LifecycleQueueEntry&) const = default;
};

// A tree whose files the present rules have not seen.
struct LifecycleWalk {
  uint64_t token = 0;           // Random. It tells a later request for the same directory apart.
  bool follows_change = false;  // Of the rule table, which some shard may still lack.
};

// What one shard stores for lifecycle rules: its copy of the rules, its clock, the tracked files, and the
// queues that say when to visit them. Without rules it reads and writes nothing after its construction.
class LifecycleIndex {
 public:
  struct State {
    RunTime time{};
    RunTime min_use_time{};    // Of all files. A restore or override has discarded the later uses.
    bool is_restored = false;  // Since then, the shard has not fetched the rules and queued its files.
  };

  // Construct it outside any transaction.
  explicit LifecycleIndex(Shard& shard);
  // Call it in the transaction that completes a restore or override.
  static void record_restore(Transaction& transaction);

  const LifecycleRuleTable& get_table() const { return table_; }
  // Returns null unless this very directory has a rule.
  const LifecycleRule* find_rule(InodeId directory_id) const;
  void put_table(Transaction& transaction, LifecycleRuleTable table);
  // How long changes and uses are collected before their group is updated. It is short against each rule.
  Duration get_batch_delay() const { return batch_delay_; }
  FileUseTable& get_uses() { return uses_; }

  const State& get_state() const { return state_; }
  RunTime get_run_time() const { return state_.time; }
  void advance_clock(Duration duration) { state_.time += duration; }
  void store_state(Transaction& transaction) const;
  void finish_restore(Transaction& transaction);

  // Adds the group to LifecycleQueue::kChanges with the next log entry.
  void queue_group(InodeGroupId group_id);
  // Call it before the group's inodes are read. A later change queues it again. Returns a time that is not
  // before the group's last change.
  TimePoint begin_update(InodeGroupId group_id);
  // Returns the first entry from `cursor` on. A new entry is later than get_run_time().
  static std::optional<LifecycleQueueEntry> find_next_entry(Transaction& transaction, LifecycleQueue queue,
                                                            LifecycleQueueEntry cursor);
  static void erase_entry(Transaction& transaction, LifecycleQueue queue, LifecycleQueueEntry entry);

  static LifecycleGroup load_group(Transaction& transaction, InodeGroupId group_id);
  // Also applies the group's pending uses, and updates the queues and the counts.
  void update_group(Transaction& transaction, InodeGroupId group_id,
                    absl::FunctionRef<void(LifecycleGroup&)> change);
  // Returns the violations for `ridge fsck`.
  static std::vector<std::string> check_group(Transaction& transaction, InodeGroupId group_id);

  void queue_walk(Transaction& transaction, InodeId directory_id, bool follows_change);
  void record_tree_move(Transaction& transaction, InodeId directory_id, bool has_new_parent);
  // A directory's entry token is random, and changes whenever its tree may leave or enter a rule: when it
  // gets a new parent, or a rule of its own. It is zero before that. The directory's shard stores it.
  uint64_t load_entry_token(Transaction& transaction, InodeId directory_id) const;
  static void replace_entry_token(Transaction& transaction, InodeId directory_id);
  void erase_entry_token(Transaction& transaction, InodeId directory_id) const;
  static std::string make_walk_key(InodeId directory_id);
  Condition& get_walk_condition() { return walk_queued_; }

  LifecycleProgress get_progress(uint64_t rule_id) const;
  LifecycleCounts sum_counts() const;
  // These two do nothing for a rule that was removed. The next log entry has the change.
  void add_counts(uint64_t rule_id, const LifecycleCounts& counts);
  void record_failure(uint64_t rule_id, InodeId inode_id, std::string message);

 private:
  void derive_settings();
  void forget_queued_groups();
  void count_files(const LifecycleGroup& group, int sign);
  void flush(Transaction& transaction);

  LifecycleRuleTable table_;
  State state_;
  Duration batch_delay_{};
  FileUseTable uses_;
  // Some of the groups in LifecycleQueue::kChanges, with the time of their last change.
  absl::flat_hash_map<InodeGroupId, TimePoint> queued_groups_;
  TimePoint reset_time_ = get_time();                      // When `queued_groups_` was last emptied.
  std::vector<InodeGroupId> changed_group_ids_;            // Their entries are not written yet.
  absl::btree_map<uint64_t, LifecycleProgress> progress_;  // Of each rule, by id.
  absl::btree_set<uint64_t> changed_rule_ids_;
  Condition walk_queued_;
};

}  // namespace ridge
