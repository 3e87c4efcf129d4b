#include "admin/audit_reader.h"

namespace ridge {

AuditReader::AuditReader(ClusterConnection& connection, WallTime first_time) : connection_(connection) {
  for (const ShardInfo& shard : connection.get_map()->shards) {
    for (const AuditStream stream : {AuditStream::kPrivilegedKeys, AuditStream::kUserKeys})
      streams_.push_back({shard.id, ReadAuditLogRequest{.stream = stream, .first_time = first_time}});
  }
}

Task<Status> AuditReader::advance_stream(size_t index) {
  Stream& stream = streams_[index];
  while (stream.records.empty() && stream.next_request) {
    RIDGE_CO_ASSIGN(ReadAuditLogReply reply,
                    co_await connection_.call_shard(stream.shard_id, *stream.next_request));
    has_discarded_records_ |= reply.has_discarded_records;
    std::ranges::move(reply.records, std::back_inserter(stream.records));
    if (reply.next_offset)
      stream.next_request->offset = *reply.next_offset;
    else
      stream.next_request.reset();
  }
  if (!stream.records.empty()) heads_.emplace(stream.records.front().time, index);
  co_return {};
}

Task<Result<std::optional<AuditRecord>>> AuditReader::read_record() {
  for (; started_stream_count_ < streams_.size(); ++started_stream_count_)
    RIDGE_CO_TRY(co_await advance_stream(started_stream_count_));
  if (heads_.empty()) co_return std::optional<AuditRecord>();
  const size_t index = heads_.top().second;
  heads_.pop();
  std::optional record(std::move(streams_[index].records.front()));
  streams_[index].records.pop_front();
  RIDGE_CO_TRY(co_await advance_stream(index));
  co_return record;
}

}  // namespace ridge
