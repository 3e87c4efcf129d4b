#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/node_hash_map.h>

#include "meta/inode.h"
#include "protocol/quota_messages.h"
#include "replica/transaction.h"
#include "runtime/synchronization.h"

namespace ridge {

// The trees with a quota that contain a directory's entries, outermost first.
using TreeList = absl::InlinedVector<InodeId, 2>;

// What one inode adds to the counters.
struct Charge {
  InodeId directory_id{};
  uint32_t user_id = 0;
  Usage usage;
  std::vector<InodeId> foreign_directory_ids;  // Of a regular file's names outside `directory_id`.
  bool needs_operator = false;                 // See CounterKind::kNeedsOperator.
  uint32_t group_id = 0;

  bool operator==(const Charge&) const = default;
};

// All members are zero unless `inode` is a regular file with a name.
TreeTotals get_tree_totals(const Inode& inode);
// Returns what `byte_count` bytes count in a file with `mirrors`. K+P parity counts P/K of its source.
Usage get_content_usage(std::span<const Mirror> mirrors, uint64_t byte_count);
Charge get_charge(const Inode& inode);

// A shard whose header has a lower value counts all of its inodes again.
inline constexpr uint32_t kCounterVersion = 2;

enum class CounterKind : uint8_t {
  kDirectory = 'd',
  // By inode id. Not zero for a named file that is lost, has a failed save or has no redundancy. Every other
  // unprotected file is in the resync queue.
  kNeedsOperator = 'f',
  kGroup = 'g',
  kOwner = 'o',
  kTree = 't',
  kUnresolved = 'u',  // Not zero while the trees of a directory's counter are unknown.
};
using CounterKey = std::pair<CounterKind, uint64_t>;

CounterKey get_counter_key(QuotaKey key);

struct UsageCounter {
  Usage usage;
  TreeList tree_ids;  // Of a directory: the tree counters that include `usage`.
};

// The usage of one shard's inodes by directory, owner and tree. The counters are committed with the inodes,
// and written once for each log entry. Only the trees of a directory can be out of date.
class UsageLedger {
 public:
  struct Header {
    // Inodes from this id on are not counted yet, because an earlier format version stored them.
    InodeId counted_end_id{};
    uint64_t resolved_tree_version = 0;  // The QuotaTable::tree_version that all directories follow.
    bool is_overflow_excluded = false;   // Only format version 4 used it.
    uint32_t counter_version = 0;

    bool is_complete() const {
      return counter_version >= kCounterVersion && to_integer(counted_end_id) == UINT64_MAX;
    }
  };

  static constexpr size_t kAuditBucketCount = 4096;

  // A comparison in progress. It follows the changes of the inodes and counters that it has passed.
  struct Audit {
    InodeId end_inode_id{};
    CounterKey end_key{};
    // Of weighted sums, by a hash of the key. Each ends at zero if the counters of its bucket are right.
    std::vector<uint64_t> bucket_differences = std::vector<uint64_t>(kAuditBucketCount);
    // `corrections` ends with what each counter of the buckets in `corrected_buckets` lacks.
    absl::btree_set<size_t> corrected_buckets;
    absl::btree_map<CounterKey, Usage> corrections;

    void add_difference(CounterKey key, Usage usage);
    void add_charge(InodeId inode_id, const Charge& charge);
    void add_counter(CounterKey key, const UsageCounter& counter);
  };

  // A directory move that is about to commit: see BeginTreeMoveRequest.
  struct AnnouncedMove {
    uint64_t token = 0;
    uint64_t move_id = 0;                    // Zero until `directory_ids` has the moved directories.
    absl::btree_set<InodeId> directory_ids;  // Also those that have got a counter since the move began.
  };

  const Header& get_header(Transaction& transaction);
  void put_header(Transaction& transaction, const Header& header);
  void set_resolved_tree_version(Transaction& transaction, uint64_t tree_version);
  // Erases up to `limit` counters of each kind. Returns false if there were none.
  bool erase_counters(Transaction& transaction, size_t limit);

  void replace_charge(Transaction& transaction, InodeId inode_id, const Charge& old_charge,
                      const Charge& new_charge);
  // Adding to a directory's counter also adds to those of its trees.
  void add_to_counter(Transaction& transaction, CounterKey key, Usage change);
  // The result is valid until the next flush().
  const UsageCounter& get_counter(Transaction& transaction, CounterKey key) {
    return load_counter(transaction, key).counter;
  }
  // Returns up to `limit` counters of one kind that are not zero, by id.
  absl::btree_map<uint64_t, UsageCounter> scan_counters(Transaction& transaction, CounterKey first_key,
                                                        size_t limit);

  // Returns null if they are unknown.
  const TreeList* find_trees(Transaction& transaction, InodeId directory_id);
  // Returns true if the directory has entries, and was taken to be in other trees.
  bool set_trees(Transaction& transaction, InodeId directory_id, const TreeList& tree_ids);
  void set_unresolved(Transaction& transaction, InodeId directory_id, bool is_unresolved);
  // Forgets the trees of the directories without usage.
  void reset_trees(bool has_quotas);

  Condition& get_unresolved_condition() { return unresolved_added_; }
  std::optional<Audit>& get_audit() { return audit_; }
  std::optional<AnnouncedMove>& get_announced_move() { return announced_move_; }
  void flush(Transaction& transaction);

 private:
  struct CachedCounter {
    UsageCounter counter;
    bool is_dirty = false;
  };

  CachedCounter& load_counter(Transaction& transaction, CounterKey key);
  void add_usage(Transaction& transaction, CounterKey key, Usage change);
  void add_directory_usage(Transaction& transaction, InodeId directory_id, Usage change);

  std::optional<Header> header_;
  absl::node_hash_map<CounterKey, CachedCounter> counters_;
  std::vector<CounterKey> dirty_keys_;
  bool has_quotas_ = true;
  absl::node_hash_map<InodeId, TreeList> known_trees_;
  Condition unresolved_added_;
  std::optional<Audit> audit_;
  std::optional<AnnouncedMove> announced_move_;
};

}  // namespace ridge
