#include "meta/quota/demand_table.h"

#include <ranges>

namespace ridge {
namespace {

constexpr size_t kMinCleanupSize = 64;

}  // namespace

TimePoint DemandTable::add_request(const RequestHeader& header, TimePoint end_time) {
  if (periods_.size() >= cleanup_size_) {
    const TimePoint now = get_time();
    absl::erase_if(periods_, [&](const auto& entry) { return entry.second.end_time <= now; });
    cleanup_size_ = kMinCleanupSize + 2 * periods_.size();
  }
  Period& period = periods_[{header.session_id, header.sequence}];
  // A request without a sequence number cannot be told from an earlier one.
  if (header.sequence == 0) period = {};
  period.end_time = end_time;
  changed_.notify_all();
  return period.start_time;
}

Task<> DemandTable::wait_for_requests(TimePoint deadline) {
  const auto get_end_time = [&](RequestKey key) {
    const auto entry = periods_.find(key);
    return entry == periods_.end() ? TimePoint::min() : std::min(entry->second.end_time, deadline);
  };
  const auto keys = std::views::keys(periods_);
  for (const RequestKey key : std::vector(keys.begin(), keys.end())) {
    while (get_time() < get_end_time(key)) co_await changed_.wait_until(get_end_time(key));
  }
}

}  // namespace ridge
