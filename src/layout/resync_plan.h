#pragma once

// What resync and repair must do for one chunk, and the form of their result.

#include <optional>
#include <vector>

#include "layout/chunk.h"
#include "layout/cluster_map.h"
#include "layout/file_layout.h"

namespace ridge {

// The targets to which a move is confined.
struct MoveDestination {
  PoolId pool_id{};
  std::optional<PlacementGroupId> group_id;  // Without it, the whole pool.

  bool contains(const TargetInfo& target) const {
    return target.pool_id == pool_id && target.group_id == group_id.value_or(target.group_id);
  }
};

struct ResyncScope {
  // Leaves out-of-date mirrors as they are, and only replaces blobs. For use while resync is paused.
  bool is_repair_only = false;
  // If not empty, only these mirrors are brought up to date, even if they have the nosync flag.
  std::vector<MirrorId> only_mirror_ids;
  // Blobs on these targets are moved elsewhere, to rebalance.
  std::vector<TargetId> evacuated_target_ids;
  // Folds the current copies, because writers wait for the chunk's record to shrink.
  bool should_fold = false;
  // Leaves out the mirrors of `only_mirror_ids` that have the nosync flag.
  bool should_skip_nosync = false;
  // Sets ResyncPlan::is_degraded_fold.
  bool allows_degraded_fold = false;
  std::optional<MoveDestination> destination;  // Of the blobs on `evacuated_target_ids`.
  bool should_relocate = false;                // A chunk without other work gets plan_relocation().

  bool is_move() const { return should_relocate || !evacuated_target_ids.empty(); }
};

// Refuses a scope that names an unknown mirror, or parity whose source is out of date and not named too.
Status validate_resync_scope(const FileLayout& layout, const ResyncScope& scope);

// True if resync brings `mirror` up to date under `scope`.
bool is_mirror_in_scope(const FileLayout& layout, const Mirror& mirror, const ResyncScope& scope);

struct CopyPlan {
  MirrorId mirror_id{};
  Geometry geometry;        // Gives the shape of new data units.
  bool needs_data = false;  // Write the plan's new layer.
  MirrorId
      parity_mirror_id{};  // If set, compute parity for the new layer, and for those that stay and lack it.
};

// A new layer that holds only what changed after `base_generation`. The layers up to that generation stay.
struct Patch {
  Generation base_generation = 0;
  RangeList ranges;       // Of the new layer. Empty if the changes only made zeros.
  RangeList data_ranges;  // All other offsets are zeros.
};

struct ResyncPlan {
  std::vector<CopyPlan> copies;
  std::vector<BlobId> replaced_blob_ids;  // Each gets an identical blob on another target.
  // The copies may take each other's domains, so the result must have all of them or none.
  bool is_atomic = false;
  // With too few failure domains, layers are merged without the placement rule. None of them is protected.
  bool is_urgent = false;
  std::optional<Patch> patch;  // Without it, the new layer holds the whole contents.
  // The fold may lack the redundancy that the missing failure domains would hold: the units of a stripe may
  // share domains, and a copy that is not available may be left out.
  bool is_degraded_fold = false;
  // Each replacement needs a domain that holds no unit of its generation.
  bool requires_unused_domains = false;
  // Set if the plan only moves intact blobs. With `is_atomic`, the result has all of them or none.
  std::optional<MoveDestination> destination;

  bool empty() const { return copies.empty() && replaced_blob_ids.empty(); }
  bool rewrites_layer(MirrorId mirror_id, const Layer& layer) const;
};

// `chunk` is normalized. The plan has only work whose sources are not lost, so it is empty for a chunk that
// cannot be improved now.
ResyncPlan plan_resync(const FileLayout& layout, const Chunk& chunk, const ClusterMap& map,
                       const ResyncScope& scope);

ChunkFlags derive_chunk_flags(const FileLayout& layout, const Chunk& chunk, const ClusterMap& map);

struct CopyResult {
  MirrorId mirror_id{};
  // With new data, the whole contents or the patch at the result's generation, or nullopt for no bytes.
  std::optional<Layer> layer;
  // If false, the data units of `layer` are existing ones, and only its parity is new.
  bool has_new_data = false;
};

// Returns the results that the plan's copies will have, with no new blobs in their layers yet.
std::vector<CopyResult> list_planned_copies(const Chunk& chunk, const ResyncPlan& plan);

// Returns the index of the first unit of the result's layer that resync writes.
inline size_t get_first_new_unit(const CopyResult& result) {
  return result.has_new_data ? 0 : result.layer->units.size();
}

struct PlanSize {
  uint32_t blob_count = 0;     // That the plan writes.
  uint64_t written_bytes = 0;  // Without replaced blobs.
  uint64_t source_bytes = 0;   // That a worker holds in memory at once.
};

PlanSize measure_plan(const Chunk& chunk, const ResyncPlan& plan);

struct BlobReplacement {
  BlobId old_blob_id{};
  BlobRef new_blob;
};

// LayoutEditor::apply_resync() accepts each part that is still valid, whatever happened since the snapshot.
struct ResyncResult {
  ChunkIndex chunk_index = 0;
  Generation chunk_generation = 0;  // Of the snapshot.
  std::vector<CopyResult> copies;
  std::vector<BlobReplacement> replacements;
  std::vector<BlobId> missing_blob_ids;  // Their targets answered that they have no intact blob.
  std::optional<Patch> patch;            // Of the plan.
};

// Returns the result of a plan that needs no worker, because its copies need no new bytes.
std::optional<ResyncResult> resync_without_data(const Chunk& chunk, const ResyncPlan& plan);

}  // namespace ridge
