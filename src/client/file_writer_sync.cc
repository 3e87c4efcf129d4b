// The part of FileWriter that confirms committed bytes for a sync.

#include "base/simulation_hooks.h"
#include "client/file_writer.h"
#include "client/file_writer_change.h"
#include "client/save_check.h"

namespace ridge {

void FileWriter::record_unsynced_ranges(const Change& change, Generation generation) {
  const RangeList file_ranges = change.get_file_ranges();
  unchecked_ranges_.add_ranges(file_ranges, generation, change.store_time);
  last_unsynced_generation_ = generation;
  absl::btree_set<uint64_t> writer_ids(change.caller_ids.begin(), change.caller_ids.end());
  if (writer_ids.contains(kMappingCallerId))
    writer_ids.insert(mapping_caller_ids_.begin(), mapping_caller_ids_.end());
  for (const uint64_t caller_id : writer_ids) {
    if (caller_ids_.contains(caller_id))
      unsynced_ranges_[caller_id].add_ranges(file_ranges, generation, change.store_time);
  }
}

Task<Status> FileWriter::synchronize_mirrors(Credentials credentials) {
  // A commit updates only the mirrors that were in sync, so one that was added may still be stale.
  const Generation generation = written_generation_;
  if (layout_->sync_mode != SyncMode::kImmediate || generation <= synchronized_generation_) co_return {};
  RIDGE_CO_TRY(co_await context_.resync_file(
      credentials, inode_id_, std::min(generation, unchecked_ranges_.get_first_generation() - 1)));
  synchronized_generation_ = std::max(synchronized_generation_, generation);
  co_return {};
}

std::optional<SaveCheck> FileWriter::plan_save_check(const Caller& caller, SyncCall call) const {
  const bool is_immediate = layout_->sync_mode == SyncMode::kImmediate;
  if (!is_immediate && intact_time_ >= call.start_time) return std::nullopt;
  const auto entry = unsynced_ranges_.find(caller.id);
  const UnsyncedRanges no_ranges;
  const UnsyncedRanges& own_ranges = entry == unsynced_ranges_.end() ? no_ranges : entry->second;
  // With delayed sync, only the caller's own bytes can fail the call.
  if (!is_immediate && own_ranges.empty()) return std::nullopt;
  const UnsyncedRanges& rechecked_ranges = call.kind == SyncKind::kUnlock ? no_ranges : own_ranges;
  const TimePoint store_time =
      std::min(unchecked_ranges_.get_first_store_time(), rechecked_ranges.get_first_store_time());
  if (store_time == TimePoint::max() || is_store_recent(store_time, call.start_time)) return std::nullopt;
  return SaveCheck{unite_ranges(unchecked_ranges_.get_ranges(), rechecked_ranges.get_ranges()),
                   own_ranges.get_ranges()};
}

Task<Status> FileWriter::confirm_commits(const Caller& caller, SyncCall call) {
  RIDGE_CO_TRY(co_await synchronize_mirrors(caller.credentials));
  const Generation generation = last_unsynced_generation_;
  if (std::optional<SaveCheck> check = plan_save_check(caller, call))
    RIDGE_CO_TRY(co_await check_saved_ranges(context_, caller.credentials, inode_id_, std::move(*check)));
  unchecked_ranges_.record_sync(generation);
  const auto entry = unsynced_ranges_.find(caller.id);
  if (entry != unsynced_ranges_.end() &&
      (call.kind == SyncKind::kSync || RIDGE_IS_BUG_PLANTED("close-forgets-unsynced-bytes")))
    entry->second.record_sync(generation);
  co_return {};
}

}  // namespace ridge
