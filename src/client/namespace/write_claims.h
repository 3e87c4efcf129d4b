#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <memory>

#include "client/namespace/shard_caller.h"
#include "client/open_file.h"
#include "protocol/lease_messages.h"

namespace ridge {

// Orders a mount's buffered writes with the calls of the other mounts that have the file open for writing
// (ClaimRangeRequest). ContentLeases delivers its recalls. Cancel all calls before destroying it.
class WriteClaims {
 public:
  // `save_writes` returns once the file's buffered writes are saved or discarded.
  // `get_expiry_time` returns the end of its content lease.
  WriteClaims(ShardCaller& caller, std::function<Task<>(InodeId)> save_writes,
              std::function<TimePoint(InodeId)> get_expiry_time)
      : caller_(caller), save_writes_(std::move(save_writes)), get_expiry_time_(std::move(get_expiry_time)) {}

  // For each writable handle. A deferred create claims its file itself.
  void add_file(InodeId inode_id, bool is_create_deferred);
  void remove_file(InodeId inode_id);
  // Call it at the open. The only writer of a file then needs no request for its writes.
  Task<Status> register_writer(InodeId inode_id) { return wait_for_other_writes(inode_id, {}); }

  // Waits until the other mounts have saved their earlier writes to `range`, if the file was added.
  Task<Status> wait_for_other_writes(InodeId inode_id, ByteRange range);
  // The same for the bytes from `size` on, also of a file that was not added.
  Task<Status> prepare_truncation(InodeId inode_id, uint64_t size);
  // Does the same for `range`, and then runs `write`, which buffers it.
  Task<Status> run_write(InodeId inode_id, ByteRange range, std::function<Task<Status>(WriteSource)> write);

  // The next call on the file then asks the shard.
  void invalidate_claims(InodeId inode_id);
  Task<> handle_recall(InodeId inode_id);
  // For a leader that may not know the file's claims.
  Task<Status> reclaim_file(InodeId inode_id);

 private:
  struct File {
    uint64_t open_number = 0;
    uint32_t reference_count = 0;
    uint64_t recall_count = 0;
    bool has_whole_file = false;
  };

  std::shared_ptr<File> find_file(InodeId inode_id) const;
  Task<Result<ClaimRangeReply>> send_claim(InodeId inode_id, File& file, ClaimKind kind, ByteRange range);
  Task<Result<ClaimRangeReply>> claim_range(InodeId inode_id, File& file, ClaimKind kind, ByteRange range);
  Task<> send_release(InodeId inode_id, std::shared_ptr<File> file);

  ShardCaller& caller_;
  std::function<Task<>(InodeId)> save_writes_;
  std::function<TimePoint(InodeId)> get_expiry_time_;
  absl::btree_map<InodeId, std::shared_ptr<File>> files_;
  uint64_t open_count_ = 0;
  TaskGroup releases_;
};

}  // namespace ridge
