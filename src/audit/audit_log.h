#pragma once

#include <array>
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
  // Call it from LeaderService::flush_deferred_writes(). It discards the oldest records past the capacity.
  void flush(Transaction& transaction);

  Task<Result<ReadAuditLogReply>> read_page(const Identity& caller, ReadAuditLogRequest request);

 private:
  Leadership& leadership_;
  uint64_t stream_capacity_bytes_;
  std::array<std::vector<AuditRecord>, 2> pending_records_;  // By AuditStream.
};

}  // namespace ridge
