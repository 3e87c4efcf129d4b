#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <deque>
#include <functional>
#include <memory>
#include <vector>

#include "client/client_context.h"
#include "client/extent_buffer.h"
#include "client/open_file.h"
#include "client/save_check.h"
#include "client/unsynced_ranges.h"
#include "protocol/failed_save_messages.h"
#include "protocol/file_messages.h"

namespace ridge {

// The uncommitted changes of one inode, shared by its handles.
//
// A write goes to an open buffer: one for each chunk, or a single one for appends. Sealing a buffer puts it
// in a queue and starts storing its blobs. One background task commits the queue in order, so no caller's
// cancellation can lose or reorder a change. Buffers are sealed in groups that fit in one commit, so the
// committed contents are always the result of a prefix of the writes.
class FileWriter : public std::enable_shared_from_this<FileWriter> {
 public:
  // The part of a handle that the writer needs.
  struct Caller {
    Credentials credentials;
    uint64_t id = 0;
    uint64_t initial_failure_count = 0;  // `failure_count_` when the handle was opened.
    LockFences::UserIds user_ids;        // Those of add_caller_user().
    bool is_of_mount = false;            // See OpenFile::mark_as_mount_handle().
  };

  // What a read must put on top of the committed contents.
  struct Overlay {
    std::vector<BufferedExtent> extents;  // Oldest first.
    uint64_t end_offset = 0;              // Of all buffered bytes, also those outside the range.
    uint64_t barrier_sequence = 0;
    // Set if it includes buffered appends. It is then valid only on committed contents of this size.
    std::optional<uint64_t> append_offset;
  };

  // Returns the inode's writer, which it creates if there is none.
  static std::shared_ptr<FileWriter> attach_file(ClientContext& context, const Attributes& attributes,
                                                 const FileLayout& layout);
  FileWriter(ClientContext& context, const Attributes& attributes, const FileLayout& layout);
  FileWriter(const FileWriter&) = delete;
  ~FileWriter();

  // A failed save is reported by the later calls of each caller that wrote some of its bytes. If one of them
  // is removed first, the file is flagged (FileLayout::failed_save). A write-back does not say which mapping
  // was stored into, so any caller with `is_read_write` can report failed stores. They make the file
  // unreadable if none does. Removing a caller again has no effect.
  Caller add_caller(Credentials credentials, bool is_read_write);
  void remove_caller(const Caller& caller);
  // Returns an error if a page read of `range` would undo stores in a mapping whose user may not know that.
  Status check_discarded_stores(ByteRange range) const;
  void accept_discarded_stores(const Caller& caller);
  // True if bytes of `caller` were discarded, and none of its calls has returned the error yet.
  bool has_unreported_failure(const Caller& caller) const;
  uint64_t get_failure_count() const { return failure_count_; }
  // Returns the last failed save since the caller was added. That of a mount must have lost bytes.
  Status check_failure(const Caller& caller) const;
  // The same, and the failure counts as reported. It also consumes the caller's `release_notice_ids_`.
  Status report_failure(const Caller& caller);
  // The caller has received the error of a SyncKind::kSync, so the next one fails only for its own bytes.
  void record_sync_error(const Caller& caller);
  // Returns an error if `range` has discarded bytes, and `caller` can have no other notice of that.
  Status check_unsaved_range(const Caller& caller, ByteRange range) const;
  // Queues the change that flags the file, if `caller` has an unreported failure.
  void flag_unreported_failure(const Caller& caller);
  // The same as if all callers had been removed.
  void flag_unreported_failures();
  // True once any writer of this process has discarded its buffers. Async-signal-safe.
  static bool has_any_failed();

  // Returns the users whose changes may be unsaved or hidden by other mounts' caches.
  const LockFences::UserIds& get_writer_user_ids() const { return writer_user_ids_; }
  // The same, but empty if all changes are saved.
  LockFences::UserIds list_unsaved_user_ids() const {
    return has_unsaved_changes() ? writer_user_ids_ : LockFences::UserIds();
  }
  // Returns the users that may have stored into a mapping.
  const LockFences::UserIds& get_mapping_user_ids() const { return mapping_user_ids_; }
  // `user_id` writes through the handle, whatever its credentials are.
  void add_caller_user(Caller& caller, uint32_t user_id);
  bool has_caller(uint32_t user_id) const;

