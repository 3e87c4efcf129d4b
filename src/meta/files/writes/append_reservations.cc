#include "meta/files/writes/append_reservations.h"

#include "base/simulation_hooks.h"
#include "base/units.h"

namespace ridge {
namespace {

constexpr Duration kMaxWaitTime = 1s;
// A reservation of a client that has died expires. The maximum is well below the timeout of a commit.
constexpr Duration kMinReservationTime = 2s;
constexpr Duration kReservationTimePerMiB = 500ms;
constexpr Duration kMaxReservationTime = 20s;

}  // namespace

Task<> AppendReservations::wait_for_release(InodeId inode_id, SessionId session_id) {
  const TimePoint deadline = get_time() + kMaxWaitTime;
  while (!check_append(inode_id, session_id)) {
    if (!co_await released_.wait_until(deadline)) co_return;
  }
}

Status AppendReservations::check_append(InodeId inode_id, SessionId session_id) const {
  const auto entry = reservations_.find(inode_id);
  if (entry == reservations_.end() || entry->second.session_id == session_id ||
      get_time() >= entry->second.deadline)
    return {};
  return make_error(ErrorCode::kBusy, "another client is appending to inode {}", inode_id);
}

void AppendReservations::record_result(InodeId inode_id, SessionId session_id, uint64_t byte_count,
                                       const Status& status) {
  if (status && reservations_.erase(inode_id) > 0) released_.notify_all();
  if (!status.has_error_code(ErrorCode::kConflict)) return;
  RIDGE_RECORD_BRANCH("end of a file reserved for an append");
  absl::erase_if(reservations_, [](const auto& entry) { return get_time() >= entry.second.deadline; });
  const Duration duration =
      kMinReservationTime + kReservationTimePerMiB * static_cast<int64_t>(byte_count / kMiB);
  reservations_[inode_id] = {session_id, get_time() + std::min(duration, kMaxReservationTime)};
}

}  // namespace ridge
