#include "admin/space_admission.h"

#include <algorithm>

#include "admin/cluster_view.h"
#include "protocol/space_messages.h"

namespace ridge {
namespace {

constexpr Duration kMeasurementLifetime = 1s;
constexpr Duration kRetryInterval = 200ms;
// From the addition of a mirror until the targets report the space that is reserved for it.
constexpr Duration kReservationDelay = 2s;
// The longest wait for deletions and resync, from the last release of a claim.
constexpr Duration kMaxSpaceWait = 60s;

Task<> hold_claim(std::unique_ptr<SpaceAdmission::Claim> claim) {
  co_await sleep_for(kReservationDelay);
  claim.reset();
}

}  // namespace

uint64_t estimate_added_bytes(const FileLayout& layout, const MirrorChange& change) {
  const uint64_t data_bytes = get_allocated_bytes(layout);
  uint64_t parity_bytes = 0;
  if (change.geometry.has_parity()) {
    const Mirror parity{.kind = MirrorKind::kParity, .geometry = change.geometry};
    parity_bytes = data_bytes / kChunkSize * get_mirror_bytes(parity, kChunkSize) +
                   get_mirror_bytes(parity, data_bytes % kChunkSize);
  }
  if (change.action == MirrorAction::kAddParity) return parity_bytes;
  uint64_t mirror_count = change.action == MirrorAction::kAddDataMirrors ? change.count : 0;
  if (change.action == MirrorAction::kExtendToTotal) {
    const uint32_t present_count = std::ranges::count(layout.mirrors, MirrorKind::kData, &Mirror::kind);
    mirror_count = change.count - std::min(change.count, present_count);
  }
  // The shard refuses a higher count, and names that cause.
  return mirror_count > kMaxDataMirrorCount ? 0 : mirror_count * (data_bytes + parity_bytes);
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
  while (!has_space(demand)) {
    if (measurement_.is_final) {
      co_return make_error(ErrorCode::kNoSpace,
                           "the new mirrors need {} bytes, and {} are available; delete files or add servers",
                           demand.added_bytes, measurement_.available_bytes);
    }
    co_await claim_released_.wait_for(kRetryInterval);
    RIDGE_CO_TRY(co_await measure_space(true));
  }
  co_return std::make_unique<Claim>(*this, demand.added_bytes + demand.rewritten_bytes);
}

void SpaceAdmission::release_after_reservation(std::unique_ptr<Claim> claim) {
  if (claim) delayed_releases_.spawn(hold_claim(std::move(claim)));
}

bool SpaceAdmission::has_space(const Demand& demand) const {
  const uint64_t available_bytes = measurement_.available_bytes;
  const uint64_t total_bytes = measurement_.claimed_bytes + demand.added_bytes + demand.rewritten_bytes;
  if (!demand.frees_space) return total_bytes <= available_bytes;
  if (measurement_.is_final) return demand.added_bytes <= available_bytes + measurement_.reserve_bytes;
  return total_bytes <= (measurement_.claimed_bytes > 0 ? available_bytes / 2 : available_bytes);
}

Task<Status> SpaceAdmission::measure_space(bool should_check_activity) {
  Measurement measurement{.claimed_bytes = claimed_bytes_};
  if (should_check_activity && claimed_bytes_ == 0) {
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
    if (!is_target_usable(target)) continue;
    measurement.available_bytes +=
        report.is_reachable ? report.status.available_bytes : target.available_bytes;
    measurement.reserve_bytes += target.resync_reserve_bytes;
  }
  measurement.expiry_time = get_time() + kMeasurementLifetime;
  measurement_ = measurement;
  co_return {};
}

}  // namespace ridge
