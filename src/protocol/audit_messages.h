#pragma once

// The audit log of one replicated group: the root group or a shard. See docs/formats/audit-log.md.

#include <optional>
#include <string>
#include <vector>

#include "protocol/namespace_types.h"
#include "rpc/message.h"

namespace ridge {

// Each stream has its own capacity, so user keys cannot displace the records of the other roles.
enum class AuditStream : uint8_t { kPrivilegedKeys = 0, kUserKeys };

struct AuditRecord {
  WallTime time;  // By the leader's clock.
  uint64_t key_id = 0;
  std::string key_name;
  Role role = Role::kUser;
  uint32_t user_id = 0;  // That of a user key, or the one that another role asserted.
  std::string action;    // A command, such as "mirror split".
  std::string arguments;
  InodeId inode_id{};
  std::optional<Link> link;    // A name that the inode had at the time.
  std::optional<Error> error;  // Absent for success.
};

struct ReadAuditLogReply {
  std::vector<AuditRecord> records;     // In commit order. A page that is not the last can be empty.
  std::optional<uint64_t> next_offset;  // Absent after the last page.
  // Set if records from `first_time` on may have been discarded for capacity.
  bool has_discarded_records = false;
};

// A linearizable read of one page. Safe to retry.
struct ReadAuditLogRequest {
  static constexpr MethodId kMethod = 250;
  static constexpr Role kMinimumRole = Role::kAdmin;
  using Reply = ReadAuditLogReply;

  AuditStream stream = AuditStream::kPrivilegedKeys;
  uint64_t offset = 0;  // Zero for the first page.
  WallTime first_time;  // Older records are omitted.
};

}  // namespace ridge
