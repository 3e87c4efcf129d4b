#pragma once

// What resync and repair must do for one chunk, and the form of their result.

#include <optional>
#include <vector>

#include "layout/chunk.h"
#include "layout/cluster_map.h"
#include "layout/file_layout.h"

namespace ridge {

struct ResyncScope {
  // Leaves out-of-date mirrors as they are, and only replaces blobs. For use while resync is paused.
  bool is_repair_only = false;
  // If not empty, only these mirrors are brought up to date, even if they have the nosync flag.
  std::vector<MirrorId> only_mirror_ids;
  // Blobs on these targets are moved elsewhere, to rebalance.
  std::vector<TargetId> evacuated_target_ids;
};

// Refuses a scope that names an unknown mirror, or parity whose source is out of date and not named too.
Status validate_resync_scope(const FileLayout& layout, const ResyncScope& scope);

// True if resync brings `mirror` up to date under `scope`.
bool is_mirror_in_scope(const FileLayout& layout, const Mirror& mirror, const ResyncScope& scope);

struct CopyPlan {
  MirrorId mirror_id{};
  Geometry geometry;            // Gives the shape of new data units.
  bool needs_data = false;      // Write the current contents as one new layer.
  MirrorId parity_mirror_id{};  // If set, compute parity for each of list_planned_layers().
};

struct ResyncPlan {
  std::vector<CopyPlan> copies;
  std::vector<BlobId> replaced_blob_ids;  // Each gets an identical blob on another target.
  // The copies may take each other's domains, so the result must have all of them or none.
  bool is_atomic = false;

  bool empty() const { return copies.empty() && replaced_blob_ids.empty(); }
  bool rewrites_mirror(MirrorId mirror_id) const;
};

// `chunk` is normalized. The plan has only work whose sources are not lost, so it is empty for a chunk that
// cannot be improved now.
ResyncPlan plan_resync(const FileLayout& layout, const Chunk& chunk, const ClusterMap& map,
                       const ResyncScope& scope);

ChunkFlags derive_chunk_flags(const FileLayout& layout, const Chunk& chunk, const ClusterMap& map);

// Returns the shape of the plan's new layer, or else the existing layers that have no parity.
absl::InlinedVector<Layer, 1> list_planned_layers(const Chunk& chunk, const CopyPlan& plan);

// Returns the number of blobs that the plan writes.
uint32_t count_planned_blobs(const Chunk& chunk, const ResyncPlan& plan);

struct CopyResult {
  MirrorId mirror_id{};
  // With new data, the whole contents at the result's generation, or nullopt if they are all zeros.
  std::optional<Layer> layer;
  // If false, the data units of `layer` are existing ones, and only its parity is new.
  bool has_new_data = false;
};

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
};

// Returns the result of a plan that needs no worker, because the chunk is all zeros.
std::optional<ResyncResult> resync_without_data(const Chunk& chunk, const ResyncPlan& plan);

}  // namespace ridge
