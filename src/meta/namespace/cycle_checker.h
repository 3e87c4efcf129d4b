#pragma once

#include "meta/namespace/coordinator.h"

namespace ridge {

// Keeps concurrent directory moves from forming a cycle (journal/522-concurrent-directory-moves.md).
//
// Each move locks its directory until its decision, and only then reads the ancestors of the new parent. Of
// the moves that would form a cycle, the last one to lock finds each of the others locked or applied.
class CycleChecker {
 public:
  explicit CycleChecker(Shard& shard) : shard_(shard) {}
  CycleChecker(const CycleChecker&) = delete;
  ~CycleChecker() { std::ignore = unlock_directory(); }

  // Call it after the preparation, which locks a directory of another shard. Returns kConflict if an ancestor
  // is locked, or if the reads show a cycle. They may be inconsistent, so that only sets `may_form_cycle`.
  Task<Status> check_move(DirectoryMove move, bool& may_form_cycle);
  // Call it in the deciding transaction. Returns kConflict if an earlier call has already ended the lock.
  Status unlock_directory();

 private:
  Task<Result<GetParentReply>> get_parent(InodeId directory_id);

  Shard& shard_;
  InodeId locked_id_{};  // A directory of this shard. The lock is not stored, because the attempt is not.
  bool is_unlocked_ = false;
};

Task<Result<GetParentReply>> handle_get_parent(Namespace& services, const Identity& identity,
                                               GetParentRequest request);

}  // namespace ridge
