#include "audit/audit_log.h"

#include <algorithm>

#include "base/key_encoding.h"
#include "replica/stored_value.h"
#include "runtime/runtime.h"

namespace ridge {
namespace {

// Neither the root group nor a shard uses this first byte for other keys.
constexpr char kKeyPrefix = 'u';
constexpr size_t kMaxTextSize = kKiB;
constexpr uint64_t kPageSizeBytes = 128 * kKiB;

// A stream is a sequence of batches. The key of a batch is the total size of all batches before it.
struct StreamHeader {
  uint64_t begin_offset = 0;
  uint64_t end_offset = 0;
  WallTime newest_discarded_time;
};

struct Batch {
  std::vector<AuditRecord> records;
};

StreamHeader load_header(Transaction& transaction, AuditStream stream) {
  return decode_stored_value<StreamHeader>(transaction.get(make_key(kKeyPrefix, stream)).value_or(""));
}

void discard_oldest_batch(Transaction& transaction, AuditStream stream, StreamHeader& header) {
  std::string key = make_key(kKeyPrefix, stream, header.begin_offset);
  const std::string batch = transaction.get(key).value();
  for (const AuditRecord& record : decode_stored_value<Batch>(batch).records)
    header.newest_discarded_time = std::max(header.newest_discarded_time, record.time);
  header.begin_offset += batch.size();
  transaction.erase(std::move(key));
}

void truncate_text(std::string& text) { text.resize(std::min(text.size(), kMaxTextSize)); }

}  // namespace

AuditRecord make_audit_record(const Identity& identity, uint32_t user_id, std::string action,
                              std::string arguments) {
  return {.time = get_runtime().get_wall_time(),
          .key_id = identity.key_id,
          .key_name = identity.name,
          .role = identity.role,
          .user_id = identity.role == Role::kUser ? identity.user_id : user_id,
          .action = std::move(action),
          .arguments = std::move(arguments)};
}

void AuditLog::append_record(AuditRecord record) {
  truncate_text(record.key_name);
  truncate_text(record.arguments);
  if (record.link) truncate_text(record.link->name);
  if (record.error) truncate_text(record.error->message);
  const AuditStream stream =
      record.role == Role::kUser ? AuditStream::kUserKeys : AuditStream::kPrivilegedKeys;
  pending_records_[to_integer(stream)].push_back(std::move(record));
  leadership_.mark_transaction_as_write();
}

Task<> AuditLog::commit_record(AuditRecord record) {
  co_await leadership_.wait_for_capacity();
  leadership_.begin_transaction();
  append_record(std::move(record));
  co_await leadership_.commit_transaction();
}

void AuditLog::flush(Transaction& transaction) {
  for (const AuditStream stream : {AuditStream::kPrivilegedKeys, AuditStream::kUserKeys}) {
    std::vector<AuditRecord>& records = pending_records_[to_integer(stream)];
    if (records.empty()) continue;
    StreamHeader header = load_header(transaction, stream);
    // A batch has at most 256 records, so that a page stays far below the message limit.
    for (auto first = records.begin(); first != records.end();) {
      const auto last = first + std::min<ptrdiff_t>(256, records.end() - first);
      std::string batch = encode(Batch{{std::move_iterator(first), std::move_iterator(last)}});
      const uint64_t offset = std::exchange(header.end_offset, header.end_offset + batch.size());
      transaction.put(make_key(kKeyPrefix, stream, offset), std::move(batch));
      first = last;
    }
    records = std::vector<AuditRecord>();
    while (header.end_offset - header.begin_offset > stream_capacity_bytes_)
      discard_oldest_batch(transaction, stream, header);
    transaction.put(make_key(kKeyPrefix, stream), encode(header));
  }
}

Task<Result<ReadAuditLogReply>> AuditLog::read_page(const Identity& /*caller*/, ReadAuditLogRequest request) {
  if (request.stream > AuditStream::kUserKeys)
    co_return make_error(ErrorCode::kInvalidArgument, "audit stream {} is unknown", request.stream);
  Transaction& transaction = leadership_.begin_transaction();
  const StreamHeader header = load_header(transaction, request.stream);
  ReadAuditLogReply reply{.has_discarded_records = request.offset < header.begin_offset &&
                                                   header.newest_discarded_time >= request.first_time};
  const std::string prefix = make_key(kKeyPrefix, request.stream);
  uint64_t scanned_bytes = 0;
  transaction.scan(make_key(prefix, std::max(request.offset, header.begin_offset)), get_prefix_end(prefix),
                   [&](std::string_view key, std::string_view batch) {
                     if (scanned_bytes >= kPageSizeBytes) {
                       key.remove_prefix(prefix.size());
                       reply.next_offset = take_key_component<uint64_t>(key);
                       return false;
                     }
                     scanned_bytes += batch.size();
                     for (AuditRecord& record : decode_stored_value<Batch>(batch).records) {
                       if (record.time >= request.first_time) reply.records.push_back(std::move(record));
                     }
                     return true;
                   });
  co_await leadership_.commit_transaction();
  co_return reply;
}

}  // namespace ridge
