#pragma once

#include <functional>
#include <map>
#include <memory>
#include <span>

#include "admin/layout_fetcher.h"
#include "cluster/connection.h"
#include "layout/writable_space.h"
#include "protocol/mirror_messages.h"
#include "runtime/task_group.h"

namespace ridge {

// Admits the new mirrors of concurrent calls, in order, as far as one pool has space for them. A mirror
// reserves its space at once, so one that never fits would keep all clients from writing.
class SpaceAdmission {
 public:
  struct Demand {
    uint64_t added_bytes = 0;
    // A data mirror that gets parity is written again in stripes, and its old blobs are deleted chunk by
    // chunk.
    uint64_t rewritten_bytes = 0;
    // Blobs are deleted afterwards. Such claims together leave half of the free space to writers, but a
    // single one may also use the resync reserves.
    bool frees_space = false;
    // Each chunk is spread over this many failure domains, by its new blobs and those in `present_bytes`.
    uint32_t domain_count = 1;
    std::function<Task<Result<BytesByDomain>>()> locate_bytes;  // Optional. Returns `present_bytes`.
    BytesByDomain present_bytes;
    TimePoint location_expiry_time = TimePoint::min();
  };

  // Counts as used space until it is destroyed, which must precede the SpaceAdmission's destruction.
  class Claim {
   public:
    Claim(SpaceAdmission& admission, uint64_t byte_count);
    Claim(const Claim&) = delete;
    Claim& operator=(const Claim&) = delete;
    ~Claim();

   private:
    SpaceAdmission& admission_;
    uint64_t byte_count_;
  };

  SpaceAdmission(ClusterConnection& connection, PoolId pool_id)
      : connection_(connection), pool_id_(pool_id) {}

  // Waits for other claims, and for space that is being freed. Fails with kNoSpace if neither makes room.
  Task<Result<std::unique_ptr<Claim>>> claim_space(Demand demand);

 private:
  // What the cluster reported.
  struct Measurement {
    TimePoint expiry_time;
    BytesByDomain available_bytes;
    BytesByDomain resync_bytes;  // Includes the resync reserves.
    uint64_t claimed_bytes = 0;  // Of all claims that existed at its start or were made since.
    bool is_final = false;       // No claim existed, and no space was being freed.
  };

  // Returns the part of `free_bytes` that `demand` and the present claims can use.
  uint64_t count_usable_bytes(BytesByDomain free_bytes, const Demand& demand) const;
  bool has_space(const Demand& demand) const;
  Task<Status> measure_space(bool should_check_activity);

  ClusterConnection& connection_;
  PoolId pool_id_;
  Semaphore mutex_{1};
  Measurement measurement_;
  uint64_t claimed_bytes_ = 0;
  TimePoint last_release_time_ = get_time();
  Condition claim_released_;
};

// A SpaceAdmission for each pool.
class PoolAdmissions {
 public:
  using Claims = std::vector<std::unique_ptr<SpaceAdmission::Claim>>;

  explicit PoolAdmissions(ClusterConnection& connection) : connection_(connection) {}

  // Claims what `additions` need for the file with `layout`. A conversion passes the `removals` that will
  // follow them.
  Task<Result<Claims>> claim_space(const LayoutFetcher& fetcher, InodeId inode_id, const FileLayout& layout,
                                   std::span<const MirrorChange> additions,
                                   std::optional<std::span<const MirrorChange>> removals);
  // Keeps the claims of an added mirror until the targets' free space shows its reservation.
  void release_after_reservation(Claims claims);

 private:
  ClusterConnection& connection_;
  std::map<PoolId, SpaceAdmission> admissions_;
  TaskGroup delayed_releases_;
};

}  // namespace ridge
