// The part of FileWriter that confirms committed bytes for a sync.

#include "base/simulation_hooks.h"
#include "client/file_writer.h"
#include "client/file_writer_change.h"
#include "client/save_check.h"

namespace ridge {
namespace {

// Returns the newest generation whose lost bytes do not fail the resync for a sync.
Generation get_lost_base_generation(Generation written_generation, const UnsyncedRanges& unchecked_ranges) {
  return std::min(written_generation, unchecked_ranges.get_first_generation() - 1);
}

}  // namespace

void FileWriter::record_unsynced_ranges(const Change& change, Generation generation) {
  const RangeList file_ranges = change.get_file_ranges();
  unchecked_ranges_.add_ranges(file_ranges, generation, change.store_time);
  last_unsynced_generation_ = generation;
  for (auto& [caller_id, ranges] : unsynced_ranges_) ranges.remove_undone_ranges(file_ranges);
  for (const uint64_t caller_id : change.caller_ids) {
    if (caller_id == kMappingCallerId ? !read_write_caller_ids_.empty() : caller_ids_.contains(caller_id))
      unsynced_ranges_[caller_id].add_ranges(file_ranges, generation, change.store_time);
  }
}

// No commit has stored these bytes, so no receipt confirms them, and no restore undoes them.
void FileWriter::record_dirty_pages(ByteRange range) {
  if (!read_write_caller_ids_.empty())
    unsynced_ranges_[kDirtyPageCallerId].add_ranges({range}, /*generation=*/0, TimePoint::min());
}

void FileWriter::record_restores(std::span<const DiscardedGenerations> restores) {
  for (auto& [caller_id, ranges] : unsynced_ranges_) ranges.record_restores(restores);
}

void FileWriter::remove_unsynced_range(ByteRange range) {
  for (auto& [caller_id, ranges] : unsynced_ranges_) ranges.remove_range(range);
}

Status FileWriter::check_undone_ranges(const Caller& caller, SyncCall call) const {
  for (const uint64_t writer_id : list_synced_writers(caller)) {
    const auto entry = unsynced_ranges_.find(writer_id);
    if (entry == unsynced_ranges_.end() || entry->second.get_undone_ranges().empty()) continue;
    RangeList ranges = entry->second.get_undone_ranges();
    if (call.kind == SyncKind::kImplicit) ranges = intersect_ranges(ranges, unchecked_ranges_.get_ranges());
    if (ranges.empty()) continue;
    return make_error(
        ErrorCode::kDataUnavailable,
        "bytes {} were discarded by 'ridge lost restore', 'ridge backup restore' or an override "
        "between their write and its sync",
        format_ranges(ranges));
  }
  return {};
}

Task<Status> FileWriter::synchronize_mirrors(Credentials credentials) {
  // A commit updates only the mirrors that were in sync, so one that was added may still be stale.
  const Generation generation = written_generation_;
  if (layout_->sync_mode != SyncMode::kImmediate || generation <= synchronized_generation_) co_return {};
  RIDGE_CO_TRY(co_await context_.resync_file(credentials, inode_id_,
                                             get_lost_base_generation(generation, unchecked_ranges_)));
  synchronized_generation_ = std::max(synchronized_generation_, generation);
  co_return {};
}

absl::InlinedVector<uint64_t, 3> FileWriter::list_synced_writers(const Caller& caller) const {
  if (read_write_caller_ids_.contains(caller.id)) return {caller.id, kMappingCallerId, kDirtyPageCallerId};
  if (caller_ids_.contains(caller.id)) return {caller.id};
  return {};
}

std::optional<SaveCheck> FileWriter::plan_save_check(const Caller& caller, SyncCall call) const {
  const bool is_immediate = layout_->sync_mode == SyncMode::kImmediate;
  if (!is_immediate && intact_time_ >= call.start_time) return std::nullopt;
  SaveCheck check{.ranges = unchecked_ranges_.get_ranges(), .is_file_open = true};
  TimePoint store_time = unchecked_ranges_.get_first_store_time();
  for (const uint64_t writer_id : list_synced_writers(caller)) {
    const auto entry = unsynced_ranges_.find(writer_id);
    if (entry == unsynced_ranges_.end()) continue;
    const UnsyncedRanges& ranges = entry->second;
    check.intact_ranges = unite_ranges(check.intact_ranges, ranges.get_ranges());
    if (call.kind != SyncKind::kImplicit) store_time = std::min(store_time, ranges.get_first_store_time());
  }
  // With delayed sync, only the caller's own bytes can fail the call.
  if (!is_immediate && check.intact_ranges.empty()) return std::nullopt;
  if (store_time == TimePoint::max() || is_store_recent(store_time, call.start_time)) return std::nullopt;
  if (call.kind != SyncKind::kImplicit) check.ranges = unite_ranges(check.ranges, check.intact_ranges);
  check.lost_base_generation = get_lost_base_generation(written_generation_, unchecked_ranges_);
  return check;
}

Task<Status> FileWriter::confirm_commits(const Caller& caller, SyncCall call) {
  RIDGE_CO_TRY(co_await synchronize_mirrors(caller.credentials));
  const Generation generation = last_unsynced_generation_;
  if (std::optional<SaveCheck> check = plan_save_check(caller, call)) {
    check->record_restores = std::bind_front(&FileWriter::record_restores, this);
    RIDGE_CO_TRY(co_await check_saved_ranges(context_, caller.credentials, inode_id_, std::move(*check)));
  }
  RIDGE_CO_TRY(check_undone_ranges(caller, call));
  unchecked_ranges_.record_sync(generation);
  if (call.kind != SyncKind::kSync && !RIDGE_IS_BUG_PLANTED("close-forgets-unsynced-bytes")) co_return {};
  for (const uint64_t writer_id : list_synced_writers(caller)) {
    if (const auto entry = unsynced_ranges_.find(writer_id); entry != unsynced_ranges_.end())
      entry->second.record_sync(generation);
  }
  co_return {};
}

}  // namespace ridge
