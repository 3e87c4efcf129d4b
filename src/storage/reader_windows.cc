#include "storage/reader_windows.h"

#include <algorithm>

#include "base/simulation_hooks.h"

namespace ridge::storage {
namespace {

constexpr Duration kLightReaderTimeout = 2s;

}  // namespace

void ReaderWindows::Releaser::operator()(ReaderWindows* windows) const {
  Reader& reader = windows->readers_.at(user_id);
  reader.active_cost -= cost;
  reader.released.notify_all();
  if (--reader.permit_count == 0) windows->readers_.erase(user_id);
}

bool ReaderWindows::has_other_light_reader(uint32_t user_id) const {
  if (RIDGE_IS_BUG_PLANTED("reader-window-unbounded")) return false;
  return get_time() < light_readers_[light_readers_[0].first == user_id ? 1 : 0].second + kLightReaderTimeout;
}

Task<ReaderWindows::Permit> ReaderWindows::acquire_permit(uint32_t user_id, uint64_t cost,
                                                          const uint64_t& write_cost) {
  Reader& reader = readers_[user_id];
  if (reader.permit_count++ == 0) {
    if (light_readers_[0].first != user_id) light_readers_[1] = light_readers_[0];
    light_readers_[0] = {user_id, get_time()};
  }
  Permit permit(this, {user_id, 0});
  const Semaphore::Permit queue_head = co_await reader.queue.acquire();
  while (reader.active_cost >= std::max(kMinWindowCost, write_cost) && has_other_light_reader(user_id))
    co_await reader.released.wait();
  reader.active_cost += cost;
  permit.get_deleter().cost = cost;
  co_return permit;
}

}  // namespace ridge::storage