  Task<> wait_for_buffer_space(uint32_t user_id);
  Task<Status> write(const Caller& caller, uint64_t offset, ByteChain data, WriteSource source);
  Task<Status> append(const Caller& caller, ByteChain data, WriteSource source, bool is_continued);
  void write_truncated_stores(const Caller& caller, uint64_t offset, const ByteChain& data,
                              const RangeList& ranges);
  // Call it after a write under a quota. The GrowthLedger then has the buffered growth until that is saved.
  void record_growth() { growth_.set_byte_count(get_projected_size() - attributes_.size); }
  void record_dirty_pages(ByteRange range);
  bool is_append_incomplete() const { return open_append_ && get_time() < incomplete_append_.deadline; }
  Task<Result<Attributes>> set_attributes(Credentials credentials, AttributeChange change);
  Task<Result<Attributes>> punch_hole(Credentials credentials, ByteRange range);
  // O_TRUNC. Each call needs one call of end_truncation(), whatever its result.
  Task<Result<Attributes>> begin_truncation(Credentials credentials);
  // The same for a truncation that the open has made.
  void record_truncation() { ++truncating_handle_count_; }
  void end_truncation(const Credentials& credentials);

  // Range leases, in file_writer_leases.cc. Unleased changes can wait for other mounts' leases. So they
  // follow all leased changes in the queue, and the answer to a recall waits for no other mount.
  void set_lease_incarnation(uint64_t incarnation) { lease_incarnation_ = incarnation; }
  bool has_unleased_changes() const;
  bool has_open_leased_append() const { return open_append_ && open_lease_incarnation_ != 0; }
  bool has_leased_writes() const;
  Task<> flush_leased_writes();

  void seal_buffers();
  // Waits until every earlier change is committed or has failed.
  Task<> flush();
  // The same, and waits until the other mounts' caches show the changes. It keeps `self`, this writer.
  Task<> publish_changes(std::shared_ptr<FileWriter> self);
  // Returns once no other client's cache hides a committed change.
  Task<Status> wait_for_invalidation();
  // With `is_reported`, a failed save in the result counts as reported.
  Task<Status> sync(const Caller& caller, bool is_reported, SyncCall call);

  // It waits for the changes in flight. It commits the buffered appends unless `caller` wrote all of them,
  // because only the commit fixes their offset, on which a reader that follows the file depends.
  Task<Overlay> get_overlay(const Caller& caller, ByteRange range);
  // The same without `end_offset`, for a `range` that does not pass the end of the file. Returns nullopt
  // instead of waiting.
  std::optional<Overlay> find_overlay(ByteRange range) const;
  // False if a change that an overlay cannot express was made since.
  bool is_overlay_valid(const Overlay& overlay) const {
    return overlay.barrier_sequence == barrier_sequence_;
  }
  // Also remembers `attributes`, if they are the newest.
  void apply_buffered_writes(Attributes& attributes);
  // A reply has a generation below that of get_committed_attributes() if it raced with a commit, or if a
  // restore from a backup or an override has discarded that commit. In that case this replaces them.
  // It returns an error if the shard does not answer which of the two happened.
  Task<Status> detect_rollback(const Attributes& observed_attributes);
  // It includes detect_rollback().
  Task<Status> wait_for_concurrent_commit(const Attributes& attributes);
  const Attributes& get_committed_attributes() const { return attributes_; }
  Generation get_written_generation() const { return written_generation_; }
  // A read has returned bytes of `generation`.
  void record_read(Generation generation) { read_generation_ = std::max(read_generation_, generation); }
  const std::shared_ptr<const FileLayout>& get_layout() const { return layout_; }

 private:
  static constexpr uint64_t kMappingCallerId = 0;             // Of all bytes with WriteSource::kMapping.
  static constexpr uint64_t kDirtyPageCallerId = UINT64_MAX;  // Of those of record_dirty_pages().

  struct Change;
  using Operation = std::function<Task<Result<ChangeContentsReply>>()>;
  using OperationResult = SharedResult<Result<Attributes>>;
  // The end of `open_append_`, while that waits for another part of the same call.
  struct IncompleteAppend {
    TimePoint deadline = TimePoint::min();
    uint64_t size = 0;
    Caller caller;
  };
  // The failed saves that some caller has not reported.
  struct UnreportedFailure {
    bool is_pending() const { return !writer_ids.empty() || store_flag != FailedSave::kNone; }

    Credentials credentials;
    std::optional<Generation> generation;  // See FlagFailedSaveRequest.
    Generation store_generation = 0;       // No discarded store went into a page of a later one.
    bool has_discarded_calls = false;      // Not only stores were discarded.
    RangeList ranges;                      // The discarded bytes. Appends have their assumed offsets.
    absl::btree_set<uint64_t> writer_ids;  // Each of these callers must report it.
    // One of these callers must report it. Empty unless it discarded stores.
    absl::btree_set<uint64_t> store_reporter_ids;
    absl::btree_set<uint64_t>
        later_caller_ids;              // They were added since. The next SyncKind::kSync of each fails.
    bool has_unfenced_stores = false;  // Some stores failed for another reason than a lost lock.
    FailedSave store_flag = FailedSave::kNone;   // For the case that none does.
    FailedSave queued_flag = FailedSave::kNone;  // The highest that needs no further request.
  };

