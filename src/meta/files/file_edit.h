#pragma once

#include <absl/container/btree_set.h>

#include "layout/editor.h"
#include "meta/files/admission.h"

namespace ridge {

// The value of FileKey::kDeletedFile for an abandoned upload, or a deletion from before a restore.
inline constexpr char kNeverNamedValue[] = "never named";

// How FileEdit::finish() places a file that still needs work. By default it becomes runnable, and keeps its
// position if it was.
struct QueueUpdate {
  std::optional<QueueSection> parked_section;
  uint64_t pending_since = 0;  // Zero keeps the present value.
  bool should_move_to_end = false;
};

// Follows an edit during a replay that the change log does not have. The logged changes above
// `layout_version` still apply, but none as its successor.
void diverge_from_change_log(InodeContents& contents, uint64_t layout_version);

// One change of one file inside a transaction: the editor's ChunkStore, and everything that follows from the
// change. If the editor refused, drop it without finish(). It does not store the inode.
class FileEdit final : public ChunkStore {
 public:
  // An inode without mirrors is a new file. This edit must keep the contents of any other.
  FileEdit(FileState& state, Transaction& transaction, Inode& inode);
  // This edit may change the contents. `permit` is for `inode`, and must outlive the edit.
  FileEdit(FileState& state, Transaction& transaction, Inode& inode, const ChangePermit& permit);

  LayoutEditor& get_editor() { return editor_; }
  // The methods of LayoutEditor that can extend the file, with the check of quotas. They need a permit. A
  // restore is exempt from quotas.
  Status apply_write(FileWrite write);
  Status truncate(uint64_t size);
  Status begin_replacement(const FileLayout& staging_layout);
  bool has_changed_layout() const { return inode_.contents.layout.layout_version != old_layout_version_; }

  // Updates the resync queue, the indexes and the counters. Returns true if the inode must be stored.
  bool finish(const QueueUpdate& update = {});
  // Counts a save that was protected after `duration`. finish() does so for a file that was stale.
  void record_exposure(Duration duration);
  // Stores the inode too.
  void finish_and_store(const QueueUpdate& update = {});
  // Ends the edit by removing the file from the queue and the counters, and dropping its first chunks.
  // Returns false if more chunks remain under their own keys.
  bool erase_file();

  // Gives the destination of the file's ChunkTransfer, if it has one, the copies that the edit has released.
  // finish() and erase_file() call it.
  void send_released_chunks(bool is_last = false);
  // The same for records that the transaction has removed without a FileEdit. Call it before
  // FileState::drop_blobs().
  static void send_chunks(FileState& state, Transaction& transaction, InodeId source_id,
                          std::vector<Chunk> chunks, bool is_last);

  std::optional<Chunk> load_chunk(ChunkIndex index) override;
  std::vector<Chunk> scan_chunks(ChunkIndex first_index, ChunkIndex end_index, size_t limit) override;
  void replace_chunk(const Chunk* old_chunk, const Chunk* new_chunk) override;

 private:
  std::optional<QueueEntry> make_queue_entry(const QueueUpdate& update);
  // Returns true if the queue entry changed.
  bool update_queue_and_counts(const QueueUpdate& update);
  // Returns DroppedBlob::change_sequence for the blobs that the edit dropped.
  uint64_t log_change();
  void update_derived_state(const FileCounts& new_counts, SessionId truncating_session_id,
                            bool has_failed_save);

  FileState& state_;
  Transaction& transaction_;
  Inode& inode_;
  const ChangePermit* permit_ = nullptr;
  LayoutEditor editor_;
  FileCounts old_counts_;
  uint64_t old_layout_version_;
  Generation old_data_generation_;
  SessionId old_truncating_session_id_;
  uint64_t old_size_ = inode_.contents.layout.size;
  uint32_t old_mode_ = inode_.mode;
  bool had_failed_save_ = inode_.contents.layout.failed_save != FailedSave::kNone;
  absl::btree_set<ChunkIndex> logged_chunk_indexes_;
  std::vector<Chunk> released_chunks_;
};

}  // namespace ridge
