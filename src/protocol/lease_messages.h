#pragma once

// Leases let a client answer reads from its cache (docs/leases.md#metadata-leases).
//
// A session that has leases on a shard is a holder there. The client uses a lease only while the holder's
// short validity period runs, which each LeaseGrant extends. The shard reveals a conflicting change only once
// the holder has acknowledged the recall or that period has ended.
//
// A content lease covers what a mount's kernel caches of an open file. It has a longer validity period, and
// ending it takes time and further reads. So it delays only the reply to the change, and not other readers.
// After a recall it covers only the size, mode and owner, until the holder opens the file again.
//
// A client renews its content leases on one shard, its renewal shard, and delegates the others to that. It
// neither renews nor polls a delegated shard. To recall a lease, such a shard first ends the delegation
// through the renewal shard, which tells the client, and says how long the client may still be valid. The
// client releases its content leases on a shard where it has had no file open for some time.
//
// A range lease lets a mount buffer writes. No conflicting request runs until the holder has committed them,
// or its session has ended.

#include <optional>
#include <vector>

#include "layout/ranges.h"
#include "protocol/namespace_types.h"
#include "protocol/session_messages.h"

namespace ridge {

// A lease ends this many validity periods after it was granted, even without a recall.
inline constexpr int kLeaseLifetimePeriodCount = 25;
// The shard waits this many more periods for a holder whose kernel caches under its leases.
inline constexpr int kLeaseGracePeriodCount = 2;
// Content leases are valid for this many validity periods after a renewal. The shard waits for one more, in
// which a client that is cut off drops its pages.
inline constexpr int kContentValidityPeriodCount = 5;
// In a recall of LeaseKind::kContents: the shard does not know the holder's open files, so any of them may
// have changed. The holder drops its LeaseKind::kInode leases, and opens its files again.
inline constexpr InodeId kAllFiles{};

enum class LeaseKind : uint8_t {
  kInode = 0,     // The attributes and layout of an inode do not change.
  kPresentNames,  // No name is removed from the directory or replaced, and its permissions do not change.
  kAbsentNames,   // The directory gets no name outside the holder's name set, and keeps its permissions.
  kContents,      // No other session changes the contents of a file that the session has open.
  kExclusive,     // Unused.
  kRanges,      // Only in a recall: the session commits the file's leased writes, and loses its range leases.
  kDelegation,  // Only in a recall: the shard of `inode_id` has ended its delegation to the recalling shard.
  kPermissions,  // The directory keeps its permissions and its own name. Its entries may change.
};

// For a directory it covers the partition on the granting shard.
struct LeaseKey {
  InodeId inode_id{};
  LeaseKind kind = LeaseKind::kInode;

  bool operator==(const LeaseKey&) const = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const LeaseKey& key) {  // NOLINT(readability-identifier-naming)
    return Hash::combine(std::move(hash), key.inode_id, key.kind);
  }
};

struct LeaseGrant {
  uint64_t holder_id = 0;        // Secret. Leases under any other id of this shard have ended.
  uint64_t recall_sequence = 0;  // The number of recalls that the holder had been sent before this grant.
  // Counts from when the request was sent. It applies only once the client has processed those recalls.
  Duration validity_period{};
  bool covers_inode = false;        // LeaseKind::kInode, for the inode of the reply.
  bool covers_name = false;         // LeaseKind::kPresentNames, for the directory of the request.
  bool is_delegated = false;        // To RenewLeasesRequest::renewal_shard_id.
  bool covers_permissions = false;  // LeaseKind::kPermissions, for the inode of the reply.
  bool is_released = false;         // After RenewLeasesRequest::should_release. Nothing is granted.
};

struct PollRecallsReply {
  std::vector<LeaseKey> keys;  // The recalls that follow `acknowledged_sequence`, in order.
};

// A recall of LeaseKind::kContents or kRanges. Recalls are numbered from 1 for each holder.
struct ContentRecall {
  InodeId inode_id{};
  uint64_t sequence = 0;

  auto operator<=>(const ContentRecall&) const = default;
};

// Acknowledges recalls, and waits for some seconds for later ones. An unknown holder is kNotFound. Safe to
// retry.
struct PollRecallsRequest {
  static constexpr MethodId kMethod = 405;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = PollRecallsReply;

