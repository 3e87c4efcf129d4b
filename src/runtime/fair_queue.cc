#include "runtime/fair_queue.h"

#include "base/simulation_hooks.h"

namespace ridge {

template <typename Child>
Child& FairQueue::Level<Child>::get_child(uint64_t id) {
  const auto [position, is_new] = children.try_emplace(id);
  Child& child = position->second;
  if (is_new) {
    child.id = id;
    child.virtual_time = served_time;
    order.insert(child);
  }
  return child;
}

template <typename Child>
FairQueue::Entry* FairQueue::Level<Child>::find_front() {
  while (!order.empty()) {
    auto& child = static_cast<Child&>(*order.begin());
    if (Entry* entry = child.find_front()) return entry;
    const uint64_t child_id = child.id;
    order.erase(order.begin());
    children.erase(child_id);
  }
  return nullptr;
}

template <typename Child>
uint64_t FairQueue::Level<Child>::pop_front() {
  auto& child = static_cast<Child&>(*order.begin());
  const uint64_t cost = child.pop_front();
  order.erase(order.begin());
  served_time = child.virtual_time;
  child.virtual_time += cost;
  order.insert(child);
  return cost;
}

template <typename Child>
uint64_t FairQueue::Level<Child>::sum_costs() const {
  uint64_t cost = 0;
  for (const auto& [child_id, child] : children) cost += child.sum_costs();
  return cost;
}

uint64_t FairQueue::ClientNode::pop_front() {
  const uint64_t cost = entries.front().cost;
  entries.pop_front();
  return cost;
}

uint64_t FairQueue::ClientNode::sum_costs() const {
  uint64_t cost = 0;
  for (const Entry& entry : entries) cost += entry.cost;
  return cost;
}

void FairQueue::push_entry(FlowId flow_id, Entry& entry, uint8_t class_id) {
  if (RIDGE_IS_BUG_PLANTED("fair-queue-ignores-flows")) flow_id = {};
  if (RIDGE_IS_BUG_PLANTED("fair-queue-ignores-classes")) class_id = 0;
  users_.get_child(flow_id.user_id).get_child(class_id).get_child(flow_id.client_id).entries.push_back(entry);
}

FairQueue::Entry* FairQueue::find_front() { return users_.find_front(); }

void FairQueue::pop_front() { users_.pop_front(); }

uint64_t FairQueue::sum_costs() const { return users_.sum_costs(); }

}  // namespace ridge