  std::unique_ptr<Change> create_buffer(const Credentials& credentials,
                                        std::optional<ChunkIndex> chunk_index);
  bool has_unsaved_changes() const { return !queue_.empty() || !open_chunks_.empty() || open_append_; }
  // Call it before the change enters a buffer or the queue.
  void record_writer(uint32_t user_id);
  void seal_idle_buffers();
  void seal_for_budget();
  Task<> wait_for_complete_append();
  // Runs `action` as if an incomplete append had not begun, so that its changes do not divide that append.
  void run_before_incomplete_append(absl::FunctionRef<void()> action);
  // `data` lies within one chunk.
  void buffer_write(const Caller& caller, uint64_t offset, const ByteChain& data, WriteSource source);
  void add_to_buffer(const Caller& caller, Change& change, uint64_t offset, const ByteChain& data,
                     WriteSource source = WriteSource::kCall);
  void seal_buffer(Change& change);
  std::shared_ptr<OperationResult> enqueue_operation(Operation operation);
  Task<Result<Attributes>> run_in_order(uint32_t user_id, Operation operation);
  Task<> wait_for_sequence(uint64_t sequence);
  // Fills the empty `extents`. Returns the sequence of the first queued change among them, or UINT64_MAX.
  uint64_t collect_extents(ByteRange range, std::vector<BufferedExtent>& extents) const;
  uint64_t get_buffered_end_offset() const;
  uint64_t get_projected_size() const;

  // The background task, in file_writer_commit.cc.
  void wake_committer();
  Task<> run_committer(std::shared_ptr<FileWriter> self);
  Task<> run_first_operation();
  // The operation that precedes the changes with `needs_size_check`. It removes their bytes beyond the file's
  // size.
  Task<Result<ChangeContentsReply>> run_size_check();
  void start_storing(Change& change);
  Task<> store_blobs(Change& change);
  Task<size_t> wait_for_batch();
  Task<Status> commit_batch(size_t change_count);
  Task<Status> prepare_retry(size_t change_count, Error error);
  void record_reply(ChangeContentsReply reply);
  // The queue's requests must not wait for other mounts to drop their pages: that may wait for those mounts'
  // queues, which may be waiting for this mount.
  static RequestHeader make_header(Credentials credentials) {
    return {.credentials = std::move(credentials), .defers_invalidation_wait = true};
  }
  // Waits until no other mount caches contents from before the finished commits.

  // The confirmation of committed bytes, in file_writer_sync.cc.
  // The commit of `change` has produced `generation`.
  void record_unsynced_ranges(const Change& change, Generation generation);
  void record_restores(std::span<const DiscardedGenerations> restores);
  // Call it after a truncation or a hole punch of `range`.
  void remove_unsynced_range(ByteRange range);
  // Returns an error if a restore has undone bytes that `call` covers.
  Status check_undone_ranges(const Caller& caller, SyncCall call) const;
  Task<Status> synchronize_mirrors(Credentials credentials);
  // Returns the keys of `unsynced_ranges_` that a sync of `caller` answers for.
  absl::InlinedVector<uint64_t, 3> list_synced_writers(const Caller& caller) const;
  // Returns nullopt if the receipts and replies since the start of `call` confirm all that it covers.
  std::optional<SaveCheck> plan_save_check(const Caller& caller, SyncCall call) const;
  Task<Status> confirm_commits(const Caller& caller, SyncCall call);

  // Call it before a buffer is selected. It seals the open buffers if they have another lease than `source`.
  void select_lease(WriteSource source);

  // Failed saves, in file_writer_failure.cc.
  Task<> discard_buffers(Error error);
  // check_failure() for a call that returns the result to the application.
  Status return_failure(const Caller& caller);
  // Returns the failed save that a sync of `caller` must return, although it may have lost no bytes.
  Status check_failure_notice(const Caller& caller, bool is_reported, SyncKind kind);
  // Returns the last failure, unless buffered writes replace all of `ranges`, which lie in `range`.
  Status check_ranges_are_replaced(RangeList ranges, ByteRange range) const;
  void record_discarded_change(const Change& change);
  void flag_removed_callers();
  void queue_flag(FailedSave failed_save);
  // Call it for the `ranges` that a commit of this writer has replaced.
  void supersede_discarded_ranges(const RangeList& ranges);
  Task<Result<ChangeContentsReply>> run_truncation(Operation operation);
  Task<Result<ChangeContentsReply>> run_hole_punch(Operation operation, ByteRange range);
  Task<Result<ChangeContentsReply>> send_flag(FlagFailedSaveRequest request);
  // Until the shard has this request, it retains the contents from before O_TRUNC instead of later ones.
  Task<Result<ChangeContentsReply>> send_truncation_end(Credentials credentials);
  Task<> resend_truncation_end(std::shared_ptr<FileWriter> self, Credentials credentials);
  Task<> resend_flag(std::shared_ptr<FileWriter> self, FlagFailedSaveRequest request);

