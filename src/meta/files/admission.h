#pragma once

// The one place that decides which holds, transfers and quotas apply to a change of a file.

#include "meta/files/file_state.h"

namespace ridge {

enum class ChangeKind : uint8_t {
  kWrite,           // Also a truncation or a hole.
  kTruncatingOpen,  // A write or truncation for an open with O_TRUNC.
  kReplacement,     // By the contents of a staging file.
  kRestore,         // Of the retained snapshot.
  kMirrorChange,
};

// The proof that check_change() has passed. It is valid in that transaction, while the inodes exist.
class ChangePermit {
 public:
  const Inode& get_inode() const { return inode_; }
  // The quota checks, for a change whose result is known only once the editor has validated it. Call them
  // before the inode changes.
  Status check_size(uint64_t size) const;
  Status check_mirrors(std::span<const Mirror> mirrors) const;

 private:
  friend Result<ChangePermit> check_change(FileState& state, Transaction& transaction, const Inode& inode,
                                           ChangeKind kind, const Inode* source);

  ChangePermit(Shard& shard, Transaction& transaction, const Inode& inode, const Inode* source)
      : shard_(shard), transaction_(transaction), inode_(inode), source_(source) {}

  Shard& shard_;
  Transaction& transaction_;
  const Inode& inode_;
  const Inode* source_;
};

// Returns kBusy, which clients retry, if a hold or a transfer delays the change. `source` is the staging file
// of ChangeKind::kReplacement.
Result<ChangePermit> check_change(FileState& state, Transaction& transaction, const Inode& inode,
                                  ChangeKind kind, const Inode* source = nullptr);

}  // namespace ridge
