#include "audit/audit_log.h"

#include <algorithm>

#include "base/format_version.h"
#include "base/key_encoding.h"
#include "replica/stored_value.h"
#include "runtime/runtime.h"

namespace ridge {
namespace {

// Neither the root group nor a shard uses this first byte for other keys.
constexpr char kKeyPrefix = 'u';
// These follow it instead of a stream.
constexpr char kShareKey = 's';
constexpr char kUserBatchKey = 'b';
// So that a page stays far below the message limit.
constexpr ptrdiff_t kMaxBatchRecordCount = 256;
constexpr size_t kMaxTextSize = kKiB;
constexpr uint64_t kPageSizeBytes = 128 * kKiB;

// A stream is a sequence of batches. The key of a batch is the total size of all batches before it.
struct StreamHeader {
  uint64_t begin_offset = 0;
  uint64_t end_offset = 0;
  WallTime newest_discarded_time;
  // Since format version 6, each batch from this offset on belongs to one user's share. They are discarded in
  // any order, so `begin_offset` does not pass it.
  std::optional<uint64_t> shares_offset;
  uint64_t discarded_share_bytes = 0;
};

struct Batch {
  std::vector<AuditRecord> records;
};

StreamHeader load_header(Transaction& transaction, AuditStream stream) {
  return decode_stored_value<StreamHeader>(transaction.get(make_key(kKeyPrefix, stream)).value_or(""));
}

void truncate_text(std::string& text) { text.resize(std::min(text.size(), kMaxTextSize)); }

}  // namespace

// Changes one stream in one transaction.
class AuditLog::StreamWriter {
 public:
  StreamWriter(Transaction& transaction, AuditStream stream, ShareMap& shares)
      : transaction_(transaction),
        stream_(stream),
        shares_(shares),
        header_(load_header(transaction, stream)) {}

  static ShareMap load_shares(Transaction& transaction, AuditStream stream) {
    ShareMap shares;
    const std::string prefix = make_key(kKeyPrefix, kShareKey, stream);
    transaction.scan(prefix, get_prefix_end(prefix), [&](std::string_view key, std::string_view value) {
      key.remove_prefix(prefix.size());
      shares[take_key_component<uint32_t>(key)] = decode_stored_value<Share>(value);
      return true;
    });
    return shares;
  }

  void enable_shares() { header_.shares_offset = header_.shares_offset.value_or(header_.end_offset); }

  // The records of `batch` have one user.
  void append_batch(const Batch& batch) {
    std::string value = encode(batch);
    const uint64_t offset = std::exchange(header_.end_offset, header_.end_offset + value.size());
    if (header_.shares_offset) {
      const uint32_t user_id = batch.records.front().user_id;
      transaction_.put(make_key(make_user_prefix(user_id), offset), {});
      shares_.try_emplace(user_id, Share{.begin_offset = offset}).first->second.size_bytes += value.size();
      store_share(user_id);
    }
    transaction_.put(make_key(kKeyPrefix, stream_, offset), std::move(value));
  }

  // Discards the batches past `capacity_bytes`, and stores the header.
  void finish(uint64_t capacity_bytes) {
    while (header_.end_offset - header_.begin_offset - header_.discarded_share_bytes > capacity_bytes) {
      const auto largest =
          std::ranges::max_element(shares_, {}, [](const auto& entry) { return entry.second.size_bytes; });
      const uint64_t unassigned_bytes =
          header_.shares_offset.value_or(header_.end_offset) - header_.begin_offset;
      if (largest == shares_.end() || unassigned_bytes >= largest->second.size_bytes)
        header_.begin_offset += discard_batch(header_.begin_offset);
      else
        discard_oldest_batch(largest->first);
    }
    transaction_.put(make_key(kKeyPrefix, stream_), encode(header_));
  }

 private:
  std::string make_user_prefix(uint32_t user_id) const {
    return make_key(kKeyPrefix, kUserBatchKey, stream_, user_id);
  }

  void store_share(uint32_t user_id) {
    std::string key = make_key(kKeyPrefix, kShareKey, stream_, user_id);
    if (const Share& share = shares_.at(user_id); share.size_bytes > 0)
      return transaction_.put(std::move(key), encode(share));
    transaction_.erase(std::move(key));
    shares_.erase(user_id);
  }

  // Returns the size of the batch.
  uint64_t discard_batch(uint64_t offset) {
    std::string key = make_key(kKeyPrefix, stream_, offset);
    const std::string batch = transaction_.get(key).value();
    for (const AuditRecord& record : decode_stored_value<Batch>(batch).records)
      header_.newest_discarded_time = std::max(header_.newest_discarded_time, record.time);
    transaction_.erase(std::move(key));
    return batch.size();
  }

  void discard_oldest_batch(uint32_t user_id) {
    Share& share = shares_.at(user_id);
    const std::string prefix = make_user_prefix(user_id);
    transaction_.scan(make_key(prefix, share.begin_offset), get_prefix_end(prefix),
                      [&](std::string_view key, std::string_view /*value*/) {
                        key.remove_prefix(prefix.size());
                        share.begin_offset = take_key_component<uint64_t>(key);
                        return false;
                      });
    transaction_.erase(make_key(prefix, share.begin_offset));
    const uint64_t size_bytes = discard_batch(share.begin_offset);
    share.begin_offset += size_bytes;
    share.size_bytes -= size_bytes;
    header_.discarded_share_bytes += size_bytes;
    store_share(user_id);
  }

  Transaction& transaction_;
  const AuditStream stream_;
  ShareMap& shares_;
  StreamHeader header_;
};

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

void AuditLog::flush(Transaction& transaction, uint32_t format_version) {
  for (const AuditStream stream : {AuditStream::kPrivilegedKeys, AuditStream::kUserKeys}) {
    std::vector<AuditRecord>& records = pending_records_[to_integer(stream)];
    if (records.empty()) continue;
    std::optional<ShareMap>& shares = shares_[to_integer(stream)];
    if (!shares) shares = StreamWriter::load_shares(transaction, stream);
    StreamWriter writer(transaction, stream, *shares);
    if (is_feature_enabled(Feature::kFormatVersion6, format_version)) writer.enable_shares();
    for (auto first = records.begin(); first != records.end();) {
      const auto last =
          std::find_if(first, first + std::min(kMaxBatchRecordCount, records.end() - first),
                       [&](const AuditRecord& record) { return record.user_id != first->user_id; });
      writer.append_batch({{std::move_iterator(first), std::move_iterator(last)}});
      first = last;
    }
    records = std::vector<AuditRecord>();
    writer.finish(stream_capacity_bytes_);
  }
}

Task<Result<ReadAuditLogReply>> AuditLog::read_page(const Identity& /*caller*/, ReadAuditLogRequest request) {
  if (request.stream > AuditStream::kUserKeys)
    co_return make_error(ErrorCode::kInvalidArgument, "audit stream {} is unknown", request.stream);
  Transaction& transaction = leadership_.begin_transaction();
  const StreamHeader header = load_header(transaction, request.stream);
  ReadAuditLogReply reply{.has_discarded_records =
                              (request.offset < header.begin_offset || header.discarded_share_bytes > 0) &&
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
