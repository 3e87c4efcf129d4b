#include "meta/files/file_edit.h"

#include <sys/stat.h>

#include <cmath>

#include "base/simulation_hooks.h"

namespace ridge {
namespace {

constexpr size_t kInlineErasedChunkCount = RIDGE_STEP_SIZE(32);
constexpr size_t kMaxWholeFileChunkCount = RIDGE_STEP_SIZE(64) - 1;
constexpr size_t kMaxWholeOldFileChunkCount = RIDGE_STEP_SIZE(4096) - 1;
constexpr size_t kMaxWholeFileBytes = 4 * kStepRecordBytes;

void record_duration(DurationHistogram& histogram, Duration duration) {
  const double duration_ms = std::max(1.0, 1000 * to_seconds(duration));
  const auto bucket =
      static_cast<size_t>(std::ceil(std::log2(duration_ms) * DurationHistogram::kBucketsPerDoubling));
  if (bucket >= histogram.counts.size()) histogram.counts.resize(bucket + 1);
  ++histogram.counts[bucket];
}

// The waits ignore the section kLost, so the present flags decide, whatever a pass has found earlier. Each
// lost chunk needs repair.
bool can_park_as_lost(const FileLayout& layout) {
  const ChunkCounts& counts = layout.chunk_counts;
  return (counts.lost > 0 && counts.needing_repair == counts.lost) ||
         RIDGE_IS_BUG_PLANTED("lost-verdict-outlives-pass");
}

// Stores the released copies as chunks of a destination whose inode is damaged, so that their blobs stay
// until it is removed. They lie beyond its own chunks, which a replacement cannot edit without the layout.
void set_aside_chunks(FileState& state, Transaction& transaction, const ChunkTransfer& transfer,
                      std::vector<Chunk> chunks) {
  for (Chunk& chunk : chunks) {
    if (transfer.split_mirror_id != MirrorId{}) {
      const ChunkCopy copy = *find_copy(chunk, transfer.split_mirror_id);
      chunk = {.index = chunk.index, .generation = copy.generation, .copies = {copy}};
    }
    chunk.flags = {};
    chunk.index |= kEndChunkIndex / 2;
    // The replay of a change log can release a copy twice.
    if (!state.chunks.scan_later_chunks(transaction, transfer.destination_id, chunk.index, chunk.index + 1, 1)
             .chunks.empty())
      continue;
    state.chunks.replace_chunk(transaction, transfer.destination_id, nullptr, &chunk);
  }
}

}  // namespace

void diverge_from_change_log(InodeContents& contents, uint64_t layout_version) {
  contents.layout.layout_version = layout_version;
  contents.layout_change_id = get_runtime().get_random()() | 1;
}

FileEdit::FileEdit(FileState& state, Transaction& transaction, Inode& inode)
    : state_(state),
      transaction_(transaction),
      inode_(inode),
      editor_(inode.contents.layout, *this, state.map_tracker.update_map(transaction)),
      old_counts_(inode.contents.layout.mirrors.empty() ? FileCounts() : count_file(inode)),
      old_layout_version_(inode.contents.layout.layout_version),
      old_data_generation_(inode.contents.layout.data_generation),
      old_truncating_session_id_(inode.contents.layout.truncating_session_id) {
  if (state.resyncing_inode_ids.contains(inode.id)) editor_.mark_resync_running();
  editor_.set_minimum_version(state.totals.get_minimum_version(inode.id));
}

FileEdit::FileEdit(FileState& state, Transaction& transaction, Inode& inode, const ChangePermit& permit)
    : FileEdit(state, transaction, inode) {
  RIDGE_ASSERT(&permit.get_inode() == &inode);
  permit_ = &permit;
}

Status FileEdit::apply_write(FileWrite write) {
  return editor_.apply_write(std::move(write), [this](uint64_t size) { return permit_->check_size(size); });
}

Status FileEdit::truncate(uint64_t size) {
  if (size <= kMaxFileSize) RIDGE_TRY(permit_->check_size(size));  // The editor refuses a larger size.
  return editor_.truncate(size);
}

Status FileEdit::begin_replacement(const FileLayout& staging_layout) {
  RIDGE_TRY(permit_->check_size(staging_layout.size));
  return editor_.begin_replacement(staging_layout);
}

std::optional<Chunk> FileEdit::load_chunk(ChunkIndex index) {
  return state_.chunks.load_chunk(transaction_, inode_, index);
}

std::vector<Chunk> FileEdit::scan_chunks(ChunkIndex first_index, ChunkIndex end_index, size_t limit) {
  return state_.chunks.scan_chunks(transaction_, inode_, first_index, end_index, limit).chunks;
}

void FileEdit::replace_chunk(const Chunk* old_chunk, const Chunk* new_chunk) {
  state_.chunks.replace_chunk(transaction_, inode_.id, old_chunk, new_chunk);
  const ChunkTransfer* transfer = state_.transfers.find_transfer(inode_.id);
  if (transfer != nullptr && old_chunk != nullptr && transfer->releases_copy(*old_chunk, new_chunk))
    released_chunks_.push_back(*old_chunk);
  if (new_chunk != nullptr) {
    for (auto [entry, end] = state_.blob_recorders.equal_range(inode_.id); entry != end; ++entry)
      entry->second->add_chunk(*new_chunk);
  }
  if (state_.changes.should_log_layout(inode_.contents))
    logged_chunk_indexes_.insert((new_chunk != nullptr ? new_chunk : old_chunk)->index);
  if (new_chunk != nullptr && new_chunk->index == 0) inode_.contents.first_chunk = *new_chunk;
  if (new_chunk == nullptr && old_chunk->index == 0) inode_.contents.first_chunk.reset();
}

std::optional<QueueEntry> FileEdit::make_queue_entry(const QueueUpdate& update) {
  const FileLayout& layout = inode_.contents.layout;
  const std::optional<QueueClass> queue_class = get_queue_class(layout);
  if (!queue_class) return std::nullopt;
  QueueSection section =
      *queue_class == QueueClass::kExposed ? QueueSection::kExposed : QueueSection::kRedundant;
  if (update.parked_section && (update.parked_section != QueueSection::kLost || can_park_as_lost(layout)))
    section = *update.parked_section;
  if (!inode_.contents.queue_entry) {
    const uint64_t timestamp = state_.queue.take_timestamp();
    return QueueEntry{section, timestamp, timestamp};
  }
  QueueEntry entry = *inode_.contents.queue_entry;
  // While resync is paused, the scheduler has passed the files that had no other work.
  const bool needs_revisit = state_.is_resync_paused() && has_changed_layout() &&
                             (layout.chunk_counts.needing_repair > 0 || !layout.sweeps.empty());
  if (std::exchange(entry.section, section) != section || update.should_move_to_end || needs_revisit) {
    entry.position = state_.queue.take_timestamp();
  }
  entry.pending_since = std::max(entry.pending_since, update.pending_since);
  return entry;
}

uint64_t FileEdit::log_change() {
  InodeContents& contents = inode_.contents;
  if (old_layout_version_ == 0 || contents.layout.data_generation != old_data_generation_) {
    contents.content_sequence = state_.changes.get_content_sequence();
    contents.layout_change_id = 0;
    return 0;
  }
  if (!has_changed_layout() || !state_.changes.should_log_layout(contents) ||
      RIDGE_IS_BUG_PLANTED("layout-change-not-logged"))
    return 0;
  // The first change of a small file has all chunks, so it also applies to another layout of the same
  // contents. Contents without a sequence number may be in a backup of format version 1, whose later layouts
  // were not logged.
  const size_t max_chunk_count =
      contents.content_sequence == 0 ? kMaxWholeOldFileChunkCount : kMaxWholeFileChunkCount;
  if (contents.layout_change_id == 0 && contents.layout.chunk_counts.total <= max_chunk_count) {
    for (const Chunk& chunk :
         state_.chunks
             .scan_chunks(transaction_, inode_, 0, kEndChunkIndex, max_chunk_count, kMaxWholeFileBytes)
             .chunks)
      logged_chunk_indexes_.insert(chunk.index);
  }
  LayoutChange change{.inode_id = inode_.id,
                      .content_sequence = contents.content_sequence,
                      .previous_id = contents.layout_change_id,
                      .id = get_runtime().get_random()() | 1,
                      .previous_layout_version = old_layout_version_,
                      .layout = contents.layout};
  contents.layout_change_id = change.id;
  for (const ChunkIndex index : logged_chunk_indexes_) {
    if (std::optional<Chunk> chunk = load_chunk(index))
      change.chunks.push_back(std::move(*chunk));
    else
      change.erased_chunk_indexes.push_back(index);
  }
  return state_.changes.add_layout_change(std::move(change));
}

void FileEdit::update_derived_state(const FileCounts& new_counts, SessionId truncating_session_id,
                                    bool has_failed_save) {
  ++state_.get_edit_count(inode_.id);
  state_.watches.notify_watches(inode_.id);
  if (new_counts != old_counts_) {
    FileCounts change = new_counts;
    add_file_counts(change, old_counts_, -1);
    state_.totals.add_counts(inode_.id, change);
  }
  if (has_failed_save && !had_failed_save_) transaction_.put(make_key(FileKey::kFailedSave, inode_.id), {});
  if (!has_failed_save && had_failed_save_) transaction_.erase(make_key(FileKey::kFailedSave, inode_.id));
  if (truncating_session_id == old_truncating_session_id_) return;
  if (old_truncating_session_id_ != SessionId{}) {
    transaction_.erase(make_key(FileKey::kTruncatedFile, old_truncating_session_id_, inode_.id));
  }
  if (truncating_session_id != SessionId{}) {
    transaction_.put(make_key(FileKey::kTruncatedFile, truncating_session_id, inode_.id), {});
  }
}

void FileEdit::record_exposure(Duration duration) { record_duration(state_.statistics.exposure, duration); }

bool FileEdit::finish(const QueueUpdate& update) {
  InodeContents& contents = inode_.contents;
  contents.save_history = {};
  // A new file has no layout before the edit.
  if (contents.layout.data_generation != old_data_generation_ && old_layout_version_ != 0) {
    RIDGE_ASSERT(permit_ != nullptr);
    // The caller may still clear the set-id bits.
    const bool keeps_attributes = contents.layout.size == old_size_ && inode_.mode == old_mode_ &&
                                  (inode_.mode & (S_ISUID | S_ISGID)) == 0;
    state_.shard.get_leases().recall_content_leases(
        inode_.id, keeps_attributes ? ContentChange::kBytes : ContentChange::kAttributes);
  }
  for (auto* snapshot : {&contents.layout.retained_snapshot, &contents.layout.candidate_snapshot}) {
    if (*snapshot && (*snapshot)->generation >= old_data_generation_)
      (*snapshot)->end_time = get_runtime().get_wall_time();
  }
  // The removal of a mirror has visited every record once no such sweep is left.
  send_released_chunks(/*is_last=*/!has_sweep(contents.layout, Sweep::Kind::kRecheck));
  state_.drop_blobs(transaction_, log_change(),
                    contents.layout.data_generation < state_.totals.get().minimum_version);
  return update_queue_and_counts(update) || has_changed_layout();
}

bool FileEdit::update_queue_and_counts(const QueueUpdate& update) {
  InodeContents& contents = inode_.contents;
  const std::optional<QueueEntry> old_entry = contents.queue_entry;
  state_.queue.set_entry(transaction_, inode_.id, contents.queue_entry, make_queue_entry(update));
  const FileCounts counts = count_file(inode_);
  if (old_entry && counts.stale_file_count < old_counts_.stale_file_count) {
    record_exposure(state_.queue.get_age(old_entry->pending_since));
  }
  update_derived_state(counts, contents.layout.truncating_session_id,
                       contents.layout.failed_save != FailedSave::kNone);
  return contents.queue_entry != old_entry;
}

void FileEdit::send_released_chunks(bool is_last) {
  send_chunks(state_, transaction_, inode_.id, std::exchange(released_chunks_, {}), is_last);
}

void FileEdit::send_chunks(FileState& state, Transaction& transaction, InodeId source_id,
                           std::vector<Chunk> chunks, bool is_last) {
  const ChunkTransfer* transfer = state.transfers.find_transfer(source_id);
  if (transfer == nullptr) return;
  std::erase_if(chunks, [&](const Chunk& chunk) { return !transfer->releases_copy(chunk, nullptr); });
  if (chunks.empty() && !is_last) return;
  // If the destination was deleted, the blobs are dropped.
  if (Result<Inode> destination = state.shard.get_inodes().load(transaction, transfer->destination_id)) {
    FileEdit edit(state, transaction, *destination);
    edit.editor_.receive_chunks(*transfer, std::move(chunks), is_last);
    // A restored shard repeats the transfer, so the change log does not need this edit.
    edit.update_queue_and_counts({});
    if (state.changes.get_state().needs_replay)
      diverge_from_change_log(destination->contents, edit.old_layout_version_);
    state.shard.get_inodes().store_layout(transaction, *destination);
    // The blobs may have moved to a group that the present pass has already visited.
    state.map_tracker.repeat_verification(transaction, state.map_tracker.get_pass().verified_target_ids);
  } else if (destination.has_error_code(ErrorCode::kCorrupt)) {
    set_aside_chunks(state, transaction, *transfer, std::move(chunks));
  }
  if (is_last) state.transfers.end_transfer(transaction, source_id);
}

void FileEdit::finish_and_store(const QueueUpdate& update) {
  if (!finish(update)) return;
  if (inode_.contents.layout.data_generation == old_data_generation_)
    state_.shard.get_inodes().store_layout(transaction_, inode_);
  else
    state_.shard.get_inodes().store(transaction_, inode_);
}

bool FileEdit::erase_file() {
  const std::vector<Chunk> chunks =
      state_.chunks
          .scan_chunks(transaction_, inode_, 0, kEndChunkIndex, kInlineErasedChunkCount, kStepRecordBytes)
          .chunks;
  for (const Chunk& chunk : chunks) replace_chunk(&chunk, nullptr);
  const bool is_last = chunks.size() == inode_.contents.layout.chunk_counts.total;
  send_released_chunks(is_last);
  state_.queue.set_entry(transaction_, inode_.id, inode_.contents.queue_entry, std::nullopt);
  const bool is_automatic = inode_.is_linkable || inode_.contents.is_deletion_restored;
  state_.drop_blobs(transaction_, 0, is_automatic);
  update_derived_state({}, SessionId{}, /*has_failed_save=*/false);
  if (is_last) return true;
  if (is_automatic) transaction_.put(make_key(FileKey::kDeletedFile, inode_.id), kNeverNamedValue);
  return false;
}

}  // namespace ridge
