// The LayoutEditor methods that merge another layout of the same contents, for the replay of a change log.

#include <algorithm>

#include "layout/editor.h"

namespace ridge {

void LayoutEditor::merge_layout(const FileLayout& source, std::span<const Chunk> chunks) {
  layout_.failed_save = source.failed_save;
  adopt_new_mirrors(source);
  for (const Mirror& mirror : source.mirrors) {
    // After a refusal, the next merge tries again.
    std::ignore = set_mirror_flags(mirror.id, {mirror.is_nosync, mirror.is_preferred});
  }
  // A copy without the units of a deleted parity mirror must not count as making that mirror stale.
  adopt_mirror_deletions(source, MirrorKind::kParity);
  for (const Chunk& chunk : chunks) adopt_copies(chunk);
  advance_current_mirrors({});
  // A pending sweep has not logged all of its chunks.
  if (source.sweeps.empty()) adopt_mirror_deletions(source, MirrorKind::kData);
  finish_edit();
}

void LayoutEditor::adopt_new_mirrors(const FileLayout& source) {
  for (const Mirror& mirror : source.mirrors) {
    // Stored chunks may still have the copies of a deleted mirror, so no id is used again.
    if (to_integer(mirror.id) < layout_.next_mirror_id) continue;
    if (mirror.kind == MirrorKind::kParity) {
      const Mirror* data_mirror = find_mirror(layout_, mirror.source_mirror_id);
      if (data_mirror == nullptr || data_mirror->kind != MirrorKind::kData) continue;
      if (const Mirror* old_parity = find_parity_mirror(layout_, mirror.source_mirror_id))
        erase_mirror(old_parity->id);
    } else if (std::ranges::count(layout_.mirrors, MirrorKind::kData, &Mirror::kind) == kMaxDataMirrorCount) {
      return;
    }
    layout_.mirrors.push_back({.id = mirror.id,
                               .kind = mirror.kind,
                               .newest_chunk_generation = layout_.data_generation,
                               .source_mirror_id = mirror.source_mirror_id,
                               .geometry = mirror.geometry,
                               .pool_id = mirror.pool_id});
    layout_.next_mirror_id = to_integer(mirror.id) + 1;
    recheck_all_chunks();
  }
}

void LayoutEditor::adopt_mirror_deletions(const FileLayout& source, MirrorKind kind) {
  std::vector<MirrorId> deleted_ids;
  bool has_remaining_copy = false;
  for (const Mirror& mirror : layout_.mirrors) {
    if (find_mirror(source, mirror.id) != nullptr) {
      has_remaining_copy |=
          mirror.kind == MirrorKind::kData && get_mirror_state(layout_, mirror) == MirrorState::kInSync;
    } else if (mirror.kind == kind && to_integer(mirror.id) < source.next_mirror_id) {
      deleted_ids.push_back(mirror.id);
    }
  }
  if (!has_remaining_copy || deleted_ids.empty() || has_sweep(layout_, Sweep::Kind::kRestore)) return;
  for (const MirrorId mirror_id : deleted_ids) erase_mirror(mirror_id);
  recheck_all_chunks();
}

}  // namespace ridge
