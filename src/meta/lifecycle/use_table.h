#pragma once

#include <absl/container/btree_map.h>

#include <bitset>
#include <optional>
#include <string>
#include <vector>

#include "meta/keys.h"
#include "replica/transaction.h"

namespace ridge {

// Lifecycle rules track inodes in aligned groups. The files of one writer have consecutive ids, so they share
// the records and the deadlines of a group.
inline constexpr uint64_t kInodeGroupSize = 128;
enum class InodeGroupId : uint64_t {};

constexpr InodeGroupId get_inode_group(InodeId inode_id) {
  return InodeGroupId{to_integer(inode_id) / kInodeGroupSize};
}
constexpr uint32_t get_group_offset(InodeId inode_id) { return to_integer(inode_id) % kInodeGroupSize; }
constexpr InodeId get_group_inode(InodeGroupId group_id, uint64_t offset) {
  return InodeId{to_integer(group_id) * kInodeGroupSize + offset};
}
std::string make_group_key(ExtendedKey kind, InodeGroupId group_id);

// The uses of files that the records of their groups do not have yet. Only a marker for each group is stored.
// A new leader counts all files of a marked group as used, so it misses no use.
class FileUseTable {
 public:
  using OffsetSet = std::bitset<kInodeGroupSize>;

  explicit FileUseTable(Transaction& transaction);

  // While no rule has an expiry, it records nothing.
  void set_enabled(bool is_enabled) { is_enabled_ = is_enabled; }
  // The transaction's reply follows the commit of the marker.
  void record_use(Transaction& transaction, InodeId inode_id);
  // The next log entry has the marker. It may be called inside or outside a transaction.
  void record_use(InodeId inode_id);
  bool has_use(InodeId inode_id) const;

  // True for a file that is due, but was open or leased. It gets no lease under which it could be opened.
  bool is_awaiting_expiry(InodeId inode_id) const;
  void set_awaiting_files(InodeGroupId group_id, OffsetSet offsets);

  // Forgets the group's uses, which the caller stores in this transaction.
  OffsetSet take_uses(Transaction& transaction, InodeGroupId group_id);
  // Returns the groups whose first use is older than `max_age`, or all if there are many.
  std::vector<InodeGroupId> list_old_groups(Duration max_age) const;
  void flush(Transaction& transaction);

 private:
  struct GroupUses {
    OffsetSet offsets;
    TimePoint first_time = get_time();
  };

  bool is_enabled_ = false;
  absl::btree_map<InodeGroupId, GroupUses> groups_;
  absl::btree_map<InodeGroupId, OffsetSet> awaiting_offsets_;
  std::vector<InodeGroupId> unmarked_group_ids_;
};

}  // namespace ridge
