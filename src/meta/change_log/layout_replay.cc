#include "meta/change_log/layout_replay.h"

#include "base/simulation_hooks.h"
#include "layout/health.h"
#include "meta/files/file_edit.h"
#include "meta/files/mirrors/transfer_runner.h"
#include "meta/files/repair/blob_checker.h"

namespace ridge {
namespace {

std::vector<BlobRef> list_added_blobs(const std::optional<Chunk>& old_chunk, const Chunk& new_chunk) {
  const auto get_id = [](const SizedBlob& sized) { return sized.blob.blob_id; };
  const std::vector<SizedBlob> old_blobs = old_chunk ? list_blobs(*old_chunk) : std::vector<SizedBlob>();
  std::vector<BlobRef> blobs;
  for (const SizedBlob& sized : list_blobs(new_chunk)) {
    if (!std::ranges::binary_search(old_blobs, get_id(sized), {}, get_id)) blobs.push_back(sized.blob);
  }
  return blobs;
}

bool is_applicable(const LayoutChange& change, const InodeContents& contents, bool follows_rollback) {
  return change.content_sequence == contents.content_sequence &&
         change.layout.data_generation == contents.layout.data_generation &&
         (follows_rollback || change.layout.layout_version > contents.layout.layout_version);
}

// True if `change` was made from the layout of `contents`.
bool is_successor(const LayoutChange& change, const InodeContents& contents) {
  return change.previous_id == contents.layout_change_id &&
         change.previous_layout_version == contents.layout.layout_version;
}

bool has_all_chunks(const LayoutChange& change) {
  return change.chunks.size() == change.layout.chunk_counts.total && !change.layout.is_receiving_chunks;
}

void replace_layout(FileEdit& edit, InodeContents& contents, LayoutChange change) {
  if (has_all_chunks(change)) {
    for (const Chunk& chunk : edit.scan_chunks(0, kEndChunkIndex, SIZE_MAX)) {
      if (!std::ranges::binary_search(change.chunks, chunk.index, {}, &Chunk::index))
        change.erased_chunk_indexes.push_back(chunk.index);
    }
  }
  for (const ChunkIndex index : change.erased_chunk_indexes) {
    if (const std::optional<Chunk> old_chunk = edit.load_chunk(index))
      edit.replace_chunk(&*old_chunk, nullptr);
  }
  for (const Chunk& chunk : change.chunks) {
    const std::optional<Chunk> old_chunk = edit.load_chunk(chunk.index);
    edit.replace_chunk(old_chunk ? &*old_chunk : nullptr, &chunk);
  }
  contents.layout = std::move(change.layout);
  contents.layout_change_id = change.id;
}

// The counters of change.layout do not describe the file's other chunks, so the editor derives them.
void merge_chunks(FileEdit& edit, InodeContents& contents, const LayoutChange& change) {
  edit.get_editor().merge_layout(change.layout, change.chunks);
  diverge_from_change_log(contents, change.layout.layout_version);
}

void apply_change(FileState& state, LayoutChange change) {
  const BackgroundTransaction transaction(state.leadership);
  std::optional<Inode> inode = state.find_file(*transaction, change.inode_id);
  if (!inode) return;
  FileEdit edit(state, *transaction, *inode);
  std::vector<BlobRef> added_blobs;
  for (const Chunk& chunk : change.chunks)
    std::ranges::copy(list_added_blobs(edit.load_chunk(chunk.index), chunk), std::back_inserter(added_blobs));
  // The change may be from after another restore, and name a blob that this backup has in a split-off file.
  for (const BlobRef& blob : added_blobs) {
    if (state.grants.is_blob_live(*transaction, blob.blob_id)) return;
  }

  RIDGE_RECORD_BRANCH("layout change replayed");
  for (const BlobRef& blob : added_blobs) {
    state.grants.mark_live_in_closed_grant(*transaction, blob.blob_id);
    state.chunks.add_unattached_blob(blob);
  }
  if (is_successor(change, inode->contents) || has_all_chunks(change))
    replace_layout(edit, inode->contents, std::move(change));
  else
    merge_chunks(edit, inode->contents, change);
  edit.send_released_chunks();
  // They are left to garbage collection, because a newer backup may have them in a split-off file.
  std::vector<BlobId> dropped_ids;
  for (const DroppedBlob& blob : state.chunks.take_dropped_blobs()) dropped_ids.push_back(blob.blob_id);
  state.grants.mark_deleted(*transaction, dropped_ids);
  edit.finish_and_store();
}

// Asks the targets, and returns the indexes of the chunks that have bytes without a source.
Task<absl::btree_set<ChunkIndex>> find_unreadable_chunks(FileState& state, std::vector<Chunk> chunks) {
  std::vector<BlobRef> blobs;
  for (const Chunk& chunk : chunks) {
    for (const SizedBlob& sized : list_blobs(chunk)) {
      if (is_blob_available({.target_id = sized.blob.target_id}, state.shard.get_map()))
        blobs.push_back(sized.blob);
    }
  }
  const BlobCheck check = co_await check_blobs(state.connection, blobs);
  absl::btree_set<ChunkIndex> indexes;
  for (Chunk& chunk : chunks) {
    visit_blobs(chunk, [&](BlobRef& blob) {
      blob.is_missing = blob == kUnsavedBlob || check.missing_blob_ids.contains(blob.blob_id);
    });
    if (!find_lost_ranges(chunk, state.shard.get_map()).empty()) indexes.insert(chunk.index);
  }
  co_return indexes;
}

}  // namespace

Task<> replay_layout_change(FileState& state, LayoutChange change, bool follows_rollback) {
  std::optional<Inode> inode = state.find_file(*BackgroundTransaction(state.leadership), change.inode_id);
  if (!inode || !is_applicable(change, inode->contents, follows_rollback)) co_return;
  // After another restore, the file may have kept the mirror that this backup is splitting off.
  const ChunkTransfer* transfer = state.transfers.find_transfer(change.inode_id);
  if (transfer != nullptr && find_mirror(change.layout, transfer->split_mirror_id) != nullptr) co_return;
  if (inode->contents.layout.is_receiving_chunks) {
    co_await finish_transfer(state, change.inode_id);
    inode = state.find_file(*BackgroundTransaction(state.leadership), change.inode_id);
    // The transfer from a quarantined source stays unfinished.
    if (!inode || inode->contents.layout.is_receiving_chunks) co_return;
  }
  if (!is_successor(change, inode->contents)) {
    // It may be from an earlier restore that could not read the whole log, and so name blobs that are long
    // deleted.
    std::vector<Chunk> old_chunks;
    absl::btree_set<ChunkIndex> kept_indexes = co_await find_unreadable_chunks(state, change.chunks);
    for (const ChunkIndex index : kept_indexes) {
      if (auto chunk = state.chunks.load_chunk(*BackgroundTransaction(state.leadership), *inode, index))
        old_chunks.push_back(std::move(*chunk));
    }
    const absl::btree_set<ChunkIndex> unreadable_indexes =
        co_await find_unreadable_chunks(state, std::move(old_chunks));
    for (const ChunkIndex index : unreadable_indexes) kept_indexes.erase(index);
    // If neither layout is readable, only the successors of a whole change can be.
    if (unreadable_indexes.empty() || !has_all_chunks(change))
      std::erase_if(change.chunks, [&](const Chunk& chunk) { return kept_indexes.contains(chunk.index); });
  }
  apply_change(state, std::move(change));
}

}  // namespace ridge
