#pragma once

// What `ridge lost restore` requires of a file, and what it does to one chunk.

#include "layout/cluster_map.h"
#include "layout/file_layout.h"

namespace ridge {

// Returns the data mirrors that get their retained contents, or why the file cannot be restored.
Result<std::vector<MirrorId>> list_restored_mirrors(const FileLayout& layout);

// Refuses a change until the last restore has visited all chunks.
Status check_restore_finished(const FileLayout& layout);

// Refuses the restore of `snapshot_generation` if the normalized `chunk` would then have lost bytes.
Status check_retained_chunk(Generation snapshot_generation, std::span<const MirrorId> mirror_ids, Chunk chunk,
                            const ClusterMap& map);

// Returns `chunk` with the retained copies of `mirror_ids` as its current contents. Their generations become
// new ones from `first_generation` on, so that no copy of the discarded contents counts as a source of their
// bytes. Each keeps its order, because a layer states what its ranges held at its generation.
Chunk restore_chunk(Chunk chunk, std::span<const MirrorId> mirror_ids, Generation first_generation);

// replace_copies() uses at most one generation for each layer and copy of a record.
inline constexpr Generation kMaxRestoredGenerationCount = Generation{1} << 20;

// Makes `copies`, which have the same contents, the current ones of `chunk`. Their generations become new
// ones from `first_generation` on, so that no copy of the discarded contents counts as a source of their
// bytes. Each keeps its order, because a layer states what its ranges held at its generation.
void replace_copies(Chunk& chunk, std::vector<ChunkCopy> copies, Generation first_generation);

}  // namespace ridge
