#pragma once

// When resync merges the layers of a copy. A merge replaces the newest layers with one, and a fold is a merge
// of all layers. The rule bounds the layers, ranges and hidden bytes of a copy, and rewrites each changed
// byte only a few times (journal/240-patches-with-redundancy.md).

#include "layout/chunk.h"
#include "layout/cluster_map.h"

namespace ridge {

// Returns how many of the oldest layers need no merge. That is all of them unless the copy is past a bound.
size_t count_stable_layers(const ChunkCopy& copy, const ClusterMap& map);

// Returns how many of the oldest layers have parity, or can get it for `geometry` more cheaply than by a
// merge.
size_t count_encodable_layers(const ChunkCopy& copy, Geometry geometry);

// True if the target is so full that its copies are folded even for a few overwritten bytes.
bool is_target_nearly_full(const TargetInfo& target);

// True if the map shows that resync can store `unit_size` bytes on the target.
bool has_space_for_unit(const TargetInfo& target, uint64_t unit_size);

// True if a current copy would be folded on a nearly full target.
bool has_reclaimable_bytes(const Chunk& chunk);

// True if the copy has so many layers that its unprotected ones are merged without the placement rule.
bool is_merge_urgent(const ChunkCopy& copy);

}  // namespace ridge
