#include "backup/change_log_reader.h"

#include <map>
#include <set>

#include "base/simulation_hooks.h"
#include "meta/change_log/page_history.h"

namespace ridge {
namespace {

// The sequence numbers of one page.
struct PageRange {
  uint64_t first_sequence = 0;
  uint64_t previous_end_sequence = 0;  // Below `first_sequence` only after a restore.
  uint64_t end_sequence = 0;

  auto operator<=>(const PageRange&) const = default;
};

// The restores and overrides of a shard.
struct RestoreHistory {
  Task<> visit_page(const StoredPage& stored_page, Result<ChangeLogPage> page) {
    if (page) pages.add_page(stored_page, *page);
    if (page) missing_page_blob_ids.insert(page->missing_page_blob_id);
    if (page && page->follows_restore && page->restored_content_sequence)
      restored_content_sequences[page->first_sequence + 1] = *page->restored_content_sequence;
    co_return;
  }

  // Follows the ancestors of the present state back to the batch `sequence`.
  bool is_undone(uint64_t sequence) const {
    uint64_t ancestor_sequence = UINT64_MAX;
    for (auto entry = restored_content_sequences.rbegin();
         entry != restored_content_sequences.rend() && entry->first > sequence + 1; ++entry) {
      if (entry->first <= ancestor_sequence) ancestor_sequence = entry->second;
    }
    return sequence + 1 >= ancestor_sequence && !RIDGE_IS_BUG_PLANTED("diff-counts-undone-removal");
  }

  BatchPosition get_position(uint64_t sequence) const {
    const auto next_restore = restored_content_sequences.upper_bound(sequence + 1);
    const auto restore_count = std::distance(restored_content_sequences.begin(), next_restore);
    return {sequence, static_cast<size_t>(restore_count), is_undone(sequence),
            next_restore != restored_content_sequences.end() && sequence + 1 < next_restore->second};
  }

  PageHistory pages;
  // By the first content sequence of each incarnation.
  std::map<uint64_t, uint64_t> restored_content_sequences;
  std::set<BlobId> missing_page_blob_ids;  // The reader erases those that it finds.
};

struct ChangeLogReader {
  Task<> visit_page(const StoredPage& stored_page, Result<ChangeLogPage> page) {
    const BlobId blob_id = stored_page.blob.blob_id;
    if (!page) {
      is_sealed = false;
      co_return;
    }
    history.missing_page_blob_ids.erase(blob_id);
    if (!history.pages.trim_page(stored_page, *page)) co_return;
    uint64_t sequence = page->first_sequence;
    for (const ChangeBatch& batch : page->batches) {
      if (sequence >= first_sequence) {
        for (const InodeChange& change : batch.changes) visitor(history.get_position(sequence), change);
      }
      ++sequence;
    }
    ranges.insert({page->first_sequence,
                   page->follows_restore ? page->restored_end_sequence : page->first_sequence, sequence});
    // A shard may store the first page after a restore more than once.
    if (page->follows_restore && page->first_sequence > restore_sequence) {
      restore_sequence = page->first_sequence;
      restored_end_time = last_write_time;
      includes_backup_by_sequence[restore_sequence + 1] =
          includes_backup(page->restored_content_sequence.value_or(restore_sequence));
      has_lost_tail |= page->has_lost_tail || !is_sealed;
      unread_target_ids.insert(page->unread_target_ids.begin(), page->unread_target_ids.end());
    }
    last_write_time = page->write_time;
    is_sealed = !page->is_unsealed && blob_id >= get_page_blob_id(shard_id, 0);  // Format 1 has no seals.
  }

  // True if the shard's state at `content_sequence` descends from that of the backup.
  bool includes_backup(uint64_t content_sequence) const {
    return std::prev(includes_backup_by_sequence.upper_bound(content_sequence))->second;
  }

