#pragma once

// The stored form of one chunk of a file. All ranges here are relative to the start of the chunk.

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/units.h"
#include "layout/policy.h"
#include "layout/ranges.h"

namespace ridge {

inline constexpr uint64_t kChunkSize = 8 * kMiB;
// The most ranges in one layer that a client may commit.
inline constexpr size_t kMaxLayerRangeCount = 4096;
// Allocation is counted in aligned blocks of this size. A fold may store smaller holes as zeros.
inline constexpr uint64_t kAllocationBlockSize = 4 * kKiB;
// The disk space that reservations count for each blob beyond its bytes: its header, footer entry and
// padding.
inline constexpr uint64_t kBlobOverheadBytes = 64;

using ChunkIndex = uint64_t;
// A value of a file's data_generation.
using Generation = uint64_t;

struct BlobRef {
  TargetId target_id{};
  BlobId blob_id{};
  uint32_t checksum = 0;    // CRC32C of the whole blob, taken by its first writer.
  bool is_missing = false;  // The target reported that it has no intact blob with this id.

  bool operator==(const BlobRef&) const = default;
};

// The only unit of a layer whose bytes were never stored in its copy. No target has it.
inline constexpr BlobRef kUnsavedBlob{.is_missing = true};

using BlobList = absl::InlinedVector<BlobRef, 1>;

// Reed-Solomon units over the data units of the layer that contains it, each `unit_size` bytes long.
struct Parity {
  MirrorId mirror_id{};
  // get_unit_set_id() of the data units. Each parity blob has it in its header too.
  uint64_t unit_set_id = 0;
  BlobList units;

  bool operator==(const Parity&) const = default;
};

// What `ranges` contained at `generation`. Their bytes are concatenated and cut into units of `unit_size`;
// the last unit may be shorter. A client's write adds a layer, and resync merges layers (merge_rule.h).
struct Layer {
  Generation generation = 0;
  RangeList ranges;
  uint32_t unit_size = 0;
  BlobList units;
  std::optional<Parity> parity;

  bool operator==(const Layer&) const = default;
};

// One data mirror's contents of the chunk. A byte in `data_ranges` comes from the newest layer that has it.
// Every other byte is zero. A mirror without a copy holds zeros, as of generation 0.
struct ChunkCopy {
  MirrorId mirror_id{};
  Generation generation = 0;  // The copy is current if this equals the chunk's generation.
  RangeList data_ranges;
  std::vector<Layer> layers;  // Oldest first.

  bool operator==(const ChunkCopy&) const = default;
};

// The copies and parity that resync still has to write to one pool.
struct PoolDemand {
  PoolId pool_id{};
  uint64_t byte_count = 0;
  uint32_t domain_count = 0;  // The failure domains that a chunk then needs there.

  bool operator==(const PoolDemand&) const = default;
};

// Derived when the chunk is stored, from the layout and the cluster map of that moment. Targets that are only
// down do not count as damage here.
struct ChunkFlags {
  bool needs_resync = false;  // A copy or its parity is out of date or misplaced, or a merge is due.
  bool needs_repair = false;  // A blob is missing, or is on a failed or draining target.
  bool is_exposed = false;    // It needs work, and one more server loss could lose bytes.
  bool is_degraded = false;   // A blob is missing, or is on a failed target.
  bool is_lost = false;       // Some current bytes have no source.
  absl::InlinedVector<MirrorId, 4> current_mirror_ids;
  // The size of the copies and parity that resync still has to write, and the failure domains that the chunk
  // then needs in kDefaultPool. Both are zero if no mirror is stale.
  uint32_t deferred_bytes = 0;
  uint32_t domain_count = 0;
  uint32_t hole_block_count = 0;  // The blocks without current data. Zero in a record of format version 1.
  bool is_candidate_unprotected = false;  // `candidate_copies` need resync, or have lost bytes.
  bool is_colocated = false;              // See has_colocated_blobs().
  // Another domain has space for a colocated blob. The chunk is protected without that move.
  bool needs_separation = false;
  bool is_displaced = false;             // See has_displaced_blobs(). It queues no work.
  std::vector<PoolDemand> pool_demands;  // The parts of `deferred_bytes` outside of kDefaultPool.

  bool needs_work() const {
    return needs_resync || needs_repair || is_candidate_unprotected || needs_separation;
  }
  bool operator==(const ChunkFlags&) const = default;
};

// What a user key shows a target to read one blob (rpc/capability.h).
struct ReadCapability {
  BlobId blob_id{};
  uint64_t value = 0;
  // Instead of `value`, for all units of the layer that begins with `blob_id`: an encrypted MaskedLayer.
  std::string mask_token;

  bool operator==(const ReadCapability&) const = default;
};

struct Chunk {
  ChunkIndex index = 0;
  Generation generation = 0;          // Of the last change.
  Generation created_generation = 0;  // Of the change that created this record.
  std::vector<ChunkCopy> copies;
  // The copies as of the file's retained snapshot, if the chunk changed since. They may share blobs with
  // `copies` of the same mirror.
  std::vector<ChunkCopy> retained_copies;
  ChunkFlags flags;
  // For the blobs of `copies`, sorted by id. Only in a reply to a user key, and never stored.
  std::vector<ReadCapability> capabilities;
  // Like `retained_copies`, for the candidate snapshot of the file's generation `candidate_generation`.
  std::vector<ChunkCopy> candidate_copies;
  Generation candidate_generation = 0;
  // Layers up to this generation may have padding: zeros that a fold stored where other copies have a hole.
  Generation padded_generation = 0;

