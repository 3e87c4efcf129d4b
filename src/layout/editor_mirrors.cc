// The LayoutEditor methods that add, change and remove mirrors.

#include <fmt/format.h>

#include <algorithm>

#include "base/simulation_hooks.h"
#include "layout/editor.h"
#include "layout/pools.h"
#include "layout/replacements.h"
#include "layout/restore.h"

namespace ridge {
namespace {

void append_mirror(FileLayout& layout, Mirror mirror) {
  mirror.id = MirrorId{layout.next_mirror_id++};
  // It holds no complete generation until its first resync ends.
  mirror.newest_chunk_generation = layout.data_generation;
  layout.mirrors.push_back(mirror);
}

void append_parity_mirror(FileLayout& layout, MirrorId source_mirror_id, Geometry geometry) {
  append_mirror(layout,
                {.kind = MirrorKind::kParity, .source_mirror_id = source_mirror_id, .geometry = geometry});
}

// The replacements are the first `count` mirrors that `layout` has beyond those of `old_layout`.
void assign_replacements(FileLayout& layout, const FileLayout& old_layout,
                         std::span<const MirrorId> replaced_ids, uint32_t count) {
  uint32_t index = 0;
  for (Mirror& mirror : std::span(layout.mirrors).first(old_layout.mirrors.size())) {
    if (mirror.kind == MirrorKind::kData && std::ranges::count(replaced_ids, mirror.id) > 0)
      mirror.replacement_id = MirrorId{old_layout.next_mirror_id + index++ % count};
    else if (!has_unfinished_conversion(old_layout))
      mirror.replacement_id = {};
  }
  update_replacements(layout, /*is_conversion_unfinished=*/true);
}

// Refuses the removal of a mirror that holds or protects the contents from before an open with O_TRUNC, if
// fewer than `min_copy_count` data mirrors would hold them.
Status check_retained_copy_count(const FileLayout& layout, MirrorId mirror_id, size_t min_copy_count) {
  if (RIDGE_IS_BUG_PLANTED("removal-drops-retained-contents")) return {};
  const Mirror* mirror = find_mirror(layout, mirror_id);
  if (mirror == nullptr || !layout.retained_snapshot || layout.truncating_session_id == SessionId{})
    return {};
  const std::vector<MirrorId>& holder_ids = layout.retained_snapshot->mirror_ids;
  const bool is_data = mirror->kind == MirrorKind::kData;
  if (std::ranges::count(holder_ids, is_data ? mirror_id : mirror->source_mirror_id) == 0 ||
      holder_ids.size() - is_data >= min_copy_count)
    return {};
  return make_error(
      ErrorCode::kRefused,
      "mirror {} protects generation {}, which is retained while a writer has the file open after "
      "O_TRUNC; repeat the command after its close",
      mirror_id, layout.retained_snapshot->generation);
}

}  // namespace

Status check_placement_without_parity(FileLayout layout, const Mirror& parity, const ClusterMap& map) {
  const PoolId pool_id = get_mirror_pool(layout, parity);
  const auto get_required_counts = [&] {
    return std::pair(get_required_domain_count(layout),
                     get_required_domain_count(select_pool_mirrors(layout, pool_id)));
  };
  const auto [old_count, old_pool_count] = get_required_counts();
  std::erase(layout.mirrors, parity);
  const auto [count, pool_count] = get_required_counts();
  if (count <= old_count && pool_count <= old_pool_count) return {};
  const Status status = check_pool_placement(layout, pool_id, map);
  if (status) return {};
  return make_error(ErrorCode::kRefused, "without parity mirror {} {}; delete its data mirror {} instead",
                    parity.id, status.error().message, parity.source_mirror_id);
}

Status check_retained_redundancy(const FileLayout& layout, MirrorId mirror_id) {
  if (find_mirror(layout, mirror_id) == nullptr) return {};
  FileLayout new_layout = layout;
  remove_mirror(new_layout, mirror_id);
  const Status status = check_retained_copy_count(layout, mirror_id, has_redundancy(new_layout) ? 2 : 1);
  return status ? status : Error{ErrorCode::kConflict, status.error().message};
}

Result<const Mirror*> LayoutEditor::require_mirror(MirrorId mirror_id) const {
  if (const Mirror* mirror = find_mirror(layout_, mirror_id)) return mirror;
  std::vector<uint32_t> ids;
  ids.reserve(layout_.mirrors.size());
  for (const Mirror& mirror : layout_.mirrors) ids.push_back(to_integer(mirror.id));
  return make_error(ErrorCode::kRefused, "the file has no mirror {}; its mirrors are {}", mirror_id,
                    fmt::join(ids, ", "));
}

// Follows a change of the mirrors that resync maintains.
void LayoutEditor::recheck_all_chunks() {
  remove_candidate_snapshot();
  start_sweep({.kind = Sweep::Kind::kRecheck, .range = {0, kMaxFileSize}});
}

Status LayoutEditor::change_mirrors(FileLayout changed_layout, PoolId changed_pool_id) {
  RIDGE_TRY(check_pool_placement(changed_layout, changed_pool_id, map_));
  layout_ = std::move(changed_layout);
  recheck_all_chunks();
  if (layout_.size == 0) advance_current_mirrors({});
  finish_edit();
  return {};
}

Status LayoutEditor::add_data_mirrors(uint32_t count, Geometry geometry, PoolId pool_id,
                                      std::span<const MirrorId> replaced_ids) {
  RIDGE_TRY(validate_geometry(geometry));
  if (count == 0) return {};
  const auto old_count =
      static_cast<uint32_t>(std::ranges::count(layout_.mirrors, MirrorKind::kData, &Mirror::kind));
  if (count > kMaxDataMirrorCount - old_count) {
    return make_error(ErrorCode::kRefused, "the file has {} data mirrors; {} more would pass the limit of {}",
                      old_count, count, kMaxDataMirrorCount);
  }
  FileLayout changed_layout = layout_;
  for (uint32_t index = 0; index < count; ++index) append_mirror(changed_layout, {.pool_id = pool_id});
  for (uint32_t index = 0; geometry.has_parity() && index < count; ++index) {
    append_parity_mirror(changed_layout, MirrorId{layout_.next_mirror_id + index}, geometry);
  }
  assign_replacements(changed_layout, layout_, replaced_ids, count);
  return change_mirrors(std::move(changed_layout), pool_id);
}

Status LayoutEditor::add_parity_mirror(MirrorId source_mirror_id, Geometry geometry,
                                       std::span<const MirrorId> replaced_ids) {
  if (!geometry.has_parity())
    return make_error(ErrorCode::kInvalidArgument, "a parity mirror needs a geometry K+P");
  RIDGE_TRY(validate_geometry(geometry));
  RIDGE_ASSIGN(const Mirror* source, require_mirror(source_mirror_id));
  if (source->kind != MirrorKind::kData) {
    return make_error(ErrorCode::kRefused, "mirror {} is a parity mirror; name a data mirror",
                      source_mirror_id);
  }
  if (const Mirror* existing = find_parity_mirror(layout_, source_mirror_id)) {
    return make_error(ErrorCode::kRefused, "mirror {} already has parity mirror {} ({}); delete that first",
                      source_mirror_id, existing->id, format_geometry(existing->geometry));
  }
  FileLayout changed_layout = layout_;
  append_parity_mirror(changed_layout, source_mirror_id, geometry);
  assign_replacements(changed_layout, layout_, replaced_ids, 1);
  return change_mirrors(std::move(changed_layout), source->pool_id);
}

Status LayoutEditor::set_mirror_flags(MirrorId mirror_id, MirrorFlagChange change) {
  RIDGE_ASSIGN(const Mirror* old_mirror, require_mirror(mirror_id));
  Mirror mirror = *old_mirror;
  mirror.is_nosync = change.is_nosync.value_or(mirror.is_nosync);
  mirror.is_preferred = change.is_preferred.value_or(mirror.is_preferred);
  // The owner decides which mirrors stay in sync, so none of them replaces another any more.
  const bool ends_conversion = change.is_nosync.has_value() && has_unfinished_conversion(layout_);
  if (mirror == *old_mirror && !ends_conversion) return {};
  if (mirror.kind == MirrorKind::kParity && mirror.is_preferred) {
    return make_error(ErrorCode::kRefused, "mirror {} is a parity mirror and cannot be preferred", mirror_id);
  }
  if (mirror.kind == MirrorKind::kData && mirror.is_nosync && !RIDGE_IS_BUG_PLANTED("nosync-counts-as-copy"))
    RIDGE_TRY(check_remaining_copy(mirror_id, {}));
  const bool changes_scope = mirror.is_nosync != old_mirror->is_nosync;
  get_mirror(mirror_id) = mirror;
  if (ends_conversion) update_replacements(layout_, /*is_conversion_unfinished=*/false);
  if (changes_scope || ends_conversion) recheck_all_chunks();
  finish_edit();
  return {};
}

void LayoutEditor::set_sync_mode(SyncMode sync_mode) {
  if (std::exchange(layout_.sync_mode, sync_mode) != sync_mode) finish_edit();
}

Status LayoutEditor::check_remaining_copy(MirrorId mirror_id,
                                          std::span<const MirrorId> unconfirmed_mirror_ids) const {
  std::string reasons;
  std::string_view remedy = "add a mirror with 'ridge mirror extend' and let it resync first";
  for (const Mirror& mirror : layout_.mirrors) {
    if (mirror.kind != MirrorKind::kData || mirror.id == mirror_id) continue;
    const MirrorState state = get_mirror_state(layout_, mirror);
    if (state == MirrorState::kNoSync) {
      reasons += fmt::format("; mirror {} has the nosync flag", mirror.id);
      remedy = "clear the flag and run 'ridge mirror resync' first";
    } else if (state == MirrorState::kStale) {
      reasons += fmt::format("; mirror {} holds {}", mirror.id, mirror.generation);
      remedy = "run 'ridge mirror resync' first";
    } else if (std::ranges::count(unconfirmed_mirror_ids, mirror.id) > 0) {
      reasons += fmt::format("; the blobs of mirror {} could not be confirmed on their servers", mirror.id);
      remedy = "run 'ridge repair wait' first";
    } else {
      return {};
    }
  }
  const bool is_in_sync = get_mirror_state(layout_, *find_mirror(layout_, mirror_id)) == MirrorState::kInSync;
  return make_error(ErrorCode::kRefused, "mirror {} is the only {} (generation {}{}); {}", mirror_id,
                    is_in_sync ? "in-sync data mirror" : "other copy", layout_.data_generation, reasons,
                    remedy);
}

Status LayoutEditor::check_mirror_removal(MirrorId mirror_id,
                                          std::span<const MirrorId> unconfirmed_mirror_ids) const {
  RIDGE_ASSIGN(const Mirror* mirror, require_mirror(mirror_id));
  RIDGE_TRY(check_restore_finished(layout_));
  Status status = check_remaining_copy(mirror_id, unconfirmed_mirror_ids);
  if (mirror->kind == MirrorKind::kData)
    return status ? check_retained_copy_count(layout_, mirror_id, 1) : status;
  if (status) return check_placement_without_parity(layout_, *mirror, map_);
  return make_error(ErrorCode::kRefused,
                    "parity mirror {} may be needed to read the file, because the blobs of no in-sync data "
                    "mirror could be confirmed on their servers; run 'ridge repair wait' first",
                    mirror_id);
}

void remove_mirror(FileLayout& layout, MirrorId mirror_id) {
  const bool is_conversion_unfinished = has_unfinished_conversion(layout);
  std::erase_if(layout.mirrors, [&](const Mirror& mirror) {
    return mirror.id == mirror_id || mirror.source_mirror_id == mirror_id;
  });
  update_replacements(layout, is_conversion_unfinished);
  if (!layout.retained_snapshot) return;
  std::erase(layout.retained_snapshot->mirror_ids, mirror_id);
  if (layout.retained_snapshot->mirror_ids.empty()) layout.retained_snapshot.reset();
}

void LayoutEditor::erase_mirror(MirrorId mirror_id) { remove_mirror(layout_, mirror_id); }

Status LayoutEditor::delete_mirror(MirrorId mirror_id, std::span<const MirrorId> unconfirmed_mirror_ids) {
  RIDGE_TRY(check_mirror_removal(mirror_id, unconfirmed_mirror_ids));
  erase_mirror(mirror_id);
  recheck_all_chunks();
  finish_edit();
  return {};
}

Status LayoutEditor::check_mirror_split(MirrorId mirror_id,
                                        std::span<const MirrorId> unconfirmed_mirror_ids) const {
  RIDGE_ASSIGN(const Mirror* mirror, require_mirror(mirror_id));
  if (mirror->kind != MirrorKind::kData) {
    return make_error(
        ErrorCode::kRefused,
        "mirror {} is a parity mirror, which can be deleted but not split off; split its data mirror {}",
        mirror_id, mirror->source_mirror_id);
  }
  RIDGE_TRY(check_mirror_removal(mirror_id, unconfirmed_mirror_ids));
  if (mirror->newest_chunk_generation > mirror->generation &&
      !RIDGE_IS_BUG_PLANTED("split-of-mixed-generations")) {
    return make_error(
        ErrorCode::kRefused,
        "mirror {} does not hold one complete generation; run 'ridge mirror resync' first, or delete it",
        mirror_id);
  }
  return {};
}

}  // namespace ridge
