#pragma once

#include <span>

#include "layout/cluster_map.h"
#include "layout/file_layout.h"

namespace ridge {

// Adds (`sign` 1) or removes (`sign` -1) one stored chunk in the counters of `layout`.
void account_chunk(FileLayout& layout, const Chunk& chunk, int sign);

// The parts of check_layout_invariants(), for a caller that reads the chunks in pages. check_chunks() adds
// `chunks` to the counters of `recounted_layout`.
FileLayout clear_chunk_counters(FileLayout layout);
Status check_chunks(const FileLayout& layout, std::span<const Chunk> chunks, const ClusterMap& map,
                    FileLayout& recounted_layout);
Status check_chunk_counters(const FileLayout& layout, const FileLayout& recounted_layout);

// The preconditions of get_primary_mirror() and get_current_copy().
Status check_primary_mirror(const FileLayout& layout);
Status check_current_copy(const Chunk& chunk);

}  // namespace ridge
