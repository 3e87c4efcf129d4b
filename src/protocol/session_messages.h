#pragma once

// The header of a client's requests to a shard, and the requests that maintain its session.

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/units.h"
#include "protocol/acl.h"
#include "rpc/message.h"
#include "runtime/runtime.h"

namespace ridge {

// A client reports at this interval. Others may take its locks after ShardOptions::session_timeout.
inline constexpr Duration kKeepAliveInterval = 3s;
// A request's sequence number is less than this far above its acknowledged_sequence.
inline constexpr uint64_t kSequenceWindow = 16384;
// Of one session on one shard, including those closed since its last reports. Further opens are kBusy.
inline constexpr size_t kMaxOpenFileCount = 1 << 20;
// Each thread of a metadata node serves KeepAliveRequest here, for all of its shards.
inline constexpr Route kSessionRoute{UINT32_MAX - 2};

// Stands for the locks that a session has on one shard. It is invalid from the loss of one of them on. Their
// release yields the next fence.
struct SessionFence {
  ShardId shard_id{};
  SessionId session_id{};
  uint64_t holder_id = 0;  // Random. It changes if the shard has forgotten the session's locks.
  uint64_t recovery_count = 0;
  // If set, the losses of other users' locks do not count. Since format version 6.
  std::optional<uint32_t> user_id;

  auto operator<=>(const SessionFence&) const = default;
};

// All members are zero for a client that is no mount.
struct MountIdentity {
  uint64_t location_id = 0;  // A hash of the host's boot id and the mount point.
  uint64_t device_id = 0;
  uint64_t entry_id = 0;  // Distinguishes the mounts that have had `device_id`. Zero if it is unknown.
};

// A line of a user namespace's uid_map or gid_map, in the ids of the store.
struct MappedIdRange {
  uint32_t first_id = 0;
  uint32_t count = 0;

  bool operator==(const MappedIdRange&) const = default;
};

// The effective capabilities(7) of a thread. They cover the inodes whose owner and group its user namespace
// maps.
struct LinuxCapabilities {
  uint32_t mask = 0;
  std::vector<MappedIdRange> user_ids;
  std::vector<MappedIdRange> group_ids;

  bool operator==(const LinuxCapabilities&) const = default;
};

// A directory that a client has entered without a lookup.
struct PathStep {
  InodeId directory_id{};
  std::string name;  // In the previous step's directory. Empty for the directory at which a path starts.
  std::optional<Permissions> permissions;  // Set if the client has used them.
};

inline constexpr size_t kMaxPathStepCount = 128;
// The limits of Linux: NGROUPS_MAX, and the lines of a uid_map. A shard refuses larger Credentials.
inline constexpr size_t kMaxSupplementaryGroupCount = 65536;
inline constexpr size_t kMaxMappedIdRangeCount = 340;

// The user that a request acts for. The default is root. With Role::kUser, the key's identity replaces it.
struct Credentials {
  uint32_t user_id = 0;
  uint32_t group_id = 0;
  std::vector<uint32_t> supplementary_group_ids;
  // The caller has made the POSIX permission checks, as the kernel does for a `default_permissions` mount.
  bool is_prechecked = false;
  LinuxCapabilities linux_capabilities;
  // The directories through which the user has reached the `directory_id` of a request. Other requests omit
  // it. The request fails with kStalePath, and changes nothing, unless the shard confirms in its
  // transaction that each step is current and that the user may search it. A user key's paths start at the
  // root.
  std::vector<PathStep> assumed_path;
  uint32_t umask = 0;  // For a new inode in a directory without a default ACL.

