#include "meta/files/totals.h"

#include <algorithm>

#include "replica/consistency_monitor.h"

namespace ridge {
namespace {

// Adds `sign` (1 or -1) times `demand`.
void add_demand(std::vector<PoolDemand>& totals, const PoolDemand& demand, int sign) {
  auto total = std::ranges::find(totals, demand.pool_id, &PoolDemand::pool_id);
  if (total == totals.end()) total = totals.insert(total, {demand.pool_id});
  total->byte_count += sign > 0 ? demand.byte_count : -std::min(total->byte_count, demand.byte_count);
  total->domain_count = std::max(total->domain_count, demand.domain_count);
  if (total->byte_count == 0) totals.erase(total);
}

// Adds the carry of `low_bits` + `change` to `high_bits`. `change` is the signed change of one file.
void add_carry(uint64_t& high_bits, uint64_t low_bits, uint64_t change) {
  high_bits += uint64_t{low_bits + change < low_bits};
  // `high_bits` lacks the carries from before format version 6.
  if (static_cast<int64_t>(change) < 0 && high_bits > 0) --high_bits;
}

}  // namespace

FileCounts count_file(const InodeContents& contents, bool has_name) {
  const FileLayout& layout = contents.layout;
  const bool is_reported = has_name || layout.chunk_counts.lost == 0;
  const bool is_protected = !is_reported || is_file_protected(layout);
  const auto is_in = [&](QueueSection section) {
    return contents.queue_entry && contents.queue_entry->section == section;
  };
  const bool needs_repair = layout.chunk_counts.needing_repair > 0 && !is_in(QueueSection::kLost);
  return {.file_count = 1,
          .logical_bytes = layout.size,
          .stale_file_count = is_reported && has_stale_mirror(layout),
          .unprotected_file_count = !is_protected,
          .unprotected_bytes = is_protected ? 0 : layout.size,
          .degraded_file_count = is_reported && layout.chunk_counts.degraded > 0,
          .lost_file_count = is_reported && layout.chunk_counts.lost > 0,
          .exposed_queue_length = is_in(QueueSection::kExposed),
          .redundant_queue_length = is_in(QueueSection::kRedundant),
          .retrying_file_count = is_in(QueueSection::kRetrying),
          .unplaceable_file_count = is_in(QueueSection::kUnplaceable),
          .lost_queue_length = is_in(QueueSection::kLost),
          .repairing_file_count = needs_repair && !is_in(QueueSection::kUnplaceable),
          .unplaceable_repair_file_count = needs_repair && is_in(QueueSection::kUnplaceable),
          .failed_save_file_count = has_name && layout.failed_save != FailedSave::kNone};
}

FileCounts count_file(const Inode& inode) {
  FileCounts counts = count_file(inode.contents, !inode.links.empty());
  if (!inode.is_trashed) return counts;
  counts.file_count = counts.logical_bytes = counts.unprotected_file_count = counts.unprotected_bytes = 0;
  return counts;
}

FileTotals::FileTotals(Transaction& transaction)
    : record_(load_record<Record>(transaction, make_key(FileKey::kTotals)).value_or(Record())) {}

FileCounts FileTotals::get_saturated_counts() const {
  FileCounts counts = record_.counts;
  if (record_.logical_bytes_high > 0) counts.logical_bytes = UINT64_MAX;
  if (record_.unprotected_bytes_high > 0) counts.unprotected_bytes = UINT64_MAX;
  return counts;
}

void FileTotals::add_counts(InodeId inode_id, const FileCounts& counts, ChunkIndex chunk_index) {
  add_carry(record_.logical_bytes_high, record_.counts.logical_bytes, counts.logical_bytes);
  add_carry(record_.unprotected_bytes_high, record_.counts.unprotected_bytes, counts.unprotected_bytes);
  add_file_counts(modify().counts, counts);
  if (!recount_ || inode_id >= recount_->end_inode_id) return;
  const auto next_index = recount_->next_chunk_indexes.find(inode_id);
  if (next_index == recount_->next_chunk_indexes.end() || chunk_index < next_index->second)
    add_file_counts(recount_->counts, counts);
}

void FileTotals::count_chunk_flags(InodeId inode_id, const Chunk* old_chunk, const Chunk* new_chunk) {
  const ChunkFlags no_flags;
  const ChunkFlags& old_flags = old_chunk != nullptr ? old_chunk->flags : no_flags;
  const ChunkFlags& new_flags = new_chunk != nullptr ? new_chunk->flags : no_flags;
  if (new_flags.deferred_bytes > 0) {
    modify().deferred_domain_count = std::max(
        new_flags.domain_count, record_.counts.deferred_bytes > 0 ? record_.deferred_domain_count : 0);
  }
  for (const PoolDemand& demand : new_flags.pool_demands) add_demand(modify().pool_demands, demand, 1);
  for (const PoolDemand& demand : old_flags.pool_demands) add_demand(modify().pool_demands, demand, -1);
  // The total must not wrap around if the stored flags are damaged.
  const uint64_t old_bytes =
      std::min<uint64_t>(old_flags.deferred_bytes, record_.counts.deferred_bytes + new_flags.deferred_bytes);
  const FileCounts change{
      .deferred_bytes = new_flags.deferred_bytes - old_bytes,
      .displaced_chunk_count = uint64_t{new_flags.is_displaced} - uint64_t{old_flags.is_displaced}};
  if (change != FileCounts())
    add_counts(inode_id, change, (new_chunk != nullptr ? new_chunk : old_chunk)->index);
}

std::vector<PoolDemand> FileTotals::list_pool_demands() const {
  std::vector<PoolDemand> demands = record_.pool_demands;
  uint64_t default_bytes = record_.counts.deferred_bytes;
  for (const PoolDemand& demand : demands) default_bytes -= std::min(default_bytes, demand.byte_count);
  if (default_bytes > 0) demands.push_back({kDefaultPool, default_bytes, record_.deferred_domain_count});
  return demands;
}

void FileTotals::depend_on_counts(Leadership& leadership, Transaction& transaction) const {
  if (is_dirty_) leadership.mark_transaction_as_write();
  transaction.get(make_key(FileKey::kTotals));
}

void FileTotals::clear_unowned_demands() {
  const FileCounts& counts = record_.counts;
  if ((counts.deferred_bytes == 0 && record_.pool_demands.empty()) ||
      counts.exposed_queue_length + counts.redundant_queue_length + counts.retrying_file_count +
              counts.unplaceable_file_count + counts.lost_queue_length + counts.reclaiming_file_count >
          0)
    return;
  report_inconsistency(
      fmt::format("{} bytes were reserved for resync without a queued file", counts.deferred_bytes));
  modify().counts.deferred_bytes = 0;
  record_.pool_demands.clear();
}

void FileTotals::flush(Transaction& transaction) {
  clear_unowned_demands();
  if (!std::exchange(is_dirty_, false)) return;
  Record record = record_;
  if (!has_stored_high_bits_) record.logical_bytes_high = record.unprotected_bytes_high = 0;
  transaction.put(make_key(FileKey::kTotals), encode(record));
}

}  // namespace ridge
