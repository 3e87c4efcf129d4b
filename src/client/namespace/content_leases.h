#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <memory>

#include "client/namespace/lease_cache.h"
#include "client/namespace/range_leases.h"

namespace ridge {

// A cache of open files that is read without asking the client, such as a mount's kernel.
class ExternalCache : public WriteBuffers {
 public:
  // Drops the file's cached bytes, also those that are being read. It must not need the cluster.
  virtual Task<> drop_pages(InodeId inode_id) = 0;
  // Gives the cache the file's current size, mode and owner.
  virtual Task<> refresh_size(InodeId inode_id) = 0;
  // Client::find_committed_attributes().
  virtual std::optional<Attributes> find_committed_attributes(InodeId /*inode_id*/) { return std::nullopt; }
};

enum class WriteAccess : uint8_t { kNone, kWrite };

// Keeps an ExternalCache coherent (protocol/lease_messages.h, specs/contents.pml). Another client's save
// returns only after drop_pages() and refresh_size() have finished, or after this client's lease has expired.
// The pages are dropped before that happens.
//
// A client has at most one. Cancel all calls before destroying it.
class ContentLeases final : private ContentRecallHandler {
 public:
  ContentLeases(ShardCaller& caller, LeaseCache& leases, ExternalCache& cache);
  ~ContentLeases() override;

  // Read it before opening a file, for add_file().
  uint64_t get_recall_count() const { return recall_count_; }
  // Leases an open file until the matching remove_file(). `attributes` are those of the open. Returns true if
  // the file has changed since, in which case the cache is not told.
  Task<Result<bool>> add_file(const Attributes& attributes, uint64_t recall_count_before_open,
                              WriteAccess access = WriteAccess::kNone, OpenLease open_lease = {});
  // The leases of a writable handle last until its leased writes are flushed.
  void remove_file(InodeId inode_id, bool is_writable = false);

  // Call it before reading bytes for the cache. They may be cached only if is_valid() then holds for the
  // result, which identifies an uninterrupted time of validity.
  Task<Result<uint64_t>> wait_until_valid(InodeId inode_id);
  bool is_valid(InodeId inode_id, uint64_t epoch);
  // A recall ends the lease on the file's pages. Call this between those two as well, at a time from which
  // drop_pages() covers the read.
  Task<Status> lease_pages(InodeId inode_id);
  TimePoint get_expiry_time(InodeId inode_id) { return get_shard(get_shard_id(inode_id)).valid_until; }
  uint64_t get_renewal_count() const;  // Of all shards.
  RangeLeases& get_range_leases() { return range_leases_; }

 private:
  // The data generation, and the change time, which covers the mode and the owner.
  using FileVersion = std::pair<uint64_t, WallTime>;
  struct File {
    uint32_t reference_count = 0;
    FileVersion version;  // The cache has nothing older, or is being told.
    uint64_t recall_count = 0;
    uint64_t refreshed_recall_count = 0;
    uint64_t leased_recall_count = 0;  // The pages are leased while it equals `recall_count`.
    Semaphore refresh_mutex{1};
  };
  struct ShardState {
    // From then on a renewal that has not succeeded is late, and the delegated shards renew themselves.
    TimePoint get_late_renewal_time() const;
    TimePoint get_release_time() const;

    ShardId shard_id{};
    absl::btree_map<InodeId, std::shared_ptr<File>> files;
    absl::btree_multiset<ContentRecall> unfinished_recalls;
    absl::btree_multiset<ContentRecall> unfinished_range_recalls;
    uint32_t reopening_file_count = 0;
    TimePoint valid_until = TimePoint::min();   // The minimum from the time that the expiry is noticed.
    TimePoint stored_until = TimePoint::min();  // Until then a new leader may wait for this client.
    uint64_t epoch = 0;
    bool is_used = false;  // Since the last renewal.
    bool is_renewal_requested = false;
    uint64_t renewal_count = 0;
    Status renewal_status;
    Duration period{};
    bool is_delegated = false;      // Each renewal of `renewal_shard_` extends `valid_until`.
    uint64_t delegation_epoch = 0;  // Rises with each event that ends a delegation, also one in flight.
    TimePoint next_delegation_time = TimePoint::min();
    std::optional<TimePoint> last_use_time;  // Absent while the leases are released.
    uint64_t last_recall_number = 0;         // Of `recall_count_`.
    Condition changed;
    TaskGroup maintenance;
  };

  void handle_recall(ShardId shard_id, ContentRecall recall) override;
  void handle_range_recall(ShardId shard_id, ContentRecall recall) override;
  std::vector<ContentRecall> list_unfinished_recalls(ShardId shard_id, LeaseKind kind) override;
  void handle_lost_holder(ShardId shard_id) override;
  void handle_delegation_recall(ShardId delegated_shard_id) override;

  ShardState* find_shard(ShardId shard_id);
  ShardState& get_shard(ShardId shard_id);
  Task<> wait_until_renewal_is_due(ShardState& shard, TimePoint next_renewal_time);
  // Returns true if the shard's leases are needed now.
  bool update_use_time(ShardState& shard);
  // Returns false if a renewal must follow.
  Task<bool> release_leases(ShardState& shard);
  Task<> renew_leases(ShardState& shard);
  // Returns the shard to which `shard` should be delegated, or zero.
  ShardId select_renewal_shard(ShardState& shard);
  void begin_delegation(ShardState& shard);
  void extend_delegated_shards();
  void end_delegation(ShardState& shard);
  // For a shard whose holder has changed or was recalled entirely.
  void end_dependent_delegations(ShardState& shard);
  Task<> expire_leases(ShardState& shard);
  void check_expiry(ShardState& shard);
  Task<> remove_writable_file(InodeId inode_id);
  Task<> finish_recall(ShardState& shard, ContentRecall recall);
  Task<> finish_range_recall(ShardState& shard, ContentRecall recall);
  Task<> invalidate_file(InodeId inode_id, std::shared_ptr<File> file);
  Task<> revalidate_file(ShardState& shard, ContentRecall recall, InodeId inode_id,
                         std::shared_ptr<File> file);
  Task<Result<FileVersion>> reopen_file(InodeId inode_id);
  Task<Result<FileVersion>> reopen_and_reclaim_file(InodeId inode_id);

  ShardCaller& caller_;
  LeaseCache& leases_;
  ExternalCache& cache_;
  RangeLeases range_leases_{caller_, cache_, [this](InodeId inode_id) { return get_expiry_time(inode_id); }};
  uint64_t recall_count_ = 0;
  Semaphore reopen_permits_{256};
  absl::btree_map<ShardId, std::unique_ptr<ShardState>> shards_;
  ShardState* renewal_shard_ = nullptr;
  size_t delegated_shard_count_ = 0;
  TaskGroup tasks_;
};

}  // namespace ridge
