#pragma once

#include <deque>
#include <queue>
#include <vector>

#include "cluster/connection.h"
#include "protocol/audit_messages.h"

namespace ridge {

// Merges the audit logs of the root group and of all shards by time. It holds one page of each stream.
class AuditReader {
 public:
  // It omits records that are older than `first_time`.
  AuditReader(ClusterConnection& connection, WallTime first_time);

  // Returns nullopt at the end.
  Task<Result<std::optional<AuditRecord>>> read_record();
  // True if a stream has discarded records that the listing would have had.
  bool has_discarded_records() const { return has_discarded_records_; }

 private:
  struct Stream {
    ShardId shard_id{};
    std::optional<ReadAuditLogRequest> next_request;
    std::deque<AuditRecord> records;
  };
  // The time of a stream's next record, and the stream's index.
  using Head = std::pair<WallTime, size_t>;

  Task<Status> advance_stream(size_t index);

  ClusterConnection& connection_;
  std::vector<Stream> streams_;
  size_t started_stream_count_ = 0;
  std::priority_queue<Head, std::vector<Head>, std::greater<>> heads_;
  bool has_discarded_records_ = false;
};

}  // namespace ridge
