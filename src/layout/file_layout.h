#pragma once

// The part of a file's layout that is in its inode, and the states that are derived from it.

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "layout/chunk.h"
#include "layout/policy.h"

namespace ridge {

inline constexpr uint64_t kMaxFileSize = uint64_t{1} << 60;

enum class MirrorKind : uint8_t { kData = 0, kParity };

struct Mirror {
  MirrorId id{};
  MirrorKind kind = MirrorKind::kData;
  bool is_preferred = false;
  bool is_nosync = false;
  Generation generation = 0;  // The newest generation of the file that the mirror held in full.
  uint64_t size = 0;          // The file's size at that generation.
  // The newest generation that resync brought to any chunk. Above `generation`, the mirror is a mixture.
  Generation newest_chunk_generation = 0;
  uint64_t current_chunk_count = 0;  // Stored chunks in which this mirror is current.
  MirrorId source_mirror_id{};       // Parity only.
  Geometry geometry;                 // Parity only.
  PoolId pool_id{};                  // Data only: parity is in the pool of its source.
  // The mirror after whose resync a conversion deletes this one. Read it with find_replacement().
  MirrorId replacement_id{};

  bool operator==(const Mirror&) const = default;
};

// A change that still has to visit the stored chunks in `range`. It lets a transaction on a huge file do a
// bounded amount of work; normalize_chunk() gives readers its effect in the meantime.
struct Sweep {
  enum class Kind : uint8_t {
    kRecheck = 0,  // The mirrors changed.
    kZero,         // `range` became zeros in `mirror_id` and `other_mirror_ids` at `generation`.
    kRelease,      // Retained copies became garbage.
    kRestore,      // `mirror_id` and `other_mirror_ids` got their retained copies, from `generation` on.
  };

  Kind kind = Kind::kRecheck;
  ByteRange range;
  Generation generation = 0;
  MirrorId mirror_id{};
  std::vector<MirrorId> other_mirror_ids;

  bool operator==(const Sweep&) const = default;
};

// A save that failed without a report to the application. The file has its last saved bytes. In order of
// severity.
enum class FailedSave : uint8_t {
  kNone = 0,
  kWrites,
  kMappedStores,  // Reads fail.
};

// Earlier contents of a file that has changed since.
struct RetainedSnapshot {
  Generation generation = 0;
  uint64_t size = 0;
  std::vector<MirrorId> mirror_ids;  // The data mirrors that hold it.
  RangeList changed_ranges;          // Covers every chunk that changed since.
  WallTime end_time;                 // Of the first later change. Zero in a record of format version 1.
  FailedSave failed_save = FailedSave::kNone;  // The flag that a replacement of these contents has ended.

  bool operator==(const RetainedSnapshot&) const = default;
};

// The numbers of stored chunks: all, and those with each ChunkFlags member set.
struct ChunkCounts {
  uint64_t total = 0;
  uint64_t needing_resync = 0;
  uint64_t needing_repair = 0;
  uint64_t exposed = 0;
  uint64_t degraded = 0;
  uint64_t lost = 0;
  uint64_t hole_block_count = 0;  // The sum over all of them.
  uint64_t needing_separation = 0;

  bool operator==(const ChunkCounts&) const = default;
};

// A truncation to at most this size replaces the file. SQLite resets its -shm file by one to 3 bytes.
inline constexpr uint64_t kMaxReplacingTruncationSize = 3;

// The changes that a restore of the retained snapshot has undone. Both bounds are exclusive.
struct DiscardedGenerations {
  Generation snapshot_generation = 0;
  Generation restore_generation = 0;

  bool operator==(const DiscardedGenerations&) const = default;
};

// Only LayoutEditor changes it.
struct FileLayout {
  uint64_t size = 0;
  uint64_t layout_version = 0;
  Generation data_generation = 0;
  uint32_t next_mirror_id = 0;
  SyncMode sync_mode = SyncMode::kDelayed;
  std::vector<Mirror> mirrors;  // Sorted by id.
  ChunkCounts chunk_counts;
  std::vector<Sweep> sweeps;                          // Oldest first.
  std::optional<RetainedSnapshot> retained_snapshot;  // The last protected contents.
  // The session that truncated the file on open and has not closed it. The snapshot is kept until it does.
  SessionId truncating_session_id{};
  // The contents that resync was protecting when a write overtook it. They become the retained snapshot once
  // none of their chunks is unprotected.
  std::optional<RetainedSnapshot> candidate_snapshot;
  uint64_t unprotected_candidate_chunk_count = 0;
  Generation truncation_generation = 0;  // Of the last change that reduced the size.
  // A ChunkTransfer has not yet stored all chunks of the present contents, so they cannot be read or changed.
  bool is_receiving_chunks = false;
  FailedSave failed_save = FailedSave::kNone;
  Generation replacement_generation = 0;  // After the last change that replaced all contents.
  // Oldest first. The first entry of a full list also covers all earlier restores.
  std::vector<DiscardedGenerations> discarded_generations;

