#include "replica/group_store.h"

#include "base/codec.h"
#include "base/key_encoding.h"
#include "replica/write_list.h"

namespace ridge {
namespace {

constexpr uint32_t kFormatVersion = 1;
// A data key starts with its shard id in two bytes, which is below this, and its space in one.
constexpr std::string_view kRecordPrefix = "\xfe";
constexpr std::string_view kAbsencePrefix = "\xfd";
constexpr size_t kDataPrefixSize = 3;

struct AbsenceRecord {
  uint64_t epoch = 0;
};

// Removes the prefix from the keys of another cursor.
class GroupCursor final : public StoreCursor {
 public:
  explicit GroupCursor(std::unique_ptr<StoreCursor> cursor) : cursor_(std::move(cursor)) {}

  bool is_valid() const override { return cursor_->is_valid(); }
  std::string_view get_key() const override { return cursor_->get_key().substr(kDataPrefixSize); }
  std::string_view get_value() const override { return cursor_->get_value(); }
  void advance() override { cursor_->advance(); }

 private:
  std::unique_ptr<StoreCursor> cursor_;
};

}  // namespace

Result<absl::btree_map<ShardId, GroupStore::Record>> GroupStore::load_records(KeyValueStore& store) {
  absl::btree_map<ShardId, Record> records;
  const auto cursor = store.scan(kRecordPrefix, get_prefix_end(std::string(kRecordPrefix)));
  for (; cursor->is_valid(); cursor->advance()) {
    std::string_view key = cursor->get_key().substr(kRecordPrefix.size());
    const auto shard_id = take_key_component<ShardId>(key);
    RIDGE_ASSIGN(Record record, decode<Record>(cursor->get_value()));
    if (record.format_version != kFormatVersion) {
      return make_error(ErrorCode::kProtocol,
                        "group {} has store format {}, but this program reads format {}", shard_id,
                        record.format_version, kFormatVersion);
    }
    records.emplace(shard_id, std::move(record));
  }
  return records;
}

Result<absl::btree_map<ShardId, uint64_t>> GroupStore::load_absence_epochs(KeyValueStore& store) {
  absl::btree_map<ShardId, uint64_t> epochs;
  const auto cursor = store.scan(kAbsencePrefix, get_prefix_end(std::string(kAbsencePrefix)));
  for (; cursor->is_valid(); cursor->advance()) {
    std::string_view key = cursor->get_key().substr(kAbsencePrefix.size());
    RIDGE_ASSIGN(const AbsenceRecord record, decode<AbsenceRecord>(cursor->get_value()));
    epochs.emplace(take_key_component<ShardId>(key), record.epoch);
  }
  return epochs;
}

GroupStore::GroupStore(KeyValueStore& store, ShardId shard_id, Record record)
    : store_(store),
      shard_id_(shard_id),
      record_(std::move(record)),
      record_key_(make_key(kRecordPrefix, shard_id)) {}

std::string GroupStore::make_prefix(uint8_t space) const {
  return make_key(static_cast<uint16_t>(shard_id_), space);
}

std::optional<std::string> GroupStore::get(std::string_view key) {
  ++read_count_;
  keys_.assign(make_prefix(record_.active_space)).append(key);
  return store_.get(keys_);
}

std::unique_ptr<StoreCursor> GroupStore::scan(std::string_view begin, std::string_view end) {
  ++read_count_;
  const std::string prefix = make_prefix(record_.active_space);
  return std::make_unique<GroupCursor>(store_.scan(make_key(prefix, begin), make_key(prefix, end)));
}

std::unique_ptr<StoreSnapshot> GroupStore::take_snapshot() {
  return store_.take_snapshot(make_prefix(record_.active_space));
}

void GroupStore::add_write_lists(std::span<const Bytes> write_lists, std::string_view prefix) {
  const size_t first_index = batch_.size();
  keys_.clear();
  for (const Bytes& list : write_lists) {
    const Status status = visit_writes(list.view(), [&](std::string_view key, auto value) {
      keys_.append(prefix).append(key);
      batch_.push_back({value ? StoreWrite::Kind::kPut : StoreWrite::Kind::kErase, key, value.value_or("")});
    });
    RIDGE_ASSERT(status.has_value(), "group {}: {}", shard_id_, status.error().message);
  }
  // `keys_` no longer moves.
  size_t offset = 0;
  for (StoreWrite& write : std::span(batch_).subspan(first_index)) {
    write.key = std::string_view(keys_).substr(offset, prefix.size() + write.key.size());
    offset += write.key.size();
  }
}

bool GroupStore::try_write_with_record(Record record) {
  record.format_version = kFormatVersion;
  const std::string value = encode(record);
  batch_.push_back({.key = record_key_, .value = value});
  if (!store_.try_write(batch_)) return false;
  record_ = std::move(record);
  return true;
}

bool GroupStore::try_apply(std::span<const Bytes> write_lists, const raft::SnapshotMetadata& applied) {
  batch_.clear();
  add_write_lists(write_lists, make_prefix(record_.active_space));
  return try_write_with_record({.active_space = record_.active_space, .snapshot = applied});
}

bool GroupStore::try_record_data_loss(const raft::SnapshotMetadata& log_base) {
  batch_.clear();
  return try_write_with_record({.snapshot = log_base, .is_data_lost = true});
}

bool GroupStore::try_clear_staging() {
  const std::string begin = make_staging_prefix();
  const std::string end = get_prefix_end(begin);
  // A range tombstone slows reads, so none is written needlessly.
  if (!store_.scan(begin, end)->is_valid()) return true;
  batch_ = {{StoreWrite::Kind::kEraseRange, begin, end}};
  return store_.try_write(batch_);
}

bool GroupStore::try_stage(const Bytes& write_list) {
  batch_.clear();
  add_write_lists({&write_list, 1}, make_staging_prefix());
  return store_.try_write(batch_);
}

bool GroupStore::try_activate_staging(const raft::SnapshotMetadata& snapshot) {
  const std::string begin = make_prefix(record_.active_space);
  const std::string end = get_prefix_end(begin);
  batch_.clear();
  if (store_.scan(begin, end)->is_valid()) batch_.push_back({StoreWrite::Kind::kEraseRange, begin, end});
  return try_write_with_record(
      {.active_space = static_cast<uint8_t>(record_.active_space ^ 1), .snapshot = snapshot});
}

bool GroupStore::try_record_absence(uint64_t epoch) {
  const std::string key = make_key(kAbsencePrefix, shard_id_);
  const std::string value = encode(AbsenceRecord{epoch});
  batch_ = {{.key = key, .value = value}};
  return store_.try_write(batch_);
}

bool GroupStore::try_erase_group() {
  const std::string absence_key = make_key(kAbsencePrefix, shard_id_);
  const std::string begin = make_prefix(0);
  const std::string end = get_prefix_end(make_prefix(1));
  batch_ = {{StoreWrite::Kind::kEraseRange, begin, end},
            {StoreWrite::Kind::kErase, record_key_, {}},
            {StoreWrite::Kind::kErase, absence_key, {}}};
  return store_.try_write(batch_);
}

}  // namespace ridge
