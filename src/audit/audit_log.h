#pragma once

#include <array>
#include <map>
#include <optional>
#include <vector>

#include "protocol/audit_messages.h"
#include "replica/transaction.h"

namespace ridge {

inline constexpr uint64_t kAuditStreamCapacityBytes = 16 * kMiB;

// Returns a record of the present time. `user_id` is ignored for a user key.
AuditRecord make_audit_record(const Identity& identity, uint32_t user_id, std::string action,
                              std::string arguments);

// The audit log of one group, for one term. The records of one Raft entry are stored as one value in that
// entry, so a record is atomic with its transaction and costs no write of its own.
class AuditLog {
 public:
  explicit AuditLog(Leadership& leadership, uint64_t stream_capacity_bytes = kAuditStreamCapacityBytes)
      : leadership_(leadership), stream_capacity_bytes_(stream_capacity_bytes) {}

  // Adds `record` to the present transaction. It truncates long texts.
  void append_record(AuditRecord record);
  // Adds `record` in a transaction of its own, and returns once it is durable.
  Task<> commit_record(AuditRecord record);
  // Call it from LeaderService::flush_deferred_writes(). Past the capacity, it discards the oldest records of
  // the user that has the most bytes. Before `format_version` 6, all records count as one user's.
  void flush(Transaction& transaction, uint32_t format_version);

  Task<Result<ReadAuditLogReply>> read_page(const Identity& caller, ReadAuditLogRequest request);

 private:
  struct Share {
    uint64_t size_bytes = 0;
    uint64_t begin_offset = 0;  // The user has no batch below it.
  };
  using ShareMap = std::map<uint32_t, Share>;
  class StreamWriter;

  Leadership& leadership_;
  uint64_t stream_capacity_bytes_;
  std::array<std::vector<AuditRecord>, 2> pending_records_;  // By AuditStream.
  std::array<std::optional<ShareMap>, 2> shares_;            // The same. Loaded at the first flush.
};

}  // namespace ridge
