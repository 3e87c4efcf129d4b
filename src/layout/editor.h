#pragma once

// Every change of a layout. The rules are pure: they do no I/O and read no clock.

#include <optional>
#include <span>
#include <vector>

#include "layout/blob_receipt.h"
#include "layout/chunk_transfer.h"
#include "layout/cluster_map.h"
#include "layout/file_layout.h"
#include "layout/resync_plan.h"

namespace ridge {

// The stored chunks of one file. Holes have no record.
class ChunkStore {
 public:
  virtual ~ChunkStore() = default;

  virtual std::optional<Chunk> load_chunk(ChunkIndex index) = 0;
  // Returns up to `limit` chunks with an index in [first_index, end_index), in order.
  virtual std::vector<Chunk> scan_chunks(ChunkIndex first_index, ChunkIndex end_index, size_t limit) = 0;
  // `old_chunk` is the stored value, or null for a new record. A null `new_chunk` erases the record.
  virtual void replace_chunk(const Chunk* old_chunk, const Chunk* new_chunk) = 0;
};

// What a commit says about the copies and parity of a chunk.
enum class RedundancyMode : uint8_t {
  kRequired = 0,  // Those that it has are part of the write.
  kOptional,      // They are the result of background resync, so a pause discards them.
  kClaimed,       // It has none, and the writer will send them with a CommitRedundancyRequest.
};

// Durable blobs with new bytes for one chunk. The shard assigns the generations and the mirrors.
struct ChunkWrite {
  ChunkIndex index = 0;
  Layer layer;
  // The same bytes for each further data mirror without nosync, in id order. Each is attached if its mirror
  // is current in the chunk or it replaces the whole chunk. Immediate sync requires them, and all parity.
  std::vector<Layer> extra_layers;
  RedundancyMode redundancy_mode = RedundancyMode::kRequired;
  // One for each blob of `layer`, then of each extra layer, in the order of visit_blobs().
  absl::InlinedVector<BlobReceipt, 2> receipts;
  // A data unit of `layer` is on a target that is not up, so the commit must not discard a copy or parity.
  bool is_first_copy_degraded = false;

  bool has_redundancy() const { return layer.parity || !extra_layers.empty(); }
  void remove_redundancy() {
    layer.parity.reset();
    extra_layers.clear();
    receipts.resize(layer.units.size());
  }
};

// One atomic change of contents.
struct FileWrite {
  bool should_truncate = false;    // Empties the file first.
  std::vector<ChunkWrite> chunks;  // Sorted by index, at most one for each.
  uint64_t minimum_size = 0;       // Extends the file, for contents that end in a hole.
  // If set, the chunks were cut for a file of this size, and are shifted to its real end.
  std::optional<uint64_t> assumed_append_offset;
  uint64_t map_epoch = 0;  // Of the writer's cluster map when it commits.
};

struct MirrorFlagChange {
  std::optional<bool> is_nosync;
  std::optional<bool> is_preferred;
};

// Changes one file inside one transaction. A method that returns an error has changed nothing. Every method
// leaves the file with an in-sync, writable data mirror, and keeps its counters and flags exact.
class LayoutEditor {
 public:
  LayoutEditor(FileLayout& layout, ChunkStore& store, const ClusterMap& map)
      : layout_(layout), store_(store), map_(map) {}

  // Makes each new layout_version and data_generation at least `version`.
  void set_minimum_version(uint64_t version) { minimum_version_ = version; }

  // Contents. Each change lands on the primary mirror and makes the others stale. With immediate sync it
  // lands on all in-sync mirrors.

  // Says that resync is working on the present contents, so that a change keeps them as the candidate
  // snapshot.
  void mark_resync_running() { is_resync_running_ = true; }

