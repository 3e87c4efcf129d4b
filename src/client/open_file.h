#pragma once

#include <memory>
#include <optional>

#include "client/client_options.h"
#include "client/growth_ledger.h"

namespace ridge {

enum class SeekTarget : uint8_t { kData, kHole };

// A write or append under a lease does not suspend, so that no recall is answered between the check of the
// lease and the buffering. Call OpenFile::wait_for_buffer_space() before that check.
enum class WriteSource : uint8_t {
  kCall,        // The application gets the result.
  kLeasedCall,  // The same under the range lease of OpenFile::set_lease_incarnation().
  kMapping,     // The kernel writes back a mapped page, so an earlier failed save does not refuse the bytes.
  kLeasedMapping,     // The same under that lease.
  kTruncatedMapping,  // Only for OpenFile::write_truncated_stores().
};

inline constexpr Duration kAppendPartTimeout = 2s;

// The range lease on the whole file that came with an open.
struct OpenLease {
  uint64_t open_number = 0;  // Zero if there is none.
  uint64_t incarnation = 0;
  bool is_new_file = false;
};

// These return kTooLarge past kMaxFileSize and kMaxAppendSize.
Status check_file_range(uint64_t offset, uint64_t size);
Status check_append_size(uint64_t size);

// The call that a sync is for. Each covers the writes of all handles since the last one that succeeded.
enum class SyncKind : uint8_t {
  kSync,      // Also covers the handle's writes since its last successful kSync.
  kClose,     // The same, but it leaves them to the next too: it may be for a child's copy of the descriptor.
  kImplicit,  // An unlock, or a save that the mount begins. It leaves those writes to the next kSync.
};

struct SyncCall {
  SyncKind kind = SyncKind::kSync;
  // Bytes that were stored before this time cost a request to the shard. Set it if the call flushes first.
  TimePoint start_time = get_time();
};

// A handle of a regular file. It keeps the file alive after its last unlink.
//
// Writes are buffered, and become durable and visible to other clients no later than sync() or close(). All
// handles of one inode in one Client share that buffer and read their own writes. If buffered bytes cannot be
// committed, all of them are discarded, and every later write, sync and close of the handles that were open
// at that time returns the error. If a handle ends without having returned it, the file keeps its
// saved bytes and is flagged: `ridge lost list` names it.
//
// Calls may run concurrently, and are safe to cancel: a cancelled change may still take effect, in order.
// The handle must outlive its calls, and must not outlive its Client.
class OpenFile {
 public:
  class Handle;

  explicit OpenFile(std::unique_ptr<Handle> handle);
  OpenFile(OpenFile&& other) noexcept;
  OpenFile& operator=(OpenFile&& other) noexcept;
  // Without close(), buffered bytes are committed in the background, and Client::close() reports a failure.
  ~OpenFile();

  InodeId get_inode_id() const;
  bool is_writable() const;
  OpenLease get_open_lease() const;
  // Returns the newest attributes that the client has seen, with buffered writes applied. Sends nothing.
  Attributes get_cached_attributes() const;
  // The same without buffered writes, so that the size belongs to the generation.
  Attributes get_committed_attributes() const;

  // Returns bytes at least as new as every sync that finished, on any client, before the call. The result is
  // shorter than `size` only at the end of the file.
  Task<Result<ByteChain>> read(uint64_t offset, uint64_t size);
  // For a copy in several calls: returns saved bytes only, all of `generation`, or kConflict if the file has
  // another one. An empty `generation` is set to the present one; `range` must then lie within one chunk.
  Task<Result<ByteChain>> read_generation(ByteRange range, std::optional<uint64_t>& generation);
  // lseek(2) with SEEK_DATA or SEEK_HOLE. Returns nullopt for ENXIO.
  Task<Result<std::optional<uint64_t>>> seek(uint64_t offset, SeekTarget target);

