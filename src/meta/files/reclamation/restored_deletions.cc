#include "meta/files/reclamation/restored_deletions.h"

#include "base/simulation_hooks.h"
#include "meta/files/file_edit.h"
#include "meta/namespace/participant.h"
#include "protocol/trash_messages.h"

namespace ridge {
namespace {

constexpr size_t kStepKeyCount = RIDGE_STEP_SIZE(256);

using RecordVisitor = void (*)(FileState&, Transaction&, std::string_view suffix, std::string_view value);

// Visits the keys with `prefix` in transactions of bounded size.
Task<> visit_records(FileState& state, std::string prefix, RecordVisitor visitor) {
  std::string cursor;
  do {
    co_await yield_now();
    co_await state.leadership.wait_for_capacity();
    const BackgroundTransaction transaction(state.leadership);
    std::vector<std::pair<std::string, std::string>> records;
    scan_key_suffixes(*transaction, prefix, std::exchange(cursor, {}),
                      [&](std::string_view suffix, std::string_view value) {
                        if (records.size() == kStepKeyCount)
                          cursor = suffix;
                        else
                          records.emplace_back(suffix, value);
                        return cursor.empty();
                      });
    for (const auto& [suffix, value] : records) visitor(state, *transaction, suffix, value);
  } while (!cursor.empty());
}

void mark_file(FileState& state, Transaction& transaction, InodeId inode_id) {
  std::optional<Inode> inode = state.find_file(transaction, inode_id);
  if (!inode) return;
  inode->contents.is_deletion_restored = true;
  state.shard.get_inodes().store_layout(transaction, *inode);
}

void mark_orphan(FileState& state, Transaction& transaction, std::string_view suffix,
                 std::string_view /*value*/) {
  mark_file(state, transaction, take_key_component<InodeId>(suffix));
}

// A file may have been restored from the trash after the backup.
void mark_trashed_file(FileState& state, Transaction& transaction, std::string_view /*suffix*/,
                       std::string_view value) {
  mark_file(state, transaction, decode_record<TrashedFile>(value).inode_id);
}

void mark_prepared_unlinks(FileState& state, Transaction& transaction, std::string_view /*suffix*/,
                           std::string_view value) {
  const auto record = decode_record<Participant::PreparedRecord>(value);
  for (const LinkChange& change : record.changes.link_changes) {
    if (!change.added_link) mark_file(state, transaction, change.inode_id);
  }
}

void mark_deleted_file(FileState& /*state*/, Transaction& transaction, std::string_view suffix,
                       std::string_view /*value*/) {
  transaction.put(make_key(FileKey::kDeletedFile, suffix), kNeverNamedValue);
}

Task<> drain_deletion_queue(FileState& state) {
  DeletionQueue& queue = state.deletions;
  while (true) {
    co_await yield_now();
    co_await state.leadership.wait_for_capacity();
    const BackgroundTransaction transaction(state.leadership);
    if (const auto target_id = DeletionQueue::find_parked_target(*transaction, {})) {
      std::string cursor;
      queue.unpark_blobs(*transaction, *target_id, cursor);
      queue.flush(*transaction);
    }
    if (queue.get_first_sequence() == queue.get_end_sequence()) co_return;
    const DeletionQueue::Page page =
        DeletionQueue::read_page(*transaction, queue.get_first_sequence(), queue.get_end_sequence());
    queue.erase_page(*transaction, page);
    std::vector<BlobId> blob_ids;
    std::ranges::transform(page.blobs, std::back_inserter(blob_ids), &DroppedBlob::blob_id);
    std::ranges::sort(blob_ids);
    state.grants.mark_deleted(*transaction, blob_ids);
  }
}

}  // namespace

Task<> defer_restored_deletions(FileState& state) {
  if (state.changes.get_state().newer_blob_retention == 0s) co_return;
  co_await visit_records(state, make_key(KeyPrefix::kPreparedTransaction), mark_prepared_unlinks);
  co_await visit_records(state, make_key(KeyPrefix::kOrphan), mark_orphan);
  co_await visit_records(state, make_key(KeyPrefix::kExtended, ExtendedKey::kTrashedFile), mark_trashed_file);
  co_await visit_records(state, make_key(FileKey::kDeletedFile), mark_deleted_file);
  co_await drain_deletion_queue(state);
}

}  // namespace ridge
