#pragma once

// Requests about the mirrors of one file, to the shard of `inode_id`. Each carries an intent, and the shard
// decides it in one transaction from the file's layout at that point. Contents and times never change.

#include <optional>
#include <vector>

#include "layout/editor.h"
#include "protocol/namespace_types.h"
#include "protocol/session_messages.h"

namespace ridge {

enum class MirrorAction : uint8_t {
  kAddDataMirrors = 0,  // Adds `count` data mirrors with `geometry`.
  kExtendToTotal,       // The same, as many as the file lacks of `count` data mirrors.
  kAddParity,           // Gives the data mirror `mirror_id` parity with `geometry`.
  kSetFlags,            // Applies `flags` to `mirror_id`.
  kDelete,              // Deletes `mirror_id`, and its parity.
  kSplit,               // Moves `mirror_id` and its parity to the new file `new_link`.
  kSetSyncMode,
};

// A third of the default ConnectionOptions::shard_timeout, after which a delayed save would fail.
inline constexpr Duration kMaxWriteHoldTime = 20s;
// Longer than the interval at which clients retry kBusy, so that no save waits for two holds.
inline constexpr Duration kWriteHoldInterval = 1s;

// A file's mirrors. An id is never reused, and the kind and geometry of its mirror never change.
struct MirrorSet {
  std::vector<MirrorId> mirror_ids;
  std::vector<MirrorId> nosync_mirror_ids;

  bool operator==(const MirrorSet&) const = default;
};

inline MirrorSet get_mirror_set(const FileLayout& layout) {
  MirrorSet set;
  for (const Mirror& mirror : layout.mirrors) {
    set.mirror_ids.push_back(mirror.id);
    if (mirror.is_nosync) set.nosync_mirror_ids.push_back(mirror.id);
  }
  return set;
}

struct MirrorChange {
  MirrorAction action = MirrorAction::kAddDataMirrors;
  MirrorId mirror_id{};
  uint32_t count = 0;
  Geometry geometry;
  MirrorFlagChange flags;
  SyncMode sync_mode = SyncMode::kDelayed;
  Link new_link;
  bool is_dry_run = false;  // Makes the decision and changes nothing.
  // kDelete only: refuses unless the remaining mirrors are all in sync and placed by the rule.
  bool should_require_synchronized = false;
  // If not zero, the shard first resyncs the file, and delays the commits of its writers meanwhile by at most
  // this time, or kMaxWriteHoldTime.
  Duration write_hold_time{};
  // If set, the change fails with kConflict unless the file has exactly these mirrors.
  std::optional<MirrorSet> expected_mirrors;
  // kDelete only, for a mirror that a failed conversion added. If it has blobs, all remaining mirrors must be
  // readable. Otherwise none has to be.
  bool is_rollback = false;
  std::optional<PoolId> pool_id;  // Of added data mirrors. The default is that of the file's first mirror.
  // For an addition: the data mirrors that its conversion deletes afterwards. See Mirror::replacement_id.
  std::vector<MirrorId> replaced_mirror_ids;
};

struct ChangeMirrorsReply {
  FileLayout previous_layout;  // The one from which the shard decided.
  std::vector<MirrorId> added_mirror_ids;
  InodeId new_inode_id{};   // kSplit only.
  bool is_pending = false;  // Nothing is decided yet. Send the request again, with the same header.
};

// A mutation for the file's owner. Before it removes a mirror, the shard has the targets read and verify the
// blobs of the other data mirrors. A refusal is kRefused, or kAlreadyExists for `new_link`.
struct ChangeMirrorsRequest {
  static constexpr MethodId kMethod = 520;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = ChangeMirrorsReply;

  RequestHeader header;
  InodeId inode_id{};
  MirrorChange change;
};

// A mutation that makes the file's retained snapshot its contents. Refused unless some bytes are lost or
// unavailable.
struct RestoreFileRequest {
  static constexpr MethodId kMethod = 521;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = EmptyReply;

  RequestHeader header;
  InodeId inode_id{};
  uint64_t map_epoch = 0;
  bool is_dry_run = false;
};

enum class WaitOutcome : uint8_t {
  kPending = 0,
  kProtected,  // Every mirror without nosync holds it by the placement rule, and it survives another loss.
  kLost,
  kUnplaceable,   // Too few failure domains are up, or there is no space.
  kNotRedundant,  // It is synchronized, but its layout is a single copy.
  kFailedSave,    // See FileLayout::failed_save.
};

struct WaitForFileReply {
  WaitOutcome outcome = WaitOutcome::kPending;
  uint64_t barrier = 0;
};

// A read that waits, for at most a second, for what the file held at the first call, according to a map of at
// least `map_epoch`.
struct WaitForFileRequest {
  static constexpr MethodId kMethod = 522;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = WaitForFileReply;

  RequestHeader header;
  InodeId inode_id{};
  uint64_t map_epoch = 0;
  uint64_t barrier = 0;                          // Zero in the first call, then that of the previous reply.
  std::vector<TargetId> unreachable_target_ids;  // They count as down, whatever the map says.
};

}  // namespace ridge