  // Returns kConflict if an append is not cut at the chunk boundaries of its real offset, or if the file has
  // immediate sync and the write lacks redundancy. The writer then fetches the layout and stores the bytes
  // again. `check_size` may refuse the size that results, before anything changes.
  Status apply_write(FileWrite write, const std::function<Status(uint64_t)>& check_size = {});
  Status truncate(uint64_t size);
  Status punch_hole(ByteRange range);
  // Changes no contents. A replacement of the contents sets FailedSave::kNone.
  void set_failed_save(FailedSave failed_save);
  // Raises the flag of the snapshots in [begin_generation, end_generation), which a restore brings back.
  void flag_snapshots(FailedSave failed_save, Generation begin_generation, Generation end_generation);
  // Keeps the retained snapshot until it is called again with SessionId{}. Call it before truncate().
  void set_truncating_session(SessionId session_id);
  // Makes the retained snapshot the contents, as a new generation. Refused if any of it is lost.
  // It reads every chunk, unless the caller has applied check_retained_chunk() to them.
  Status restore_retained_snapshot(bool are_chunks_checked = false, bool is_dry_run = false);

  // Background work.

  // `snapshot` is the layout that the worker was given. Returns true if any part was accepted.
  // The caller must not commit it unless the grant of its new blobs is open. It returns kConflict if the
  // result lowers the chunk's fault tolerance and `must_keep_tolerance` returns true.
  Result<bool> apply_resync(const FileLayout& snapshot, const ResyncScope& scope, ResyncResult result,
                            const std::function<bool()>& must_keep_tolerance = {});
  // The same for the copies and parity of `write`, whose first copy is committed. It accepts parity while the
  // chunk has those very blobs, and copies while they are its last change. Returns true if it changed the
  // layout.
  bool add_redundancy(ChunkWrite write);
  // Takes the new mirrors of `source`, another layout of the same contents, and the copies of `chunks`, which
  // are some of its chunks. A mirror that `source` has deleted stays until one of its mirrors is in sync
  // here.
  void merge_layout(const FileLayout& source, std::span<const Chunk> chunks);
  // Visits up to `chunk_limit` chunks of the pending sweeps. Returns true if none remain.
  bool run_sweeps(size_t chunk_limit);
  // Marks the mirrors in `scope` whose chunks are all current as holding the present generation. It is the
  // whole resync of a change that left no chunk stale, such as a longer size.
  void advance_mirrors(const ResyncScope& scope);
  // Gives up the candidate snapshot, which resync cannot protect now.
  void abandon_candidate_snapshot();
  // Derives the chunk's flags again after a target changed state, and records what a target reported.
  void recheck_chunk(ChunkIndex index, std::span<const BlobId> missing_blob_ids = {},
                     std::span<const BlobId> present_blob_ids = {});

  // Mirrors. Refusals are kRefused, and say why and what to do. Any value of nosync ends a conversion.

  // Adds `count` data mirrors, each with parity if `geometry` has any. The mirrors `replaced_ids` get the
  // new ones as Mirror::replacement_id, in turn.
  Status add_data_mirrors(uint32_t count, Geometry geometry, PoolId pool_id = kDefaultPool,
                          std::span<const MirrorId> replaced_ids = {});
  Status add_parity_mirror(MirrorId source_mirror_id, Geometry geometry,
                           std::span<const MirrorId> replaced_ids = {});
  Status set_mirror_flags(MirrorId mirror_id, MirrorFlagChange change);
  void set_sync_mode(SyncMode sync_mode);
  // `unconfirmed_mirror_ids` are the data mirrors with a blob that its target did not confirm. The caller
  // has asked about every blob of every other data mirror, whatever its state.
  Status check_mirror_removal(MirrorId mirror_id, std::span<const MirrorId> unconfirmed_mirror_ids) const;
  Status delete_mirror(MirrorId mirror_id, std::span<const MirrorId> unconfirmed_mirror_ids);
  // A split is a delete_mirror() during a ChunkTransfer to a file with make_split_layout().
  Status check_mirror_split(MirrorId mirror_id, std::span<const MirrorId> unconfirmed_mirror_ids) const;

  // The destination of a ChunkTransfer. The caller must refuse reads, and changes of contents or mirrors,
  // until its end.

