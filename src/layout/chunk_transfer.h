#pragma once

#include "layout/file_layout.h"

namespace ridge {

// A move of copies between two files of a shard, which may take many transactions. A copy moves in the
// transaction that removes it from the source's record, for whatever reason, so each blob always belongs to
// one record.
struct ChunkTransfer {
  InodeId destination_id{};
  FileLayout source_layout;  // At the start, which is the age of each record that still has such a copy.
  // The data mirror that is split off. Zero if the source is deleted, and its contents replace the
  // destination's.
  MirrorId split_mirror_id{};

  // True if this change of a source's record removes a copy that the destination needs.
  bool releases_copy(const Chunk& old_chunk, const Chunk* new_chunk) const {
    if (split_mirror_id == MirrorId{}) return true;
    return find_copy(old_chunk, split_mirror_id) != nullptr &&
           (new_chunk == nullptr || find_copy(*new_chunk, split_mirror_id) == nullptr);
  }
};

// Returns the layout of the file that receives a data mirror and its parity.
FileLayout make_split_layout(const FileLayout& layout, MirrorId mirror_id);

// Returns the layout of an empty file with the same mirrors and the same primary mirror.
FileLayout make_staging_layout(const FileLayout& layout);

}  // namespace ridge