  // Compares what decides permissions.
  bool operator==(const Credentials& other) const {
    return user_id == other.user_id && group_id == other.group_id &&
           supplementary_group_ids == other.supplementary_group_ids && is_prechecked == other.is_prechecked &&
           linux_capabilities == other.linux_capabilities;
  }
  bool is_group_member(uint32_t id) const {
    return group_id == id || std::ranges::count(supplementary_group_ids, id) > 0;
  }
};

// A LeaseKind::kInode lease that a mutation's sender has stopped using.
struct ReleasedLease {
  InodeId inode_id{};
  bool is_open = false;  // The client has the file open.
};

// The session has closed its last writable handle of the file, and committed the leased writes.
struct RangeRelease {
  InodeId inode_id{};
  uint64_t open_number = 0;  // It has no effect on the leases of a request with a higher number.
};

// A request carries it in a member named `header`. ShardCaller fills the members about the session.
//
// A shard stores the result of a mutation, success or error, until the client acknowledges it, and returns
// that result to every retry. Errors for which is_transient_error() holds are not stored.
struct RequestHeader {
  Credentials credentials;
  SessionId session_id{};
  uint64_t sequence = 0;               // Counts the session's mutations on this shard from 1. Zero in a read.
  uint64_t acknowledged_sequence = 0;  // The client waits for no reply up to and including this one.
  // Wall time of the first attempt. A shard refuses, with kSessionExpired, a request that is as old as one
  // whose stored result it has discarded without an acknowledgement.
  uint64_t issue_time_s = 0;
  // A shard refuses the mutation with kIo if one of these is invalid.
  std::vector<SessionFence> lock_fences;
  // If not zero, the client has added the name that the request creates to this name set (lease_messages.h),
  // whose lease therefore is not recalled.
  uint64_t name_set_id = 0;
  // If not zero, this lease holder was valid after the read started. Its leader then needs no ReadIndex
  // round, and a LeaseGrant in the reply does not extend the validity period.
  uint64_t valid_holder_id = 0;
  // The reply does not wait for the content leases that the mutation recalls, and has
  // `is_invalidation_pending` instead. For a mutation on which the end of the sender's own leases may wait.
  bool defers_invalidation_wait = false;
  // Counts, from 1, the mutations with this member whose outcome the client did not learn. If it is not zero
  // in a mutation, the client has dropped `released_leases` and the request's names from its cache, so the
  // shard does not recall them. That ends once the shard has granted a lease to a read with a higher value.
  uint64_t change_epoch = 0;
  std::vector<ReleasedLease> released_leases;
  // Those of the InodeReply that opened the file that the request names, or zero.
  uint64_t open_capability = 0;
  uint64_t lookup_capability = 0;
  // They concern any files of the shard, and take effect even if the request fails.
  std::vector<RangeRelease> range_releases;
  // Earlier mutations above `acknowledged_sequence` whose replies the client no longer waits for. None of
  // them takes effect after this one.
  std::vector<uint64_t> abandoned_sequences;
};

// Returns the present value for RequestHeader::issue_time_s.
inline uint64_t get_wall_time_s() {
  return static_cast<uint64_t>(std::max(Duration{}, get_runtime().get_wall_time().time_since_epoch()) / 1s);
}

inline Error make_lost_lock_error() {
  return {ErrorCode::kIo,
          "another owner has taken a lock while this client was silent; release it, or end the process that "
          "holds it"};
}

// True for errors that changed nothing, and after which the same request may still be executed.
constexpr bool is_transient_error(ErrorCode code) {
  return code == ErrorCode::kBusy || code == ErrorCode::kGrantClosed || code == ErrorCode::kWrongShard;
}

// A moment in one term of a shard's leader. It orders a client's reports of open files against its opens.
struct LeaderTimestamp {
  uint64_t term = 0;
  Duration time{};  // Of the leader's monotonic clock.
};

// The state of a session on one shard.
struct SessionReport {
  ShardId shard_id{};
  uint64_t acknowledged_sequence = 0;  // As in RequestHeader.
  // From an earlier KeepAliveReply. Each open that the client had sent when that reply arrived has ended, so
  // `open_inode_ids` has every file that was opened before this moment and is still open.
  LeaderTimestamp complete_until;
  std::vector<InodeId> open_inode_ids;
  // For a prefix of `open_inode_ids`. A user key needs one for each open that the leader does not know.
  std::vector<uint64_t> reference_capabilities;
  // The files that were opened or read under a lease, until a leader has answered a report with them.
  std::vector<InodeId> used_inode_ids;
};

struct KeepAliveReply {
  std::vector<LeaderTimestamp> timestamps;  // For each report. The term is zero if the thread does not lead.
  // The reported files that have no name, and count towards a quota until their close. Since format
  // version 6.
  std::vector<InodeId> charged_orphan_ids;
};

// Renews the session on the shards that the receiving thread leads. Safe to retry, delay and reorder.
struct KeepAliveRequest {
  static constexpr MethodId kMethod = 400;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = KeepAliveReply;

  SessionId session_id{};
  std::vector<SessionReport> reports;
};

// Releases the session's locks, open files and stored results on one shard. Safe to retry.
struct CloseSessionRequest {
  static constexpr MethodId kMethod = 401;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = EmptyReply;

  RequestHeader header;
};

// The session does not retain the file after its expiry, unless it opens or reports it again. The open itself
// ends only with a SessionReport. Safe to retry.
struct ReportCloseRequest {
  static constexpr MethodId kMethod = 408;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = EmptyReply;

  RequestHeader header;
  InodeId inode_id{};
  uint64_t close_report_count = 0;  // Of the session, including this one.
};

// A mutation that only applies the `acknowledged_sequence` and `abandoned_sequences` of its header durably.
struct AbandonMutationsRequest {
  static constexpr MethodId kMethod = 409;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = EmptyReply;

  RequestHeader header;
};

struct GetIncarnationReply {
  uint64_t incarnation = 0;
};

// Opens, renews or resumes the session, and returns its incarnation. Safe to retry.
struct GetIncarnationRequest {
  static constexpr MethodId kMethod = 403;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = GetIncarnationReply;

  RequestHeader header;
};

// Fails with kIo if `fence` is invalid. Otherwise its locks last for another session timeout. Safe to retry.
struct ConfirmFenceRequest {
  static constexpr MethodId kMethod = 423;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = EmptyReply;

  SessionId session_id{};  // That depends on the fence.
  SessionFence fence;
};

struct GetMinimumIssueTimeReply {
  uint64_t issue_time_s = 0;
};

// Returns the least issue time that the shard accepts, for a client whose clock is behind. Safe to retry.
struct GetMinimumIssueTimeRequest {
  static constexpr MethodId kMethod = 402;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = GetMinimumIssueTimeReply;
};

}  // namespace ridge