  ClientContext& context_;
  const InodeId inode_id_;
  Attributes attributes_;                         // The newest seen. They never include the commit in flight.
  std::shared_ptr<const FileLayout> layout_;      // The newest seen. It decides the shape of new blobs.
  WallTime last_write_time_;                      // It rises with each write.
  std::optional<ChunkIndex> last_written_index_;  // Absent after an append.

  // At most one of these two is not empty.
  absl::btree_map<ChunkIndex, std::unique_ptr<Change>> open_chunks_;
  std::unique_ptr<Change> open_append_;
  IncompleteAppend incomplete_append_;
  Condition append_completed_;
  size_t open_extent_count_ = 0;  // Of `open_chunks_`, unless that is empty.
  TimePoint write_back_deadline_ = TimePoint::max();
  std::deque<std::unique_ptr<Change>> queue_;
  GrowthLedger::Account growth_{context_.growth_ledger, this};

  // Changes are numbered from 1 as they enter the queue. Each of these is the number of the last one that:
  uint64_t queued_sequence_ = 0;   // entered the queue;
  uint64_t sent_sequence_ = 0;     // was sent to the shard;
  uint64_t barrier_sequence_ = 0;  // is not a write at a known offset;
  uint64_t flushed_sequence_ = 0;  // a flush() waits for.

  bool is_size_check_queued_ = false;  // The last run_size_check() has not started.

  const Generation initial_generation_ = attributes_.data_generation;
  Generation written_generation_ = 0;       // Of this writer's last commit.
  Generation read_generation_ = 0;          // The highest of record_read().
  Generation synchronized_generation_ = 0;  // Known to be on all mirrors.
  uint64_t recall_count_ = 0;               // Of the changes whose reply had `is_invalidation_pending`.
  uint64_t finished_recall_count_ = 0;
  UnsyncedRanges unchecked_ranges_;           // Of all callers, since the last successful sync of any kind.
  Generation last_unsynced_generation_ = 0;   // Of the last commit with bytes.
  TimePoint intact_time_ = TimePoint::min();  // When the last commit was sent whose reply had `is_intact`.
  uint32_t truncating_handle_count_ = 0;
  uint32_t throttled_write_count_ = 0;  // The calls that wait for buffer space.
  bool has_throttled_write_ = false;    // One has waited since the last write-back check.

  uint64_t last_caller_id_ = 0;
  absl::btree_map<uint64_t, uint32_t> caller_ids_;  // With the user that opened each.
  LockFences::UserIds writer_user_ids_;
  LockFences::UserIds mapping_user_ids_;
  // By caller id, since its last SyncKind::kSync. All of `read_write_caller_ids_` share those of
  // kMappingCallerId and kDirtyPageCallerId.
  absl::btree_map<uint64_t, UnsyncedRanges> unsynced_ranges_;
  absl::btree_set<uint64_t> read_write_caller_ids_;
  // The discarded bytes of kMappingCallerId, until each caller with O_RDWR is removed or has accepted that.
  RangeList discarded_store_ranges_;
  absl::btree_set<uint64_t> uninformed_caller_ids_;
  uint64_t failure_count_ = 0;
  Error last_failure_;
  absl::btree_set<uint64_t> failed_caller_ids_;  // Their bytes were discarded, so all later calls fail.
  // The callers that existed at a failure, until their next SyncKind::kSync, as on a local file system.
  absl::btree_set<uint64_t> sync_notice_ids_;
  // The same until their next unlock, or until the writers have reported the failure. It also fails a close.
  absl::btree_set<uint64_t> release_notice_ids_;
  UnreportedFailure unreported_;

  uint64_t lease_incarnation_ = 0;
  uint64_t open_lease_incarnation_ = 0;  // Of all open buffers.
  ContentVersion lease_version_;         // For the next leased commit.

  bool is_committer_running_ = false;
  bool is_commit_in_flight_ = false;
  Condition work_available_;
  Condition changes_finished_;
};

}  // namespace ridge
