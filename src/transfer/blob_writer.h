#pragma once

#include <absl/functional/function_ref.h>

#include <span>
#include <vector>

#include "cluster/connection.h"
#include "layout/pools.h"
#include "protocol/space_messages.h"
#include "protocol/storage_messages.h"
#include "runtime/synchronization.h"
#include "transfer/stripe.h"
#include "transfer/target_selector.h"

namespace ridge {

// Supplies unused blob ids of the shard that will commit the blobs.
class BlobIdSource {
 public:
  virtual ~BlobIdSource() = default;
  virtual Task<Result<BlobId>> allocate_blob_id() = 0;
  // Returns PutBlobRequest::capability for an id that this source has allocated.
  virtual uint64_t get_write_capability(BlobId /*blob_id*/) const { return 0; }
};

using ReceiptList = absl::InlinedVector<std::pair<BlobId, BlobReceipt>, 2>;

// The start of StoreOptions::retry_period. It advances whenever a target is busy, and a limited number of
// times to the last progress of a put that has failed.
struct RetryState {
  TimePoint start_time = get_time();
  int restart_count = 0;  // The advances for failed puts.
};

struct StoreOptions {
  IoClass io_class = IoClass::kClient;
  // The size of the copies and parity of these units that will be stored after their commit, in total.
  uint64_t redundancy_bytes = 0;
  // Lets units share a failure domain if too few are writable. Resync moves them later.
  bool allows_weak_placement = false;
  // How long to keep trying once every writable target has failed, or while the cluster is freeing space.
  Duration retry_period{};
  RetryState* retry_state = nullptr;  // If set, several calls share one `retry_period`.
  std::span<const TargetId> excluded_target_ids;
  // The failure domains that the protected chunk needs. Weak placement requires free space in that many.
  uint32_t domain_count = 0;
  // Returns kRefused at once if the chunk's other stripes block a failover, although `domain_count` domains
  // are healthy. The caller then places all stripes again, with `should_prefer_healthy`.
  bool can_place_again = false;
  // Shares a domain with another stripe rather than use an unhealthy target.
  bool should_prefer_healthy = false;
  bool should_cache = false;        // Resync will read these units soon.
  bool needs_fingerprint = false;   // See PutBlobRequest.
  ReceiptList* receipts = nullptr;  // If set, it gets the receipt of each stored blob.
  std::span<const MirrorPool> mirror_pools;
  std::span<const PoolId> redundancy_pool_ids;  // See PutBlobRequest.
  PoolFallback pool_fallback = PoolFallback::kUnlessFull;
  std::optional<MoveDestination> destination;  // If set, it overrides `mirror_pools` and `pool_fallback`.
};

// Whether a write may be committed before its copies and parity are stored.
enum class Deferral : uint8_t { kGranted, kRefused };

// Places blobs by the placement rule and stores them, failing over between targets.
class BlobWriter {
 public:
  explicit BlobWriter(ClusterConnection& connection, WriteSetOptions options = {})
      : connection_(connection), selector_(connection_, monitor_, disk_monitor_, options) {}

  // Stores `units`, which belong to one stripe, and adds them to `placement`. Every attempt uses a new blob
  // id, so that a late write on an abandoned target is garbage. kRefused means too few failure domains.
  Task<Status> store_units(std::vector<PendingUnit> units, ChunkPlacement& placement, BlobIdSource& blob_ids,
                           StoreOptions options);

  // The same for units with `redundancy_bytes`.
  Task<Result<Deferral>> store_first_copy(std::vector<PendingUnit> units, ChunkPlacement& placement,
                                          BlobIdSource& blob_ids, StoreOptions options);

  // Returns kRefused if the writable targets cannot take `slots` under the placement rule.
  Status check_placement(std::span<const UnitSlot> slots, const ChunkPlacement& placement,
                         const StoreOptions& options);
  // Makes the target the last choice for some seconds.
  void record_failure(TargetId target_id) { monitor_.record_failure(target_id); }
  const DiskMonitor& get_disk_monitor() const { return disk_monitor_; }

 private:
  struct Choice {
    TargetId target_id{};
    DomainId domain_id{};
  };

  struct Stripe {
    std::vector<PendingUnit> units;  // Those that are not stored yet.
    Deferral deferral = Deferral::kGranted;
    bool has_busy_target = false;                // In the last attempt.
    std::vector<TargetId> full_target_ids;       // Those that answered kNoSpace in the last attempt.
    int move_count = 0;                          // The attempts that left a slow target.
    TimePoint progress_time = TimePoint::min();  // The last progress of a put that has failed.
    TimePoint busy_time = TimePoint::min();      // Of the last kBusy.
    uint64_t purge_round_id = 0;                 // See reclaim_trash().
  };

  struct LoadCheck {
    TimePoint next_query_time = TimePoint::min();
    TimePoint slow_until = TimePoint::min();
  };

  // The put of one unit.
  struct Put {
    Choice choice;
    std::optional<Result<PutBlobReply>> reply;
    TimePoint progress_time = TimePoint::min();  // See CallOptions.
  };

  Result<std::vector<Choice>> choose_targets(std::span<const UnitSlot> slots, const ChunkPlacement& placement,
                                             std::span<const TargetId> failed_target_ids,
                                             const StoreOptions& options);
  // Returns nullopt unless each unit has an assigned domain that can take it.
  std::optional<std::vector<Choice>> choose_assigned_targets(std::span<const PendingUnit> units,
                                                             const ChunkPlacement& placement,
                                                             std::span<const TargetId> failed_target_ids,
                                                             const StoreOptions& options);
  // Returns the least busy of the next few members, or nullopt if `placement` uses all of their domains.
  Task<std::optional<Choice>> choose_target_by_load(TargetPreference preference,
                                                    const ChunkPlacement& placement,
                                                    std::span<const TargetId> failed_target_ids);
  Task<> put_blob(WriteSet& write_set, Put& put, PutBlobRequest request, CallOptions options,
                  Condition& finished);
  // Returns the latest verdict, and starts to renew one that is not recent.
  bool is_target_slow(const WriteSet& write_set, TargetId target_id, Duration put_age);
  Task<> check_load(const WriteSet& write_set, TargetId target_id, Duration put_age);
  // Returns once each put has a reply, or the rest are on a few slow targets
  // and `can_move` accepts these.
  Task<> wait_for_puts(const WriteSet& write_set, std::span<const Put> puts, Condition& finished,
                       absl::FunctionRef<bool()> can_move);
  bool should_place_again(const UnitSlot& slot, const StoreOptions& options,
                          std::span<const TargetId> failed_target_ids) const;
  // True if healthy targets can take the units of `stripe` whose `puts` have no reply.
  bool can_move_units(const Stripe& stripe, std::span<const Put> puts, ChunkPlacement placement,
                      std::vector<TargetId> failed_target_ids, const StoreOptions& options);
  // Stores what it can without waiting.
  Task<Status> store_with_failover(Stripe& stripe, ChunkPlacement& placement, BlobIdSource& blob_ids,
                                   StoreOptions options);
  // For an attempt that ended with kNoSpace. Returns true if a purge of the trash makes a retry useful.
  Task<bool> request_trash_purge(Stripe& stripe, const ChunkPlacement& placement,
                                 const StoreOptions& options);

  ClusterConnection& connection_;
  TargetMonitor monitor_;
  DiskMonitor disk_monitor_;
  TargetSelector selector_;
  absl::flat_hash_map<ServerId, size_t> overdue_put_counts_;
  absl::flat_hash_map<TargetId, LoadCheck> load_checks_;
  TaskGroup load_check_tasks_;
};

}  // namespace ridge
