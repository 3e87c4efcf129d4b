#include "meta/quota/demand_table.h"

#include <ranges>

namespace ridge {
namespace {

constexpr size_t kMinCleanupSize = 64;

}  // namespace

void DemandTable::add_request(const RequestHeader& header, TimePoint end_time) {
  if (end_times_.size() >= cleanup_size_) {
    const TimePoint now = get_time();
    absl::erase_if(end_times_, [&](const auto& entry) { return entry.second <= now; });
    cleanup_size_ = kMinCleanupSize + 2 * end_times_.size();
  }
  end_times_[{header.session_id, header.sequence}] = end_time;
  changed_.notify_all();
}

Task<> DemandTable::wait_for_requests(TimePoint deadline) {
  const auto get_end_time = [&](RequestKey key) {
    const auto entry = end_times_.find(key);
    return entry == end_times_.end() ? TimePoint::min() : std::min(entry->second, deadline);
  };
  const auto keys = std::views::keys(end_times_);
  for (const RequestKey key : std::vector(keys.begin(), keys.end())) {
    while (get_time() < get_end_time(key)) co_await changed_.wait_until(get_end_time(key));
  }
}

}  // namespace ridge
