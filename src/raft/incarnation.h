#pragma once

// A restore or an override discards committed entries, and so starts a new incarnation of a group. Its number
// is the upper half of the term, and is at least the wall time in seconds. So its entries are newer than
// those of every earlier incarnation, also of one that this replica has never seen.
//
// A wrong clock breaks that order. So a restore and a sole-voter override also start a history, whose id is
// in each later Configuration. The terms alone never decide between two histories: see history.cc.

#include <algorithm>

#include "raft/types.h"

namespace ridge::raft {

inline constexpr int kIncarnationShift = 32;
// Up to format version 3, the upper half counted restores.
inline constexpr uint64_t kMinIncarnation = uint64_t{1} << 16;

// Zero if the group has had no restore or override since format version 4.
constexpr uint64_t get_incarnation(uint64_t term) {
  return term >> kIncarnationShift < kMinIncarnation ? 0 : term >> kIncarnationShift;
}

// Returns the lowest term of the incarnation that follows that of `term`. No leader has that term.
constexpr uint64_t get_next_incarnation_term(uint64_t term, uint64_t wall_time_s) {
  // The year 2072. A wrong clock must not exhaust the terms, or the ids that are derived from them.
  constexpr uint64_t kMaxWallTimeS = uint64_t{3} << 30;
  return std::max({get_incarnation(term) + 1, kMinIncarnation, std::min(wall_time_s, kMaxWallTimeS)})
         << kIncarnationShift;
}

// It is the same on all nodes. The first election starts the incarnation. The index counts the restores in
// its upper 16 bits, and has `backup_id` below them, so that two backups give different positions.
constexpr Position get_restored_position(Position backup_position, uint64_t backup_id) {
  constexpr uint64_t kRestoreStride = uint64_t{1} << 48;
  return {get_next_incarnation_term(backup_position.term, 0),
          (backup_position.index / kRestoreStride + 1) * kRestoreStride + backup_id % (kRestoreStride / 2)};
}

// True if a log that ends at `position` is a restored backup to which no leader has appended.
constexpr bool is_restored_position(Position position) {
  return position.term != 0 && position.term == get_incarnation(position.term) << kIncarnationShift;
}

}  // namespace ridge::raft