  bool operator==(const Chunk&) const = default;
};

// Returns the offsets of the file that belong to the chunk.
inline ByteRange get_chunk_range(ChunkIndex index) { return {index * kChunkSize, (index + 1) * kChunkSize}; }

// Returns null if the mirror has no copy.
const ChunkCopy* find_copy(const Chunk& chunk, MirrorId mirror_id);
ChunkCopy* find_copy(Chunk& chunk, MirrorId mirror_id);
ChunkCopy& get_or_add_copy(Chunk& chunk, MirrorId mirror_id);

// Returns zero if there is none.
uint64_t find_capability(std::span<const ReadCapability> capabilities, BlobId blob_id);
// Returns an empty string unless the layer is masked.
std::string_view find_mask_token(std::span<const ReadCapability> capabilities, const Layer& layer);

// Returns a current copy. Every stored chunk has one.
const ChunkCopy& get_current_copy(const Chunk& chunk);

// Counts the data units and the parity units.
inline size_t get_stripe_width(const Layer& layer) {
  return layer.units.size() + (layer.parity ? layer.parity->units.size() : 0);
}

// In these two, `unit_index` counts the data units, then the parity units.
const BlobRef& get_unit(const Layer& layer, size_t unit_index);
uint64_t get_unit_size(const Layer& layer, size_t unit_index);

// Returns the packed positions in `layer` that data unit `unit_index` holds.
ByteRange get_unit_range(const Layer& layer, size_t unit_index);

// Returns a fingerprint of the layer's data units: their size, count and checksums, but not their location.
uint64_t get_unit_set_id(const Layer& layer);

// Returns the offsets of the chunk that data unit `unit_index` holds.
RangeList get_unit_offsets(const Layer& layer, size_t unit_index);

// Returns a layer for `ranges` whose data units have the shape for `geometry`, but no blobs yet.
Layer make_layer_shape(Generation generation, RangeList ranges, Geometry geometry);

// Returns layers of kUnsavedBlob that cover `ranges`.
std::vector<Layer> make_unsaved_layers(Generation generation, const RangeList& ranges);

// Returns the ranges of the one layer that replaces the layers of `copy`. The smallest holes are stored as
// zeros, as far as kMaxLayerRangeCount requires.
RangeList get_folded_ranges(const ChunkCopy& copy);

// True if the copy is one layer written at the copy's generation, or is empty.
bool is_copy_folded(const ChunkCopy& copy);

// True if the chunk is full and each byte is in exactly one layer.
bool is_copy_filled_once(const ChunkCopy& copy);

// True if each layer has parity.
bool has_complete_parity(const ChunkCopy& copy);

// Counts the blocks of kAllocationBlockSize in which the copy has data.
uint32_t count_allocated_blocks(const ChunkCopy& copy);

// Returns the chunk as it was at the candidate snapshot. `chunk.candidate_copies` is not empty.
Chunk get_candidate_version(const Chunk& chunk);

// Removes the layers that supply no byte.
void prune_layers(ChunkCopy& copy);

// Checks a layer that came from a peer.
Status validate_layer(const Layer& layer);

// Calls visitor(blob, blob_size) for the data units, then the parity units. `layer` may be const.
template <typename LayerType, typename Visitor>
void visit_layer_blobs(LayerType& layer, Visitor&& visitor) {
  const uint64_t byte_count = count_bytes(layer.ranges);
  uint64_t offset = 0;
  for (auto& blob : layer.units) {
    visitor(blob, std::min<uint64_t>(layer.unit_size, byte_count - offset));
    offset += layer.unit_size;
  }
  if (!layer.parity) return;
  for (auto& blob : layer.parity->units) visitor(blob, uint64_t{layer.unit_size});
}

// Calls visitor(layer) for the layers of all copies, those of snapshots included. `chunk` may be const.
template <typename ChunkType, typename Visitor>
void visit_layers(ChunkType& chunk, Visitor&& visitor) {
  for (auto* copies : {&chunk.copies, &chunk.retained_copies, &chunk.candidate_copies}) {
    for (auto& copy : *copies) {
      for (auto& layer : copy.layers) visitor(layer);
    }
  }
}

// Calls visitor(blob) for the blobs of a Layer, a ChunkCopy or a Chunk, retained ones included. `owner` may
// be const.
template <typename Owner, typename Visitor>
void visit_blobs(Owner& owner, Visitor&& visitor) {
  if constexpr (std::is_same_v<const Owner, const Layer>) {
    for (auto& blob : owner.units) visitor(blob);
    if (!owner.parity) return;
    for (auto& blob : owner.parity->units) visitor(blob);
  } else if constexpr (std::is_same_v<const Owner, const ChunkCopy>) {
    for (auto& layer : owner.layers) visit_blobs(layer, visitor);
  } else {
    visit_layers(owner, [&](auto& layer) { visit_blobs(layer, visitor); });
  }
}

template <typename Owner, typename Predicate>
bool has_blob(const Owner& owner, Predicate predicate) {
  bool is_found = false;
  visit_blobs(owner, [&](const BlobRef& blob) { is_found = is_found || predicate(blob); });
  return is_found;
}

inline bool has_unsaved_layer(const Chunk& chunk) {
  return has_blob(chunk, [](const BlobRef& blob) { return blob == kUnsavedBlob; });
}

struct SizedBlob {
  BlobRef blob;
  uint64_t size = 0;
};

// Returns each blob that the chunk references once, sorted by blob id. It leaves out kUnsavedBlob.
std::vector<SizedBlob> list_blobs(const Chunk& chunk);

// Returns the blobs of one data or parity mirror, without retained ones.
std::vector<BlobRef> list_mirror_blobs(const Chunk& chunk, MirrorId mirror_id);

}  // namespace ridge
