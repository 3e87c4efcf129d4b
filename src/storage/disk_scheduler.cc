#include "storage/disk_scheduler.h"

#include <algorithm>

#include "base/ids.h"

namespace ridge::storage {
namespace {

// This long after the last client write, resync writes no longer need a short queue.
constexpr Duration kWriterIdleTimeout = 1s;

}  // namespace

DiskScheduler::DiskScheduler(const MediaProfile& profile) : profile_(profile) {
  if (profile.is_rotational) elevator_.emplace();
}

void DiskScheduler::Releaser::operator()(DiskScheduler* scheduler) {
  window_permit.reset();
  reader_permit.reset();
  sweep_permit.reset();
  if (is_client_write) scheduler->client_write_cost_ -= cost;
  (is_reserved ? scheduler->reserved_cost_ : scheduler->active_cost_) -= cost;
  scheduler->start_times_.erase(scheduler->start_times_.find(start_time));
  scheduler->grant_requests();
}

DiskScheduler::Permit DiskScheduler::make_permit(uint64_t cost, bool is_reserved) {
  (is_reserved ? reserved_cost_ : active_cost_) += cost;
  return {this, {cost, is_reserved, *start_times_.insert(start_times_.end(), get_time())}};
}

uint64_t DiskScheduler::get_pending_cost() const {
  uint64_t cost = active_cost_ + reserved_cost_ + resync_read_window_.get_waiting_cost() +
                  resync_write_window_.get_waiting_cost();
  for (const Queue& queue : queues_) cost += queue.requests.sum_costs();
  return cost + (elevator_ ? elevator_->get_waiting_bytes() : 0);
}

Duration DiskScheduler::get_oldest_permit_age() const {
  return start_times_.empty() ? 0s : get_time() - *start_times_.begin();
}

Task<DiskScheduler::Permit> DiskScheduler::acquire_extent_read(DiskClass disk_class, SegmentExtent extent,
                                                               FlowId flow_id) {
  ++transfer_count_;
  if (uses_sweeps(disk_class)) return acquire_sweep_permit(disk_class, extent);
  return acquire_read(disk_class, extent.length, flow_id);
}

// The permit has no cost, because the writes that hold the active cost wait for the sweep.
Task<DiskScheduler::Permit> DiskScheduler::acquire_sweep_permit(DiskClass disk_class, SegmentExtent extent) {
  Elevator::SweepPermit sweep_permit =
      co_await elevator_->join_sweep(extent, /*may_defer=*/disk_class == DiskClass::kScrub);
  Permit permit = make_permit(0, false);
  permit.get_deleter().sweep_permit = std::move(sweep_permit);
  co_return permit;
}

Task<DiskScheduler::Permit> DiskScheduler::acquire_read(DiskClass disk_class, uint64_t byte_count,
                                                        FlowId flow_id) {
  const uint64_t cost = profile_.read_cost + byte_count;
  if (disk_class == DiskClass::kClientRead) return acquire_client_read_permit(cost, flow_id);
  if (disk_class != DiskClass::kResync) return acquire_permit(disk_class, cost);
  return acquire_resync_permit(resync_read_window_, cost, 0);
}

Task<DiskScheduler::Permit> DiskScheduler::acquire_write(DiskClass disk_class, uint64_t byte_count,
                                                         FlowId flow_id) {
  ++transfer_count_;
  const bool has_writers =
      client_write_cost_ > 0 || get_time() < last_client_write_time_ + kWriterIdleTimeout;
  // A rotating disk needs a long queue to form large batches.
  if (disk_class != DiskClass::kResync || !has_writers || elevator_)
    return acquire_permit(disk_class, kWriteCost + byte_count,
                          disk_class == DiskClass::kClientWrite ? flow_id : FlowId());
  // The clients' own queue must not take the share of resync.
  const uint64_t share_cost = client_write_cost_ * kWeights[to_integer(DiskClass::kResync)] /
                              kWeights[to_integer(DiskClass::kClientWrite)];
  return acquire_resync_permit(resync_write_window_, kWriteCost + byte_count, share_cost);
}

Task<DiskScheduler::Permit> DiskScheduler::acquire_resync_permit(LatencyWindow& window, uint64_t cost,
                                                                 uint64_t guaranteed_cost) {
  LatencyWindow::Permit window_permit = co_await window.acquire_permit(cost, guaranteed_cost);
  Permit permit = co_await acquire_permit(DiskClass::kResync, cost);
  permit.get_deleter().window_permit = std::move(window_permit);
  co_return permit;
}

Task<DiskScheduler::Permit> DiskScheduler::acquire_client_read_permit(uint64_t cost, FlowId flow_id) {
  ReaderWindows::Permit reader_permit =
      co_await reader_windows_.acquire_permit(flow_id.user_id, cost, client_write_cost_);
  Permit permit = co_await acquire_permit(DiskClass::kClientRead, cost, flow_id);
  permit.get_deleter().reader_permit = std::move(reader_permit);
  co_return permit;
}

Task<DiskScheduler::Permit> DiskScheduler::acquire_permit(DiskClass disk_class, uint64_t cost,
                                                          FlowId flow_id) {
  if (disk_class == DiskClass::kClientRead && reserved_cost_ + cost <= profile_.reserved_read_cost)
    co_return make_permit(cost, true);
  Queue& queue = queues_[to_integer(disk_class)];
  // A class earns no credit while it is idle.
  queue.virtual_time = std::max(queue.virtual_time, virtual_time_);
  Request request;
  request.cost = cost;
  queue.requests.push_entry(flow_id, request);
  grant_requests();
  co_await request.granted.wait();
  co_return std::move(request.permit);
}

void DiskScheduler::grant_requests() {
  while (true) {
    Queue& queue = *std::ranges::min_element(queues_, {}, [](Queue& candidate) {
      return candidate.requests.find_front() == nullptr ? UINT64_MAX : candidate.virtual_time;
    });
    FairQueue::Entry* const entry = queue.requests.find_front();
    if (entry == nullptr) return;
    auto& request = static_cast<Request&>(*entry);
    // Smaller requests do not pass a large one, which would starve it.
    if (active_cost_ > 0 && active_cost_ + request.cost > profile_.max_active_cost) return;
    queue.requests.pop_front();
    virtual_time_ = queue.virtual_time;
    queue.virtual_time += request.cost / kWeights[&queue - queues_.data()];
    request.permit = make_permit(request.cost, false);
    if (&queue == &queues_[to_integer(DiskClass::kClientWrite)]) {
      request.permit.get_deleter().is_client_write = true;
      client_write_cost_ += request.cost;
      last_client_write_time_ = get_time();
    }
    request.granted.set();
  }
}

}  // namespace ridge::storage