  uint64_t holder_id = 0;
  uint64_t acknowledged_sequence = 0;
  // The acknowledged recalls that have not taken effect yet: the first one of each file, sorted.
  std::vector<ContentRecall> unfinished_recalls;
  // The same for LeaseKind::kRanges. It has kAllFiles until the client has reclaimed its range leases. The
  // list is separate because the end of a content lease can wait for a commit, which can wait for a range
  // lease.
  std::vector<ContentRecall> unfinished_range_recalls;
  uint64_t request_number = 0;  // Rises with each request of the client.
  bool should_wait = false;     // Otherwise the reply has no keys.
};

// A read that makes the session a holder if it is none, and extends the validity period.
struct RenewLeasesRequest {
  static constexpr MethodId kMethod = 406;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = LeaseGrant;

  SessionId session_id{};
  // Takes or extends the content leases of the session's open files instead. After the first such
  // request of a holder, and the first after a release, the client acts as if kAllFiles had been recalled.
  bool is_for_contents = false;
  // With the present `holder_id` and a higher `request_number` than before, such a request also ends a
  // delegation, or asks for one if `renewal_shard_id` is not zero. That first request needs no `holder_id`.
  uint64_t holder_id = 0;
  uint64_t request_number = 0;
  ShardId renewal_shard_id{};
  // The client has stopped using its content leases. If the shard still needs the holder, this is a renewal.
  bool should_release = false;
};

struct EndDelegationReply {
  Duration wait_period{};  // The renewals that precede the recall have expired after this time.
};

// Makes a renewal shard recall LeaseKind::kDelegation. Safe to retry.
struct EndDelegationRequest {
  static constexpr MethodId kMethod = 442;
  static constexpr Role kMinimumRole = Role::kServer;
  using Reply = EndDelegationReply;

  SessionId session_id{};
  uint64_t key_id = 0;
  ShardId delegated_shard_id{};
};

// Follows a mutation whose reply has `is_invalidation_pending`. Returns once the other sessions' content
// leases that were recalled so far have ended. Safe to retry.
struct WaitForInvalidationRequest {
  static constexpr MethodId kMethod = 404;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = EmptyReply;

  RequestHeader header;
  InodeId inode_id{};
};

enum class RangeLeaseAction : uint8_t {
  kRead = 0,  // It only recalls. An open has an empty range.
  kWrite,     // Before a buffered write.
  kReclaim,   // The same in answer to a recall of kAllFiles, without waiting.
};

struct LeaseRangeReply {
  // Of the session, whose leases end with it. Zero if the session gets no lease, because the shard does not
  // know that it has the file open and has content leases.
  uint64_t incarnation = 0;
  bool has_whole_file =
      false;  // The session is the only writer, and needs no further request until a recall.
};

// A mount leases a range before it buffers a write to it. The shard recalls the overlapping leases of other
// sessions with LeaseKind::kRanges, and is kBusy until those have answered or ended. Safe to retry.
struct LeaseRangeRequest {
  static constexpr MethodId kMethod = 440;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = LeaseRangeReply;

  RequestHeader header;
  InodeId inode_id{};
  uint64_t open_number = 0;  // Higher than that of each earlier RangeRelease.
  RangeLeaseAction action = RangeLeaseAction::kRead;
  ByteRange range;
};

// Carries RequestHeader::range_releases if no other request follows in time. Safe to retry.
struct ReleaseRangesRequest {
  static constexpr MethodId kMethod = 441;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = EmptyReply;

  RequestHeader header;
};

struct LeaseNameSetReply {
  std::optional<LeaseGrant> lease;                // Absent if the directory is too large or is being changed.
  std::vector<DirectoryCursor> name_hashes;       // Empty if an existing lease was extended.
  std::optional<Attributes> exclusive_directory;  // Never set.
};

// A read that takes a LeaseKind::kAbsentNames lease on a directory that is not partitioned. The name set has
// the hashes of the reply, and of each name that the client creates with RequestHeader::name_set_id.
struct LeaseNameSetRequest {
  static constexpr MethodId kMethod = 407;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = LeaseNameSetReply;

  RequestHeader header;  // `name_set_id` is not zero, and rises with each new name set of the session.
  InodeId directory_id{};
  bool is_extension = false;         // The client has the hashes of an earlier reply for this name set.
  bool should_be_exclusive = false;  // Ignored.
  bool has_kernel_cache = false;     // See OpenOptions.
};

}  // namespace ridge
