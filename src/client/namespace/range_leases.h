#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <functional>
#include <memory>

#include "client/namespace/shard_caller.h"
#include "client/open_file.h"
#include "protocol/lease_messages.h"

namespace ridge {

// The owner of the writes that RangeLeases orders.
class WriteBuffers {
 public:
  virtual ~WriteBuffers() = default;
  // Client::flush_leased_writes().
  virtual Task<> flush_leased_writes(InodeId inode_id) = 0;
  // Client::has_leased_writes(). It may return true if it does not know.
  virtual bool has_leased_writes(InodeId /*inode_id*/) { return true; }
  // Runs `action` at a time when no system call has buffered only a part of its append, unless that part is
  // already being committed.
  virtual Task<> run_between_appends(InodeId /*inode_id*/, std::function<void()> action) {
    action();
    co_return;
  }
};

// Orders a mount's buffered writes with the calls of other clients (docs/leases.md#range-leases).
// ContentLeases delivers its recalls. Cancel all calls before destroying it.
class RangeLeases {
 public:
  // `get_expiry_time` returns the end of a file's content lease.
  RangeLeases(ShardCaller& caller, WriteBuffers& buffers, std::function<TimePoint(InodeId)> get_expiry_time)
      : caller_(caller), buffers_(buffers), get_expiry_time_(std::move(get_expiry_time)) {
    caller_.enable_range_leases();
  }

  // For each writable handle. `lease` is that of the handle, unless kAllFiles was recalled since its open
  // began.
  void add_file(InodeId inode_id, OpenLease lease);
  // Call finish_leased_writes() first.
  void remove_file(InodeId inode_id);
  // Call it at the open. The only writer of a file then needs no request for its writes. It sends nothing if
  // the open's lease is still valid.
  Task<Status> register_writer(InodeId inode_id) { return wait_for_other_writes(inode_id, {}); }

  // Waits until the other mounts have committed their earlier writes to `range`, if the file was added.
  Task<Status> wait_for_other_writes(InodeId inode_id, ByteRange range);
  // OpenFile::write() under a lease. Bytes that no lease covers are committed before it returns.
  Task<Status> write_bytes(InodeId inode_id, OpenFile& handle, uint64_t offset, ByteChain data);
  // The same if `offset` is the end of the file, and no other client can extend it first. The write then
  // equals an append. Otherwise it writes nothing, and returns kInterrupted. `fetch_size` asks the shard for
  // the size, and applies the buffered writes.
  Task<Status> write_at_end(InodeId inode_id, OpenFile& handle, uint64_t offset, ByteChain data,
                            std::function<Task<Result<uint64_t>>()> fetch_size);
  bool has_whole_file(InodeId inode_id) const { return files_.at(inode_id)->has_whole_file; }
  // OpenFile::append(). It is leased only on the file's only writer, and is buffered in any case.
  Task<Status> append_bytes(InodeId inode_id, OpenFile& handle, ByteChain data, bool is_continued);
  // Buffers the result of `modify` for the bytes of `range` as stores of a mapping. No other client changes
  // them in between. It buffers nothing if it fails or is cancelled. After kConflict another call can
  // succeed.
  Task<Status> modify_bytes(InodeId inode_id, OpenFile& handle, ByteRange range,
                            std::function<std::optional<ByteChain>(const ByteChain&)> modify);

  // Returns once no write that was buffered under a lease can still take effect.
  Task<> finish_leased_writes(InodeId inode_id);
  // The next call on the file then asks the shard.
  void invalidate_leases(InodeId inode_id);
  // Returns once the recall may be answered.
  Task<> handle_recall(InodeId inode_id);
  // For a leader that may not know the file's leases. Call invalidate_leases() first. It leases the file only
  // if it has leased writes, and flushes them if it gets no lease.
  Task<Status> reclaim_file(InodeId inode_id);

 private:
  struct File {
    void invalidate_leases() {
      ++recall_count;
      has_whole_file = has_leased_append = false;
    }

    uint64_t open_number = 0;
    uint32_t reference_count = 0;
    uint64_t recall_count = 0;
    uint64_t incarnation = 0;  // No buffered write has another one.
    bool has_whole_file = false;
    bool has_leased_append = false;
    std::optional<uint64_t> append_recall_count;  // At the first part of the last append, if that was leased.
    bool has_current_size = false;  // The size was fetched under the present lease of the whole file.
  };

  std::shared_ptr<File> find_file(InodeId inode_id) const;
  Task<Result<LeaseRangeReply>> send_request(InodeId inode_id, const File& file, RangeLeaseAction action,
                                             ByteRange range);
  // Returns LeaseRangeReply::incarnation.
  Task<Result<uint64_t>> lease_range(InodeId inode_id, File& file, RangeLeaseAction action, ByteRange range);
  // Invalidates the OpenLeases of the file's earlier opens, also of those in progress. Returns a higher
  // number.
  uint64_t end_open_leases(InodeId inode_id);
  bool is_valid(InodeId inode_id, const OpenLease& lease) const;

  ShardCaller& caller_;
  WriteBuffers& buffers_;
  std::function<TimePoint(InodeId)> get_expiry_time_;
  absl::btree_map<InodeId, std::shared_ptr<File>> files_;
  // A valid OpenLease has at least these numbers: that of all files, and that of its file.
  uint64_t min_open_number_ = 1;
  absl::flat_hash_map<InodeId, uint64_t> min_open_numbers_;
};

}  // namespace ridge
