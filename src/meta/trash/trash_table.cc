#include "meta/trash/trash_table.h"

#include <cmath>

#include "base/format_version.h"
#include "base/simulation_hooks.h"
#include "layout/pools.h"
#include "meta/files/target_index.h"
#include "meta/namespace/operations.h"
#include "meta/records.h"
#include "replica/consistency_monitor.h"

namespace ridge {
namespace {

constexpr uint64_t kPoolShareDivisor = 10;
// Estimates for TrashShares. The first covers the keys of an entry and the fixed part of its inode.
constexpr uint64_t kEntryRecordBytes = 384;
constexpr uint64_t kChunkRecordBytes = 128;
constexpr Duration kMinClockSaveInterval = 10s;
constexpr Duration kMaxClockSaveInterval = 10min;
constexpr size_t kSurveyPageSize = RIDGE_STEP_SIZE(SurveyTrashRequest::kMaxFileCount);

enum class TrashPositionKind : uint8_t { kName = 0, kAlias };
static_assert(kFirstAliasPosition.front() == static_cast<char>(TrashPositionKind::kAlias));

struct TrashTotalsRecord {
  std::vector<TrashCharge> charges;
  // Both are zero before format version 6.
  WallTime retention_time;
  WallTime last_removal_time;
};

uint64_t encode_time(WallTime time) { return std::max<int64_t>(time.time_since_epoch().count(), 0); }

std::string make_directory_prefix(InodeId directory_id) {
  return make_key(KeyPrefix::kExtended, ExtendedKey::kTrashEntry, directory_id);
}

std::string make_record_key(const TrashEntryId& id) {
  return make_directory_prefix(id.link.directory_id) + make_trash_position(id);
}

std::string make_expiry_prefix() { return make_key(KeyPrefix::kExtended, ExtendedKey::kTrashExpiry); }

std::string make_expiry_key(const TrashRecord& record) {
  const TrashEntryId& id = record.id;
  return make_key(make_expiry_prefix(), encode_time(get_expiry_time(record)), id.link.directory_id,
                  make_trash_position(id));
}

std::string make_age_prefix(PoolId pool_id) {
  return make_key(KeyPrefix::kExtended, ExtendedKey::kTrashedFile, pool_id);
}

std::string make_age_key(PoolId pool_id, WallTime deletion_time, InodeId inode_id) {
  return make_key(make_age_prefix(pool_id), encode_time(deletion_time), inode_id);
}

std::string make_totals_key() { return make_key(KeyPrefix::kExtended, ExtendedKey::kTrashTotals); }

TrashEntryId get_entry_id(const Inode& inode, const TrashedLink& trashed) {
  return {trashed.link, trashed.deletion_time, inode.id};
}

// A damaged entry is skipped. Its file stays in the trash until it is purged for space.
std::optional<TrashRecord> decode_entry(std::optional<std::string_view> value) {
  if (!value) return std::nullopt;
  Result<TrashRecord> record = decode<TrashRecord>(*value);
  if (record) return std::move(*record);
  report_inconsistency("an entry of the trash does not decode, and is skipped");
  return std::nullopt;
}

bool has_removed_names(const Inode& inode) {
  return !inode.trashed_links.empty() || inode.unlisted_name_count > 0;
}

// Returns a time that is not before that of any removed name of `inode`.
WallTime get_last_deletion_time(const Inode& inode) {
  return inode.trashed_links.empty() ? inode.unlisted_deletion_time
                                     : inode.trashed_links.back().deletion_time;
}

// Returns the approximate size of the parts that a user can enlarge.
uint64_t estimate_variable_bytes(const Inode& inode) {
  const size_t acl_entry_count =
      inode.acl_entries.size() + (inode.default_acl ? inode.default_acl->entries.size() : 0);
  return inode.xattr_total_size + inode.symlink_target.size() + acl_entry_count * sizeof(AclEntry) +
         inode.contents.layout.chunk_counts.total * kChunkRecordBytes;
}

std::vector<TrashCharge> compute_charges(const FileLayout& layout) {
  std::vector<TrashCharge> charges;
  const uint64_t data_bytes = get_allocated_bytes(layout);
  if (data_bytes == 0) return charges;
  const uint64_t chunk_count = layout.chunk_counts.total;
  for (Mirror mirror : layout.mirrors) {
    // The size of a nosync mirror includes its holes. It differs from the file only in its stale chunks.
    const uint64_t stale_chunk_count = chunk_count - std::min(chunk_count, mirror.current_chunk_count);
    mirror.size = std::min(mirror.size, data_bytes + stale_chunk_count * kChunkSize);
    const PoolId pool_id = get_mirror_pool(layout, mirror);
    auto charge = std::ranges::find(charges, pool_id, &TrashCharge::pool_id);
    if (charge == charges.end()) charge = charges.insert(charge, {pool_id});
    charge->stored_bytes += get_content_usage({&mirror, 1}, data_bytes).stored_bytes;
  }
  return charges;
}

// Returns the share of the file's blobs that are on `target_ids`.
double measure_target_share(Transaction& transaction, const Inode& inode, const TargetSet& target_ids) {
  uint64_t total_count = 0;
  uint64_t selected_count = 0;
  const auto count_blobs = [&](TargetId target_id, uint64_t blob_count) {
    total_count += blob_count;
    if (target_ids.contains(target_id)) selected_count += blob_count;
  };
  if (inode.contents.first_chunk)
    visit_blobs(*inode.contents.first_chunk, [&](const BlobRef& blob) { count_blobs(blob.target_id, 1); });
  // The index has the later chunks of a file in groups of their own.
  scan_key_suffixes(transaction, make_key(FileKey::kTargetGroup, inode.id), make_key(ChunkIndex{1}),
                    [&](std::string_view /*suffix*/, std::string_view value) {
                      const auto counts = decode_record<TargetCounts>(value);
                      for (size_t index = 0; index < counts.target_ids.size(); ++index)
                        count_blobs(counts.target_ids[index], counts.blob_counts[index]);
                      return true;
                    });
  return static_cast<double>(selected_count) / static_cast<double>(std::max<uint64_t>(total_count, 1));
}

}  // namespace

WallTime get_retention_end(const TrashRecord& record) {
  return record.id.deletion_time + record.clock_offset + record.order.retention;
}

WallTime get_expiry_time(const TrashRecord& record) {
  return get_retention_end(record) + record.expiry_delay;
}

std::string make_trash_position(std::string_view name) {
  return make_key(name.empty() ? TrashPositionKind::kAlias : TrashPositionKind::kName, name, uint8_t{0});
}

std::string make_trash_position(const TrashEntryId& id) {
  return make_key(make_trash_position(id.link.name), ~encode_time(id.deletion_time), id.inode_id);
}

uint64_t get_trash_limit(const ClusterMap& map, PoolId pool_id) {
  uint64_t capacity_bytes = 0;
  // Failed and draining targets count, so that neither an outage nor a drain empties the trash. Writers purge
  // it if they need to.
  for (const TargetInfo& target : map.targets) {
    if (target.pool_id == pool_id && !target.is_declared_lost) capacity_bytes += target.capacity_bytes;
  }
  // The files that are charged to such a pool have their contents in other pools.
  if (capacity_bytes == 0) return std::numeric_limits<uint64_t>::max();
  return capacity_bytes / kPoolShareDivisor;
}

TrashTable::TrashTable(Shard& shard, FileStore& files, InodeLifetime& lifetime, TrashBudget& budget)
    : shard_(shard), files_(files), lifetime_(lifetime), shares_(shard, budget) {
  const auto totals =
      load_record<TrashTotalsRecord>(*BackgroundTransaction(shard_.get_leadership()), make_totals_key());
  if (totals) {
    for (const auto& [pool_id, byte_count] : totals->charges) stored_bytes_[pool_id] = byte_count;
    stored_retention_time_ = totals->retention_time;
    retention_clock_.resume_from(stored_retention_time_);
    shared_removal_time_ = last_removal_time_ = totals->last_removal_time;
  }
  shard_.add_flush_hook(std::bind_front(&TrashTable::flush, this));
}

void TrashTable::flush(Transaction& transaction) {
  if (!std::exchange(is_dirty_, false)) return;
  if (retention_clock_.has_started()) stored_retention_time_ = retention_clock_.read_time();
  TrashTotalsRecord totals{.retention_time = stored_retention_time_, .last_removal_time = last_removal_time_};
  for (const auto& [pool_id, byte_count] : stored_bytes_) totals.charges.push_back({pool_id, byte_count});
  transaction.put(make_totals_key(), encode(totals));
}

bool TrashTable::has_stored_clocks() const {
  // A new leader may not have the newest map yet.
  return retention_clock_.has_started() ||
         is_feature_enabled(Feature::kFormatVersion6, shard_.get_map().format_version);
}

WallTime TrashTable::read_retention_time(Transaction& transaction) {
  const WallTime now = get_runtime().get_wall_time();
  if (!has_stored_clocks()) return now;
  if (!retention_clock_.has_started()) retention_clock_.resume_from(find_clock_start(transaction, now));
  return retention_clock_.read_time();
}

WallTime TrashTable::find_clock_start(Transaction& transaction, WallTime now) {
  // The newest entry is no lower bound: if it was dated ahead, all others would expire.
  const std::vector<TrashRecord> records = list_expiring_entries(transaction, WallTime::max(), 1);
  // Zero means that the clock has never run.
  return std::max({now, WallTime(Duration(1)), records.empty() ? now : records.front().id.deletion_time});
}

WallTime TrashTable::estimate_removal_time(Transaction& transaction, const TrashRecord& record) {
  if (record.change_time == WallTime()) return {};
  // The RetentionClock omits outages, so it only limits a `change_time` from a clock that was ahead.
  const Duration min_age = read_retention_time(transaction) - (record.id.deletion_time + record.clock_offset);
  return std::min(record.change_time, get_runtime().get_wall_time() - min_age);
}

void TrashTable::set_removal_time(Transaction& transaction, TrashedFile& file) {
  if (file.deletion_time <= get_runtime().get_wall_time()) return;
  const Result<Inode> inode = shard_.get_inodes().load(transaction, file.inode_id);
  if (!inode || inode->trashed_links.empty()) return;
  if (const auto record = find_entry(transaction, get_entry_id(*inode, inode->trashed_links.back())))
    file.removal_time = estimate_removal_time(transaction, *record);
}

void TrashTable::save_retention_time(Transaction& transaction) {
  if (!has_stored_clocks()) return;
  const Duration unsaved_duration = read_retention_time(transaction) - stored_retention_time_;
  // The interval grows with the leader's uptime, so the clock also advances if the leader changes often.
  const Duration interval =
      std::clamp(retention_clock_.get_time_since_resume() / 10, kMinClockSaveInterval, kMaxClockSaveInterval);
  if (unsaved_duration < interval || !has_entries(transaction)) return;
  is_dirty_ = true;
  flush(transaction);
}

WallTime TrashTable::assign_removal_time(bool has_retention) {
  if (!has_stored_clocks()) return {};
  last_removal_time_ = std::max(get_runtime().get_wall_time(), last_removal_time_ + Duration(1));
  // The log entry that removes the name, or prepares that, also stores the time.
  if (has_retention) merge_removal_time(last_removal_time_);
  return last_removal_time_;
}

void TrashTable::merge_removal_time(WallTime time) {
  if (time <= shared_removal_time_) return;
  shared_removal_time_ = last_removal_time_ = std::max(last_removal_time_, time);
  is_dirty_ = true;
}

void TrashTable::mark_enabled(Transaction& transaction) {
  if (!was_ever_enabled(transaction)) transaction.put(make_totals_key(), encode(TrashTotalsRecord()));
}

bool TrashTable::was_ever_enabled(Transaction& transaction) {
  return transaction.get(make_totals_key()).has_value();
}

void TrashTable::put_record(Transaction& transaction, const TrashRecord& record) {
  transaction.put(make_record_key(record.id), encode(record));
  transaction.put(make_expiry_key(record), {});
  entry_added_.notify_all();
}

void TrashTable::erase_record(Transaction& transaction, const TrashRecord& record) {
  transaction.erase(make_record_key(record.id));
  transaction.erase(make_expiry_key(record));
  shares_.remove_bytes(record.owner_id, record.metadata_bytes);
}

void TrashTable::add_to_share(TrashRecord& record, uint32_t owner_id) {
  // The name is in two keys, the record and the inode.
  record.metadata_bytes =
      shares_.add_bytes(owner_id, kEntryRecordBytes + 4 * record.id.link.name.size() +
                                      encode(record.order.directory_permissions).size() +
                                      (record.directory ? estimate_variable_bytes(*record.directory) : 0));
  if (record.metadata_bytes > 0) record.owner_id = owner_id;
}

void TrashTable::add_entry(RequestContext& context, Inode& inode, const Link& link, const TrashOrder& order) {
  TrashRecord record{{link, context.now, inode.id}, order};
  if (order.time != WallTime()) {
    record.id.deletion_time = std::exchange(record.order.time, {});
    record.change_time = context.now;
  }
  if (inode.directory) {
    record.directory = inode;
    inode.xattr_list_size = 0;  // The record now owns the attributes.
  } else {
    if (inode.trashed_links.size() >= kMaxLinkCount) unlist_oldest_name(context.transaction, inode);
    // The entries of an inode have distinct keys, whatever the clock does.
    if (has_removed_names(inode))
      record.id.deletion_time =
          std::max(record.id.deletion_time, get_last_deletion_time(inode) + Duration(1));
    inode.trashed_links.push_back({link, record.id.deletion_time});
  }
  if (has_stored_clocks()) {
    record.clock_offset = read_retention_time(context.transaction) - record.id.deletion_time;
    is_dirty_ = true;
  }
  add_to_share(record, inode.user_id);
  put_record(context.transaction, record);
}

void TrashTable::unlist_oldest_name(Transaction& transaction, Inode& inode) {
  std::optional<TrashRecord> record =
      find_entry(transaction, get_entry_id(inode, inode.trashed_links.front()));
  if (!record || !has_stored_clocks()) return erase_listed_entries(transaction, inode, 1);
  record->is_unlisted = true;
  transaction.put(make_record_key(record->id), encode(*record));
  ++inode.unlisted_name_count;
  inode.unlisted_deletion_time = record->id.deletion_time;
  inode.trashed_links.erase(inode.trashed_links.begin());
}

void TrashTable::erase_listed_entries(Transaction& transaction, Inode& inode, size_t count) {
  for (; count > 0; --count) {
    const TrashEntryId id = get_entry_id(inode, inode.trashed_links.front());
    erase_entry(transaction, find_entry(transaction, id).value_or(TrashRecord{id}), inode);
  }
}

void TrashTable::erase_entry(Transaction& transaction, const TrashRecord& record, Inode& inode) {
  release_inode(transaction, inode);
  erase_record(transaction, record);
  if (record.is_unlisted && inode.unlisted_name_count > 0) --inode.unlisted_name_count;
  if (inode.unlisted_name_count == 0) inode.unlisted_deletion_time = {};
  std::erase_if(inode.trashed_links,
                [&](const TrashedLink& trashed) { return get_entry_id(inode, trashed) == record.id; });
}

void TrashTable::replace_with_alias(Transaction& transaction, TrashRecord record, InodeId directory_id) {
  erase_record(transaction, record);
  erase_xattrs(transaction, record.directory.value());
  record.directory->xattr_list_size = record.directory->xattr_total_size = 0;
  record.id.link = {directory_id};
  add_to_share(record, record.directory->user_id);
  put_record(transaction, record);
}

bool TrashTable::retain_inode(Transaction& transaction, Inode& inode) {
  if (!has_removed_names(inode)) return false;
  std::vector<TrashCharge> charges = compute_charges(inode.contents.layout);
  // Such a file would displace all others, and then be purged itself.
  if (std::ranges::any_of(charges, [this](const TrashCharge& charge) {
        return charge.stored_bytes > get_trash_limit(shard_.get_map(), charge.pool_id);
      })) {
    erase_listed_entries(transaction, inode, inode.trashed_links.size());
    return false;
  }
  const WallTime deletion_time = get_last_deletion_time(inode);
  for (const auto& [pool_id, byte_count] : charges) {
    transaction.put(make_age_key(pool_id, deletion_time, inode.id),
                    encode(TrashedFile{deletion_time, inode.id, byte_count}));
    stored_bytes_[pool_id] += byte_count;
    is_dirty_ = true;
  }
  inode.trash_charges = std::move(charges);
  inode.trashed_metadata_bytes = shares_.add_bytes(inode.user_id, estimate_variable_bytes(inode));
  files_.set_trashed(inode, true);
  return true;
}

void TrashTable::release_inode(Transaction& transaction, Inode& inode) {
  if (!inode.is_trashed) return;
  for (const TrashCharge& charge : std::exchange(inode.trash_charges, {})) {
    transaction.erase(make_age_key(charge.pool_id, get_last_deletion_time(inode), inode.id));
    remove_charge(charge);
  }
  shares_.remove_bytes(inode.user_id, std::exchange(inode.trashed_metadata_bytes, 0));
  files_.set_trashed(inode, false);
}

void TrashTable::remove_charge(const TrashCharge& charge) {
  uint64_t& byte_count = stored_bytes_[charge.pool_id];
  byte_count -= std::min(byte_count, charge.stored_bytes);
  if (byte_count == 0) stored_bytes_.erase(charge.pool_id);
  is_dirty_ = true;
}

void TrashTable::expire_directory(Transaction& transaction, TrashRecord record) {
  transaction.erase(make_expiry_key(record));
  record.order.retention = record.expiry_delay = 0s;
  put_record(transaction, record);
}

void TrashTable::postpone_expiry(Transaction& transaction, TrashRecord record, WallTime expiry_time) {
  transaction.erase(make_expiry_key(record));
  record.expiry_delay += expiry_time - get_expiry_time(record);
  put_record(transaction, record);
}

void TrashTable::purge_entry(Transaction& transaction, const TrashRecord& record) {
  if (record.directory) erase_xattrs(transaction, *record.directory);
  Result<Inode> inode = shard_.get_inodes().load(transaction, record.id.inode_id);
  if (record.directory || !inode) return erase_record(transaction, record);
  const bool was_trashed = inode->is_trashed;
  erase_entry(transaction, record, *inode);
  if (was_trashed &&
      (RIDGE_IS_BUG_PLANTED("purge-ignores-other-links") || !retain_inode(transaction, *inode)))
    lifetime_.erase_inode(transaction, *inode);
  else
    shard_.get_inodes().store_layout(transaction, *inode);
}

void TrashTable::purge_file(Transaction& transaction, PoolId pool_id, const TrashedFile& file) {
  const std::string key = make_age_key(pool_id, file.deletion_time, file.inode_id);
  const auto indexed_file = load_record<TrashedFile>(transaction, key);
  if (!indexed_file) return;
  Result<Inode> inode = shard_.get_inodes().load(transaction, file.inode_id);
  if (!inode || !inode->is_trashed) {
    report_inconsistency(fmt::format("the trash counted inode {}, which it does not keep", file.inode_id));
    transaction.erase(key);
    return remove_charge({pool_id, indexed_file->stored_bytes});
  }
  RIDGE_RECORD_BRANCH("trash purged for space");
  release_inode(transaction, *inode);
  erase_listed_entries(transaction, *inode, inode->trashed_links.size());
  lifetime_.erase_inode(transaction, *inode);
}

std::optional<TrashRecord> TrashTable::find_entry(Transaction& transaction, const TrashEntryId& id) {
  return decode_entry(transaction.get(make_record_key(id)));
}

std::vector<TrashRecord> TrashTable::list_entries(Transaction& transaction, InodeId directory_id,
                                                  std::string_view prefix, std::string_view first_position,
                                                  size_t limit) {
  std::vector<TrashRecord> records;
  const std::string directory_prefix = make_directory_prefix(directory_id);
  const std::string begin_key = make_key(directory_prefix, std::max(prefix, first_position));
  const std::string end_key = get_prefix_end(make_key(directory_prefix, prefix));
  if (limit == 0 || begin_key >= end_key) return records;
  transaction.scan(begin_key, end_key, [&](std::string_view /*key*/, std::string_view value) {
    if (std::optional<TrashRecord> record = decode_entry(value)) records.push_back(std::move(*record));
    return records.size() < limit;
  });
  return records;
}

std::vector<TrashRecord> TrashTable::list_expiring_entries(Transaction& transaction, WallTime end_time,
                                                           size_t limit,
                                                           const std::optional<TrashRecord>& previous) {
  std::string begin_key = previous ? make_expiry_key(*previous) + '\0' : make_expiry_prefix();
  const std::string end_key = make_key(make_expiry_prefix(), encode_time(end_time));
  std::vector<TrashRecord> records;
  while (records.size() < limit && begin_key < end_key) {
    std::vector<std::string> expiry_keys;
    transaction.scan(begin_key, end_key, [&](std::string_view key, std::string_view /*value*/) {
      expiry_keys.emplace_back(key);
      return records.size() + expiry_keys.size() < limit;
    });
    begin_key = records.size() + expiry_keys.size() < limit ? end_key : expiry_keys.back() + '\0';
    for (const std::string& key : expiry_keys) {
      auto record = decode_entry(transaction.get(
          make_key(KeyPrefix::kExtended, ExtendedKey::kTrashEntry, key.substr(end_key.size()))));
      if (record && make_expiry_key(*record) == key) {
        records.push_back(std::move(*record));
        continue;
      }
      // Release 0.5.0 could leave a key whose entry is purged, or has another key.
      report_inconsistency("an expiry key of the trash belonged to no entry, and was erased");
      transaction.erase(key);
    }
  }
  return records;
}

SurveyTrashRequest::Reply TrashTable::survey_files(Transaction& transaction,
                                                   const SurveyTrashRequest& request) {
  const auto total = stored_bytes_.find(request.pool_id);
  if (total == stored_bytes_.end()) return {};
  SurveyTrashRequest::Reply reply{total->second};
  scan_key_suffixes(transaction, make_age_prefix(request.pool_id),
                    make_key(encode_time(request.first_file.deletion_time), request.first_file.inode_id),
                    [&](std::string_view /*suffix*/, std::string_view value) {
                      const auto file = decode_record<TrashedFile>(value);
                      if (reply.oldest_files.size() == kSurveyPageSize)
                        reply.next_file = file;
                      else
                        reply.oldest_files.push_back(file);
                      return !reply.next_file;
                    });
  for (TrashedFile& file : reply.oldest_files) set_removal_time(transaction, file);
  if (reply.next_file) set_removal_time(transaction, *reply.next_file);
  if (request.target_ids.empty()) return reply;
  const TargetSet target_ids(request.target_ids.begin(), request.target_ids.end());
  for (TrashedFile& file : reply.oldest_files) {
    const Result<Inode> inode = shard_.get_inodes().load(transaction, file.inode_id);
    if (!inode) report_inconsistency(fmt::format("inode {} of the trash does not exist", file.inode_id));
    file.stored_bytes = 0;
    if (!inode || files_.are_blobs_retained(*inode)) continue;
    uint64_t byte_count = 0;
    for (const TrashCharge& charge : inode->trash_charges) byte_count += charge.stored_bytes;
    file.stored_bytes = static_cast<uint64_t>(
        std::ceil(static_cast<double>(byte_count) * measure_target_share(transaction, *inode, target_ids)));
  }
  std::erase_if(reply.oldest_files, [](const TrashedFile& file) { return file.stored_bytes == 0; });
  return reply;
}

bool TrashTable::has_entries(Transaction& transaction) const {
  return !stored_bytes_.empty() || !list_expiring_entries(transaction, WallTime::max(), 1).empty();
}

std::vector<std::string> TrashTable::check_inode(Transaction& transaction, const Inode& inode) {
  std::vector<std::string> violations;
  for (const TrashedLink& trashed : inode.trashed_links) {
    if (find_entry(transaction, get_entry_id(inode, trashed))) continue;
    violations.push_back(fmt::format("the trash lacks the removed name {} of inode {}",
                                     quote_name(trashed.link.name), inode.id));
  }
  if (!inode.is_trashed) return violations;
  if (!inode.links.empty() || !has_removed_names(inode)) {
    violations.push_back(fmt::format("inode {} is in the trash with {} names and {} removed names", inode.id,
                                     inode.links.size(), inode.trashed_links.size()));
    return violations;
  }
  for (const TrashCharge& charge : inode.trash_charges) {
    if (!transaction.get(make_age_key(charge.pool_id, get_last_deletion_time(inode), inode.id)))
      violations.push_back(fmt::format("the trash of pool {} lacks inode {}", charge.pool_id, inode.id));
  }
  return violations;
}

std::vector<std::string> TrashTable::check_entry(Transaction& transaction, std::string_view value) {
  const std::optional<TrashRecord> decoded_record = decode_entry(value);
  if (!decoded_record) return {"an entry of the trash does not decode"};
  const TrashRecord& record = *decoded_record;
  const TrashEntryId& id = record.id;
  std::vector<std::string> violations;
  const auto add_violation = [&](std::string_view problem) {
    violations.push_back(
        fmt::format("the removed name {} of inode {} {}", quote_name(id.link.name), id.inode_id, problem));
  };
  if (!transaction.get(make_expiry_key(record))) add_violation("never expires");
  if (record.directory) return violations;
  const Result<Inode> inode = shard_.get_inodes().load(transaction, id.inode_id);
  const auto is_entry = [&](const TrashedLink& trashed) { return get_entry_id(*inode, trashed) == id; };
  const bool is_recorded = record.is_unlisted ? !inode || id.deletion_time <= inode->unlisted_deletion_time
                                              : inode && std::ranges::any_of(inode->trashed_links, is_entry);
  if (!is_recorded) add_violation("is recorded only by the trash");
  return violations;
}

}  // namespace ridge
