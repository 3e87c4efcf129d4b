#pragma once

// A restore or an override discards committed entries, and so starts a new incarnation of a group. Its number
// is the upper half of the term, and is at least the wall time in seconds. So its entries are newer than
// those of every earlier incarnation, also of one that this replica has never seen.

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

// The bits of an index from this one on identify the backup that its log continues.
inline constexpr int kLineageShift = 36;

// It is the same on all nodes. The first election starts the incarnation. The index counts the restores in
// its upper 16 bits, which the low bits of the backup's index follow.
constexpr Position get_restored_position(Position backup_position) {
  constexpr uint64_t kRestoreStride = uint64_t{1} << 48;
  return {get_next_incarnation_term(backup_position.term, 0),
          (backup_position.index / kRestoreStride + 1) * kRestoreStride +
              (backup_position.index << kLineageShift) % kRestoreStride};
}

// True if a log that ends at `position` is a restored backup to which no leader has appended.
constexpr bool is_restored_position(Position position) {
  return position.term != 0 && position.term == get_incarnation(position.term) << kIncarnationShift;
}

// True if `own_position` is a restored backup that a log which ends at `position` cannot have continued.
constexpr bool has_other_lineage(Position position, Position own_position) {
  return is_restored_position(own_position) && !is_restored_position(position) &&
         position.index >> kLineageShift != own_position.index >> kLineageShift;
}

}  // namespace ridge::raft