  bool operator==(const FileLayout&) const = default;
};

// Returns the layout of a new, empty file. `policy` is valid.
FileLayout make_file_layout(const Policy& policy);

// These return null if there is no such mirror.
const Mirror* find_mirror(const FileLayout& layout, MirrorId mirror_id);
const Mirror* find_parity_mirror(const FileLayout& layout, MirrorId source_mirror_id);

// Returns the geometry of the data mirror's parity, which is empty if it has none.
Geometry get_mirror_geometry(const FileLayout& layout, MirrorId data_mirror_id);

// True if a pending restore gives the mirror its retained copies, which its counter does not include yet.
bool is_mirror_being_restored(const FileLayout& layout, MirrorId mirror_id);

// True if the mirror holds the file's present contents, whatever its flags.
inline bool is_mirror_current(const FileLayout& layout, const Mirror& mirror) {
  return mirror.generation == layout.data_generation &&
         (mirror.current_chunk_count == layout.chunk_counts.total ||
          is_mirror_being_restored(layout, mirror.id));
}

// True if the mirror, or its source, has the nosync flag.
bool is_mirror_nosync(const FileLayout& layout, const Mirror& mirror);

enum class MirrorState : uint8_t { kInSync, kStale, kNoSync };

MirrorState get_mirror_state(const FileLayout& layout, const Mirror& mirror);
// Returns "in-sync", "stale" or "no-sync".
std::string_view format_mirror_state(MirrorState state);

// Returns the in-sync data mirror that takes writes: the first preferred one, or else the first.
const Mirror& get_primary_mirror(const FileLayout& layout);

// True if any mirror is in the state kStale.
bool has_stale_mirror(const FileLayout& layout);
// True if the mirrors without nosync, once in sync, survive the loss of a server.
bool has_redundancy(const FileLayout& layout);

// True if every mirror without nosync is in sync and correctly placed. `ridge resync wait` waits for this.
bool is_file_synchronized(const FileLayout& layout);
// True if the file is synchronized, has no lost bytes, and has redundancy left or no data.
bool is_file_protected(const FileLayout& layout);

// The classes of the resync queue, most urgent first.
enum class QueueClass : uint8_t {
  kExposed = 0,  // One server loss could lose bytes.
  kRedundant,    // It has some redundancy and needs more, or needs only metadata work or a move.
};

// Returns nullopt if the file needs no background work.
std::optional<QueueClass> get_queue_class(const FileLayout& layout);

// Returns the size of the blobs with which `mirror` holds or protects `byte_count` bytes of one chunk.
uint64_t get_mirror_bytes(const Mirror& mirror, uint64_t byte_count);
// Returns the bytes that the mirrors and parity of `byte_count` new bytes will add to their first copy.
uint64_t get_redundancy_bytes(const FileLayout& layout, uint64_t byte_count);

// Returns the number of failure domains that the placement of the mirrors needs.
uint32_t get_required_domain_count(const FileLayout& layout);
// The same for a chunk of `byte_count` bytes, which may have fewer units.
uint32_t get_required_domain_count(const FileLayout& layout, uint64_t byte_count);

// Returns the size of the blocks that hold data, at most the file's size.
uint64_t get_allocated_bytes(const FileLayout& layout);

bool has_sweep(const FileLayout& layout, Sweep::Kind kind);
// True if a pending sweep or transfer changes contents, which the counters do not include yet.
inline bool has_content_sweep(const FileLayout& layout) {
  return has_sweep(layout, Sweep::Kind::kZero) || has_sweep(layout, Sweep::Kind::kRestore) ||
         layout.is_receiving_chunks;
}

// Moves `chunk` to `generation`, and saves its copies first if a snapshot still needs them.
void begin_chunk_change(const FileLayout& layout, Chunk& chunk, Generation generation);

// Applies the file's pending changes to a stored chunk. Call it on every chunk that leaves the shard.
void normalize_chunk(const FileLayout& layout, Chunk& chunk);

}  // namespace ridge
