#include "storage/disk_scheduler.h"

#include <algorithm>

#include "base/ids.h"

namespace ridge::storage {

void DiskScheduler::Releaser::operator()(DiskScheduler* scheduler) const {
  (is_reserved ? scheduler->reserved_cost_ : scheduler->active_cost_) -= cost;
  scheduler->start_times_.erase(scheduler->start_times_.find(start_time));
  scheduler->grant_requests();
}

DiskScheduler::Permit DiskScheduler::make_permit(uint64_t cost, bool is_reserved) {
  (is_reserved ? reserved_cost_ : active_cost_) += cost;
  return {this, {cost, is_reserved, *start_times_.insert(start_times_.end(), get_time())}};
}

uint64_t DiskScheduler::get_pending_cost() const {
  uint64_t cost = active_cost_ + reserved_cost_;
  for (const Queue& queue : queues_) {
    for (const Request& request : queue.requests) cost += request.cost;
  }
  return cost;
}

Duration DiskScheduler::get_oldest_permit_age() const {
  return start_times_.empty() ? 0s : get_time() - *start_times_.begin();
}

Task<DiskScheduler::Permit> DiskScheduler::acquire_permit(DiskClass disk_class, uint64_t cost) {
  if (disk_class == DiskClass::kClientRead && reserved_cost_ + cost <= kReservedReadCost)
    co_return make_permit(cost, true);
  Queue& queue = queues_[to_integer(disk_class)];
  // A class earns no credit while it is idle.
  queue.virtual_time = std::max(queue.virtual_time, virtual_time_);
  Request request;
  request.cost = cost;
  queue.requests.push_back(request);
  grant_requests();
  co_await request.granted.wait();
  co_return std::move(request.permit);
}

void DiskScheduler::grant_requests() {
  while (true) {
    Queue& queue = *std::ranges::min_element(queues_, {}, [](const Queue& candidate) {
      return candidate.requests.empty() ? UINT64_MAX : candidate.virtual_time;
    });
    if (queue.requests.empty()) return;
    Request& request = queue.requests.front();
    // Smaller requests do not pass a large one, which would starve it.
    if (active_cost_ > 0 && active_cost_ + request.cost > kMaxActiveCost) return;
    queue.requests.pop_front();
    virtual_time_ = queue.virtual_time;
    queue.virtual_time += request.cost / kWeights[&queue - queues_.data()];
    request.permit = make_permit(request.cost, false);
    request.granted.set();
  }
}

}  // namespace ridge::storage
