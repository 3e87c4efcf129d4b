#include "admin/space_admission.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <set>

#include "admin/cluster_view.h"
#include "cluster/trash_space.h"
#include "layout/pools.h"
#include "layout/sources.h"
#include "protocol/space_messages.h"

namespace ridge {
namespace {

constexpr Duration kMeasurementLifetime = 1s;
constexpr Duration kRetryInterval = 200ms;
// From the addition of a mirror until the targets report the space that is reserved for it.
constexpr Duration kReservationDelay = 2s;
// The longest wait for deletions and resync, from the last release of a claim.
constexpr Duration kMaxSpaceWait = 60s;

Task<> hold_claims(PoolAdmissions::Claims claims) {
  co_await sleep_for(kReservationDelay);
  claims.clear();
}

// Returns the number of data mirrors that `change` adds.
uint32_t count_added_mirrors(const FileLayout& layout, const MirrorChange& change) {
  uint32_t mirror_count = change.action == MirrorAction::kAddDataMirrors ? change.count : 0;
  if (change.action == MirrorAction::kExtendToTotal) {
    const uint32_t present_count = std::ranges::count(layout.mirrors, MirrorKind::kData, &Mirror::kind);
    mirror_count = change.count - std::min(change.count, present_count);
  }
  // The shard refuses a higher count, and names that cause.
  return mirror_count > kMaxDataMirrorCount ? 0 : mirror_count;
}

uint64_t count_parity_bytes(uint64_t data_bytes, Geometry geometry) {
  if (!geometry.has_parity()) return 0;
  const Mirror parity{.kind = MirrorKind::kParity, .geometry = geometry};
  return data_bytes / kChunkSize * get_mirror_bytes(parity, kChunkSize) +
         get_mirror_bytes(parity, data_bytes % kChunkSize);
}

// Returns the pool, and those that share a failure domain with it.
std::set<PoolId> list_overlapping_pools(const ClusterMap& map, PoolId pool_id) {
  std::set<PoolId> pool_ids{pool_id};
  if (map.pools.size() < 2) return pool_ids;
  absl::flat_hash_set<DomainId> domain_ids;
  for (const TargetInfo& target : map.targets) {
    if (target.pool_id == pool_id) domain_ids.insert(target.domain_id);
  }
  for (const TargetInfo& target : map.targets) {
    if (domain_ids.contains(target.domain_id)) pool_ids.insert(target.pool_id);
  }
  return pool_ids;
}

// Returns where the pools have current copies of the file's bytes.
Task<Result<BytesByDomain>> locate_current_bytes(const LayoutFetcher& fetcher, InodeId inode_id,
                                                 std::set<PoolId> pool_ids) {
  BytesByDomain byte_counts;
  for (ChunkIndex next_index = 0; next_index != kEndChunkIndex;) {
    RIDGE_CO_ASSIGN(const GetLayoutReply page,
                    co_await fetcher.fetch_page(inode_id, next_index, kMaxChunkPageSize));
    next_index = page.end_chunk_index;
    const std::shared_ptr<const ClusterMap> map = fetcher.get_connection().get_map();
    for (const Chunk& chunk : page.chunks) {
      for (const ChunkCopy& copy : chunk.copies) {
        if (copy.generation != chunk.generation) continue;
        for (const Extent& extent : resolve_extents(copy, copy.data_ranges)) {
          if (extent.layer == nullptr) continue;
          if (const TargetInfo* target = map->find_target(extent.layer->units[extent.unit_index].target_id);
              target != nullptr && pool_ids.contains(target->pool_id))
            byte_counts[target->domain_id] += extent.range.size();
        }
      }
    }
  }
  co_return byte_counts;
}

// Rebalancing can move the present copies while a demand waits.
Task<Status> refresh_location(SpaceAdmission::Demand& demand) {
  if (!demand.locate_bytes || get_time() < demand.location_expiry_time) co_return {};
  RIDGE_CO_ASSIGN(demand.present_bytes, co_await demand.locate_bytes());
  demand.location_expiry_time = get_time() + kMeasurementLifetime;
  co_return {};
}

// Returns the pool whose space `change` takes or frees.
PoolId get_changed_pool(const FileLayout& layout, const MirrorChange& change) {
  if (const Mirror* mirror = find_mirror(layout, change.mirror_id)) return get_mirror_pool(layout, *mirror);
  return change.pool_id.value_or(layout.mirrors.front().pool_id);
}

// Returns what `additions` need in the pool. It does not set `frees_space`.
Task<Result<SpaceAdmission::Demand>> estimate_demand(const LayoutFetcher& fetcher, InodeId inode_id,
                                                     const FileLayout& layout,
                                                     std::span<const MirrorChange> additions,
                                                     PoolId pool_id) {
  const uint64_t data_bytes = get_allocated_bytes(layout);
  SpaceAdmission::Demand demand;
  if (data_bytes == 0) co_return demand;
  uint32_t added_mirror_count = 0;
  uint32_t stripe_width = 0;
  uint64_t blob_count = 0;  // Of each chunk.
  for (const MirrorChange& addition : additions) {
    if (get_changed_pool(layout, addition) != pool_id) continue;
    const Geometry geometry = addition.geometry;
    const uint64_t parity_bytes = count_parity_bytes(data_bytes, geometry);
    const uint32_t mirror_count = count_added_mirrors(layout, addition);
    added_mirror_count += mirror_count;
    const uint32_t unit_count =
        get_unit_count(std::min(data_bytes, kChunkSize), geometry) + geometry.parity_unit_count;
    blob_count += uint64_t{unit_count} * (addition.action == MirrorAction::kAddParity ? 1 : mirror_count);
    demand.added_bytes += mirror_count * (data_bytes + parity_bytes);
    if (addition.action == MirrorAction::kAddParity) {
      demand.added_bytes += parity_bytes;
      demand.rewritten_bytes += data_bytes;
    }
    if (geometry.has_parity()) stripe_width = std::max(stripe_width, unit_count);
  }
  demand.added_bytes =
      std::max(demand.added_bytes, get_index_reservation(*fetcher.get_connection().get_map(), pool_id,
                                                         blob_count * layout.chunk_counts.total));
  if (stripe_width > 0) {
    // All units of a stripe are new, and they can share domains with other mirrors.
    demand.domain_count = stripe_width;
  } else if (added_mirror_count > 0) {
    const std::set<PoolId> pool_ids = list_overlapping_pools(*fetcher.get_connection().get_map(), pool_id);
    demand.domain_count =
        added_mirror_count + std::ranges::count_if(layout.mirrors, [&](const Mirror& mirror) {
          return mirror.kind == MirrorKind::kData && pool_ids.contains(mirror.pool_id) &&
                 is_mirror_current(layout, mirror);
        });
    demand.locate_bytes = std::bind_front(locate_current_bytes, std::cref(fetcher), inode_id, pool_ids);
    RIDGE_CO_TRY(co_await refresh_location(demand));  // Concurrently, unlike in claim_space().
  }
  co_return demand;
}

}  // namespace

Task<Result<PoolAdmissions::Claims>> PoolAdmissions::claim_space(
    const LayoutFetcher& fetcher, InodeId inode_id, const FileLayout& layout,
    std::span<const MirrorChange> additions, std::optional<std::span<const MirrorChange>> removals) {
  const auto get_pool = std::bind_front(get_changed_pool, std::cref(layout));
  // All calls claim in the order of the pool ids, so that no two wait for each other.
  std::set<PoolId> pool_ids;
  std::ranges::transform(additions, std::inserter(pool_ids, pool_ids.end()), get_pool);
  Claims claims;
  for (const PoolId pool_id : pool_ids) {
    RIDGE_CO_ASSIGN(SpaceAdmission::Demand demand,
                    co_await estimate_demand(fetcher, inode_id, layout, additions, pool_id));
    demand.frees_space =
        removals && (std::ranges::count(*removals, pool_id, get_pool) > 0 || demand.rewritten_bytes > 0);
    SpaceAdmission& admission = admissions_.try_emplace(pool_id, connection_, pool_id).first->second;
    RIDGE_CO_ASSIGN(auto claim, co_await admission.claim_space(std::move(demand)));
    if (claim) claims.push_back(std::move(claim));
  }
  co_return claims;
}

void PoolAdmissions::release_after_reservation(Claims claims) {
  if (!claims.empty()) delayed_releases_.spawn(hold_claims(std::move(claims)));
}

SpaceAdmission::Claim::Claim(SpaceAdmission& admission, uint64_t byte_count)
    : admission_(admission), byte_count_(byte_count) {
  admission_.claimed_bytes_ += byte_count;
  admission_.measurement_.claimed_bytes += byte_count;
  admission_.measurement_.is_final = false;
}

SpaceAdmission::Claim::~Claim() {
  admission_.claimed_bytes_ -= byte_count_;
  admission_.last_release_time_ = get_time();
  admission_.claim_released_.notify_all();
}

Task<Result<std::unique_ptr<SpaceAdmission::Claim>>> SpaceAdmission::claim_space(Demand demand) {
  if (demand.added_bytes == 0) co_return std::unique_ptr<Claim>();
  const Semaphore::Permit lock = co_await mutex_.acquire();
  if (get_time() >= measurement_.expiry_time) RIDGE_CO_TRY(co_await measure_space(false));
  RIDGE_CO_TRY(co_await refresh_location(demand));
  while (!has_space(demand)) {
    if (measurement_.is_final) {
      co_return make_error(ErrorCode::kNoSpace,
                           "the new mirrors need {} bytes, and {} are available in suitable failure domains "
                           "of pool {}; delete files or add servers",
                           demand.added_bytes, count_usable_bytes(measurement_.available_bytes, demand),
                           get_pool_name(*connection_.get_map(), pool_id_));
    }
    co_await claim_released_.wait_for(kRetryInterval);
    RIDGE_CO_TRY(co_await measure_space(true));
    RIDGE_CO_TRY(co_await refresh_location(demand));
  }
  co_return std::make_unique<Claim>(*this, demand.added_bytes + demand.rewritten_bytes);
}

uint64_t SpaceAdmission::count_usable_bytes(BytesByDomain free_bytes, const Demand& demand) const {
  // The claims count as files whose present copies are in the same domains as those of this one.
  const double file_count =
      1 + static_cast<double>(measurement_.claimed_bytes) / static_cast<double>(demand.added_bytes);
  uint64_t present_bytes = 0;
  for (const auto& [domain_id, byte_count] : demand.present_bytes) {
    const auto scaled_bytes = static_cast<uint64_t>(static_cast<double>(byte_count) * file_count);
    free_bytes[domain_id] += scaled_bytes;
    present_bytes += scaled_bytes;
  }
  const uint64_t placeable_bytes = count_placeable_bytes(free_bytes, demand.domain_count);
  return placeable_bytes - std::min(placeable_bytes, present_bytes);
}

bool SpaceAdmission::has_space(const Demand& demand) const {
  const uint64_t available_bytes = count_usable_bytes(measurement_.available_bytes, demand);
  const uint64_t total_bytes = measurement_.claimed_bytes + demand.added_bytes + demand.rewritten_bytes;
  if (!demand.frees_space) return total_bytes <= available_bytes;
  if (measurement_.is_final)
    return demand.added_bytes <= count_usable_bytes(measurement_.resync_bytes, demand);
  return total_bytes <= (measurement_.claimed_bytes > 0 ? available_bytes / 2 : available_bytes);
}

Task<Status> SpaceAdmission::measure_space(bool should_check_activity) {
  Measurement measurement{.claimed_bytes = claimed_bytes_};
  uint64_t trash_bytes = 0;
  if (should_check_activity && claimed_bytes_ == 0) {
    trash_bytes = co_await measure_trash(connection_, pool_id_);
    RIDGE_CO_ASSIGN(const GetSpaceActivityReply activity,
                    co_await connection_.call_shard(kRootShard, GetSpaceActivityRequest{}));
    measurement.is_final =
        (!activity.is_deleting && !activity.is_resyncing) || get_time() > last_release_time_ + kMaxSpaceWait;
  }
  RIDGE_CO_ASSIGN(const ClusterView view,
                  co_await fetch_cluster_view(connection_, ProbeMode::kSkipStraggler));
  for (size_t index = 0; index < view.targets.size(); ++index) {
    const TargetInfo& target = view.map.targets[index];
    const TargetReport& report = view.targets[index];
    if (target.pool_id != pool_id_ || !is_target_usable(target)) continue;
    const uint64_t available_bytes =
        report.is_reachable ? report.status.available_bytes : target.available_bytes;
    measurement.available_bytes[target.domain_id] += available_bytes;
    measurement.resync_bytes[target.domain_id] += available_bytes + target.resync_reserve_bytes;
  }
  // Resync purges the trash when it needs the space. Its bytes are assumed to be spread evenly.
  for (auto& [domain_id, byte_count] : measurement.available_bytes) {
    byte_count += trash_bytes / measurement.available_bytes.size();
    measurement.resync_bytes[domain_id] += trash_bytes / measurement.available_bytes.size();
  }
  measurement.expiry_time = get_time() + kMeasurementLifetime;
  measurement_ = std::move(measurement);
  co_return {};
}

}  // namespace ridge
