#pragma once

// Bounds on the size of chunk records. The store takes values of up to 16 MiB.

#include <span>

#include "layout/chunk.h"

namespace ridge {

// A chunk takes no patch once its copies have this size. Each of the two snapshots can add as much again.
inline constexpr uint64_t kMaxCopyListBytes = 4 * kMiB;
// The same for the copies and the snapshots together.
inline constexpr uint64_t kMaxPatchedRecordBytes = 7 * kMiB;
// A larger record loses its candidate snapshot. Format version 3 allowed 7 MiB of copies.
inline constexpr uint64_t kMaxStoredRecordBytes = 14 * kMiB;
// One step of a scan ends with the record that reaches this total, because its work grows with the bytes.
inline constexpr uint64_t kStepRecordBytes = 512 * kKiB;

// These two return an upper bound of the encoded size of the copies.
uint64_t estimate_copy_list_size(std::span<const ChunkCopy> copies);
uint64_t estimate_record_size(const Chunk& chunk);
// Returns what resync will add to both by copying the chunk's holes to its stale copies.
uint64_t estimate_uncopied_hole_size(const Chunk& chunk);

}  // namespace ridge