  // Later writes are committed with `credentials`, which decide whether the file keeps its set-id bits.
  void set_writer_credentials(Credentials credentials);
  // The handle's later writes also depend on the locks of `user_id`.
  void add_writer_user(uint32_t user_id);
  // Waits only while the client's write buffer is full. Slices of 16 KiB or more are kept until they are
  // committed, so they should not pin a much larger allocation. Smaller ones are copied before it returns.
  Task<Status> write(uint64_t offset, ByteChain data, WriteSource source = WriteSource::kCall);
  // Writes `ranges` of the mapped pages `data`, which start at `offset`, without extending the file. It omits
  // the bytes beyond the size that the shard has after the earlier changes, and does not wait for that.
  Task<Status> write_truncated_stores(uint64_t offset, ByteChain data, RangeList ranges);
  // A write-back has omitted the bytes of `range` that equal the saved ones. They may have been stored too,
  // so the next sync of a handle with O_RDWR fails if they are lost.
  void record_dirty_pages(ByteRange range);
  // Adds `data` in one piece at the offset that is the end of the file when it is committed.
  // With `is_continued`, that piece includes the next append. Saves and reads wait for it, for at most
  // kAppendPartTimeout from the first part.
  Task<Status> append(ByteChain data, WriteSource source = WriteSource::kCall, bool is_continued = false);
  // True during that wait. The next append then has the lease of the first part, whatever its `source`.
  bool is_append_incomplete() const;
  // Sets CommitWriteRequest::lease_incarnation for later bytes with WriteSource::kLeasedCall.
  void set_lease_incarnation(uint64_t incarnation);
  // True while a change without a range lease is not committed. Later bytes then count as unleased too.
  bool has_unleased_changes() const;
  Task<> wait_for_buffer_space();
  // These two are ordered after the buffered writes, and are durable when they return.
  Task<Status> truncate(uint64_t size);
  Task<Status> punch_hole(ByteRange range);
  // Applies an O_TRUNC that was not in the flags of the open. Call it at most once.
  Task<Status> truncate_on_open();
  // Returns kNoSpace if the unallocated bytes of `range`, with their mirrors and parity, do not fit the
  // cluster now. It reserves nothing.
  Task<Status> check_space(ByteRange range);
  // Call it before a write of `range`. True unless recent knowledge shows that its quotas and its pool have
  // room for it, beside the client's unsaved writes. It sends nothing. Another client can take that room, so
  // a write with `needs_exact_quota` relies on none, and asks for a new quota before it begins a growth.
  bool may_lack_room(ByteRange range, bool needs_exact_quota = false) const;
  // Call it if may_lack_room() is true. It asks the shard, and returns true if the write must be saved before
  // it succeeds. The earlier writes are then saved, so that its failure does not discard them, and so is the
  // growth of other files whose room it may take.
  Task<bool> prepare_immediate_save(ByteRange range, bool needs_exact_quota = false);
  // Keep the result from the check of the room until the write of `range` is buffered, so that the writes of
  // other files do not rely on the same room.
  GrowthLedger::PendingWrite track_pending_write(ByteRange range);
  // True if this client's growth exceeds the known room of the file's quotas. It sends nothing.
  bool is_quota_room_exceeded() const;

  // fsync(2), for the writes of all handles of the inode. With SyncMode::kImmediate it also waits for the
  // mirrors and parity. It sends nothing if nothing was written.
  Task<Status> sync(SyncCall call = {});
  // The same for a result that may not reach the application: a failed save still needs a report or a flag.
  Task<Status> sync_without_report(SyncCall call = {SyncKind::kImplicit});
  // Returns the number of the file's failed saves on this client, with the bytes of any handle.
  uint64_t get_failure_count() const;
  // Returns the failed save that fails all later writes of this handle.
  Status check_failure() const;
  // Returns the failed save that sync_without_report() has returned, which then counts as reported.
  Status report_failure();
  // Call it once the application gets the error of a sync_without_report() with SyncKind::kSync.
  void record_sync_error();
  // The handles of a mount belong to unrelated programs, whose calls may not get their results. So a failed
  // save of other handles' bytes fails only the next sync, and the errors of write(), append() and sync()
  // count as reported only after report_failure().
  void mark_as_mount_handle();
  // Waits until the buffered writes are committed or discarded.
  Task<> flush();
  // The same, and flags the file if bytes of this handle were discarded and no call has returned the error.
  Task<> flush_or_flag();
  // Only queues that flag.
  void flag_unreported_failure();
  // Fails if `range` has discarded bytes of WriteSource::kMapping, until each handle with O_RDWR is closed or
  // has called accept_discarded_stores(). Programs ignore the errors of an unlock and of close(2), and would
  // then continue on earlier contents of their shared memory.
  Status check_discarded_stores(ByteRange range) const;
  void accept_discarded_stores();
  // Declares that no later result reaches the application, so that each failed save flags the file.
  void stop_reporting();
  // Syncs a writable handle, and ends its O_TRUNC. Afterwards only get_inode_id() and get_cached_attributes()
  // are useful: other calls fail.
  Task<Status> close();

  // Syncs a file from Client::create_unnamed_file() and gives it its name, with the options that it was
  // created with. Unless they say kExclusive, it replaces the inode that has the name.
  // `create_mode` overrides that of its PutOptions.
  Task<Result<Attributes>> publish(std::optional<CreateMode> create_mode = {});

 private:
  Task<Result<ByteChain>> read_without_limit(uint64_t offset, uint64_t size);

  std::unique_ptr<Handle> handle_;
};

}  // namespace ridge