  // Starts a generation that has only the chunks which it receives from a file with `staging_layout`. Returns
  // kConflict if those have lost bytes, or lack the redundancy of immediate sync.
  Status begin_replacement(const FileLayout& staging_layout);
  // `source_chunks` are stored records that have left the source, so blob accounting must span the
  // transaction.
  void receive_chunks(const ChunkTransfer& transfer, std::vector<Chunk> source_chunks, bool is_last);

 private:
  std::optional<Chunk> load_chunk(ChunkIndex index, Chunk& normalized_chunk);
  // Returns false if the stored chunk stays as it is.
  bool store_chunk(const Chunk* old_chunk, Chunk chunk);
  void finish_edit();
  Generation get_next_generation() const { return std::max(layout_.data_generation + 1, minimum_version_); }
  Status check_targets(const Layer& layer) const;

  Status check_layers(const ChunkWrite& write) const;
  Status check_write(const FileWrite& write) const;
  Status check_sweep_limit() const;
  bool has_full_redundancy(const ChunkWrite& write) const;
  bool discards_redundancy(const ChunkWrite& write) const;
  void begin_generation(uint64_t new_size, SyncMode sync_mode);
  void record_discarded_generations(DiscardedGenerations generations);
  void zero_range(ByteRange range, uint64_t new_size);
  void write_chunk(ChunkWrite write);
  void assign_parity_mirror(MirrorId mirror_id, Layer& layer) const;
  void attach_layer(Chunk& chunk, MirrorId mirror_id, Layer layer);
  void finish_content_change();
  void record_replacement();

  void receive_replacement_chunk(const Chunk& source);

  void take_snapshot();
  void record_changed_range(ByteRange range);
  void update_snapshots();
  void release_snapshot(std::optional<RetainedSnapshot> snapshot);
  std::optional<RetainedSnapshot> remove_candidate_snapshot();
  void recheck_all_chunks();

  void start_sweep(const Sweep& sweep);
  size_t run_sweep(Sweep& sweep, size_t chunk_limit);
  void record_mirror_progress(const FileLayout& snapshot, MirrorId mirror_id, Generation generation);
  bool advance_current_mirrors(const ResyncScope& scope);

  Mirror& get_mirror(MirrorId mirror_id);
  Result<const Mirror*> require_mirror(MirrorId mirror_id) const;
  Status change_mirrors(FileLayout changed_layout, PoolId changed_pool_id);
  Status check_remaining_copy(MirrorId mirror_id, std::span<const MirrorId> unconfirmed_mirror_ids) const;
  void erase_mirror(MirrorId mirror_id);

  void adopt_new_mirrors(const FileLayout& source);
  // It does nothing if a current mirror would become stale.
  void adopt_copies(const Chunk& source);
  void adopt_mirror_deletions(const FileLayout& source, MirrorKind kind);

  FileLayout& layout_;
  ChunkStore& store_;
  const ClusterMap& map_;
  uint64_t minimum_version_ = 0;
  bool is_resync_running_ = false;
  bool has_dropped_candidate_copies_ = false;
  uint64_t swept_record_bytes_ = 0;  // At kStepRecordBytes, the sweeps continue in a later edit.
};

// Removes a mirror and its parity from `layout`, without a check, and changes no chunk.
void remove_mirror(FileLayout& layout, MirrorId mirror_id);

// A data mirror without parity is not striped, so it cannot share its domain with the other mirrors.
Status check_placement_without_parity(FileLayout layout, const Mirror& parity, const ClusterMap& map);

// Returns kConflict if a conversion cannot remove the mirror until a writer that opened the file with O_TRUNC
// has closed it. Resync does not give new mirrors the earlier contents, so those need the old ones.
Status check_retained_redundancy(const FileLayout& layout, MirrorId mirror_id);

// Checks every invariant that links a layout and all of its stored chunks. For fsck and tests.
Status check_layout_invariants(const FileLayout& layout, std::span<const Chunk> chunks,
                               const ClusterMap& map);

}  // namespace ridge
