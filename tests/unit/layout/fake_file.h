#pragma once

// A file whose blobs are symbols, so that the layout rules can be tested without I/O.

#include <map>
#include <random>
#include <set>

#include "layout/editor.h"
#include "layout/placement.h"
#include "support/memory_chunk_store.h"

namespace ridge {

// Contents are modelled in cells of this size. A cell without an entry is zeros.
inline constexpr uint64_t kCellSize = kChunkSize / 8;
using Cells = std::map<uint64_t, uint32_t>;

// One server in its own domain for each target.
ClusterMap make_test_map(uint32_t target_count);

// Stands in for the targets, the writer and the resync worker.
class FakeDisks {
 public:
  FakeDisks(uint32_t target_count, uint64_t seed) : map(make_test_map(target_count)), random(seed) {}

  // `cells` are of one chunk.
  ChunkWrite make_write(const Cells& cells, Geometry geometry);
  // Returns false if the writable targets cannot take the copies and parity.
  bool add_redundancy(const FileLayout& layout, ChunkWrite& write);
  ResyncResult run_plan(const Chunk& chunk, const ResyncPlan& plan);
  // Returns the cells of `ranges` as `copy` holds them.
  Cells read_copy(ChunkIndex index, const ChunkCopy& copy, const RangeList& ranges = {{0, kChunkSize}}) const;
  // True if the layer has no parity, or parity that was computed from its cells.
  bool has_matching_parity(const Layer& layer) const;

  ClusterMap map;
  std::mt19937_64 random;

 private:
  void fill_layer(Layer& layer, const Cells& cells);
  bool place_units(ChunkPlacement& placement, MirrorId mirror_id, Layer& layer, size_t first_index,
                   size_t end_index);
  std::vector<const TargetInfo*> list_candidates();
  BlobId allocate_blob_id() { return BlobId{++last_blob_id_}; }

  // A blob's checksum is an index into this list, which has the cells that it was computed from.
  std::vector<Cells> contents_;
  uint64_t last_blob_id_ = 0;
};

struct FakeFile {
  FakeFile(FakeDisks& owner, const Policy& policy) : disks(owner), layout(make_file_layout(policy)) {}

  LayoutEditor edit() {
    LayoutEditor editor(layout, store, disks.map);
    if (is_resync_running) editor.mark_resync_running();
    return editor;
  }
  Status write(const Cells& cells, bool should_truncate = false, bool has_redundancy = false);
  std::vector<Chunk> get_normalized_chunks() const;
  Cells read_mirror(MirrorId mirror_id) const;
  // Runs all background work in `scope` to its end.
  void resync(const ResyncScope& scope = {});
  void set_target_state(TargetId target_id, TargetState state);
  MirrorState get_state(uint32_t mirror_id) const;
  uint32_t get_fault_tolerance() const;

  FakeDisks& disks;
  FileLayout layout;
  MemoryChunkStore store;
  bool is_resync_running = false;
};

}  // namespace ridge