  Status check_completeness(BlobId first_blob_id, uint64_t end_sequence) {
    ranges.insert({end_sequence, end_sequence, end_sequence});
    uint64_t next_sequence = first_sequence;
    for (const PageRange& range : ranges) {
      if (next_sequence < std::min(range.previous_end_sequence, end_sequence)) {
        return make_error(ErrorCode::kDataUnavailable,
                          "batches {} to {} of the change log of shard {} have expired or are on no target "
                          "that is up; start all storage servers, or free space on them",
                          next_sequence, range.previous_end_sequence - 1, shard_id);
      }
      next_sequence = std::max(next_sequence, range.end_sequence);
    }
    // The log has the values after each change, and so cannot tell what its reversal did.
    if (!includes_backup(UINT64_MAX) && !RIDGE_IS_BUG_PLANTED("diff-ignores-older-restore")) {
      return make_error(
          ErrorCode::kDataUnavailable,
          "a restore or an override took shard {} back to before this backup, and the change log "
          "does not record what that undid; create a new backup and compare the two backups",
          shard_id);
    }
    if (const auto blob_id = history.missing_page_blob_ids.lower_bound(first_blob_id);
        blob_id != history.missing_page_blob_ids.end()) {
      return make_error(
          ErrorCode::kDataUnavailable,
          "the change log of shard {} continued to blob {} before a restore, but no target has that page; "
          "if disks were replaced by older images, attach the newer ones, or check the files that changed "
          "after those images",
          shard_id, *blob_id);
    }
    if (const BlobId blob_id = history.pages.get_ambiguous_blob_id(); blob_id != BlobId{}) {
      return make_error(ErrorCode::kDataUnavailable,
                        "blob {} of the change log of shard {} has two versions, because the metadata disk "
                        "went back in time; create a new backup and compare the two backups",
                        blob_id, shard_id);
    }
    if (!has_lost_tail) return {};
    return make_error(
        ErrorCode::kDataUnavailable,
        "the change log of shard {} does not end in an intact, sealed page, because the shard was busy or "
        "could not write it when the metadata was lost; check the files that were in use then",
        shard_id);
  }

  ShardId shard_id{};
  uint64_t first_sequence = 0;
  InodeChangeVisitor visitor;
  RestoreHistory history;
  std::set<PageRange> ranges;
  uint64_t restore_sequence = first_sequence;
  // By the first content sequence of each incarnation.
  std::map<uint64_t, bool> includes_backup_by_sequence{{0, false}, {first_sequence + 1, true}};
  bool is_sealed = false;    // By the page that was visited last.
  WallTime last_write_time;  // Of that page.
  std::optional<WallTime> restored_end_time;
  bool has_lost_tail = false;
  std::set<TargetId> unread_target_ids;  // By a restore.
};

}  // namespace

Task<Result<std::optional<WallTime>>> read_change_log(ClusterConnection& connection, ShardId shard_id,
                                                      ChangeLogState backup_state,
                                                      InodeChangeVisitor visitor) {
  const auto seal = co_await connection.call_shard(shard_id, SealChangeLogRequest{});
  RIDGE_CO_TRY(co_await connection.refresh_map());
  ChangeLogReader reader{shard_id, backup_state.end_sequence, std::move(visitor)};
  const BlobId first_blob_id = get_first_page_blob_id(shard_id, backup_state.next_page_number);
  PageLister history_lister(connection, first_blob_id);
  co_await visit_pages(connection, history_lister,
                       std::bind_front(&RestoreHistory::visit_page, &reader.history));
  reader.history.pages.finish();
  PageLister lister(connection, first_blob_id);
  co_await visit_pages(connection, lister, std::bind_front(&ChangeLogReader::visit_page, &reader));
  RIDGE_CO_TRY(seal);
  std::vector<TargetId> unread_ids;
  std::ranges::set_intersection(reader.unread_target_ids, lister.get_unread_target_ids(),
                                std::back_inserter(unread_ids));
  if (unread_ids.empty()) {
    RIDGE_CO_TRY(reader.check_completeness(first_blob_id, seal->end_sequence));
    co_return reader.restored_end_time;
  }
  co_return make_error(
      ErrorCode::kDataUnavailable,
      "the change log of shard {} may continue on {}; start them if they still exist, or check "
      "the files that were in use when the metadata was lost",
      shard_id, describe_targets(*connection.get_map(), unread_ids));
}

}  // namespace ridge
