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
void FairQueue::Level<Child>::charge_front(uint64_t cost) {
  Node& child = *order.begin();
  order.erase(order.begin());
  served_time = child.virtual_time;
  child.virtual_time += cost;
  order.insert(child);
}

template <typename Child>
void FairQueue::Level<Child>::erase_front() {
  const uint64_t id = order.begin()->id;
  order.erase(order.begin());
  children.erase(id);
}

void FairQueue::push_entry(FlowId flow_id, Entry& entry) {
  if (RIDGE_IS_BUG_PLANTED("fair-queue-ignores-flows")) flow_id = {};
  users_.get_child(flow_id.user_id).clients.get_child(flow_id.client_id).entries.push_back(entry);
}

FairQueue::Entry* FairQueue::find_front() {
  for (; !users_.order.empty(); users_.erase_front()) {
    for (Level<ClientNode>& clients = users_.get_front().clients; !clients.order.empty();
         clients.erase_front()) {
      if (!clients.get_front().entries.empty()) return &clients.get_front().entries.front();
    }
  }
  return nullptr;
}

void FairQueue::pop_front() {
  Level<ClientNode>& clients = users_.get_front().clients;
  const uint64_t cost = clients.get_front().entries.front().cost;
  clients.get_front().entries.pop_front();
  clients.charge_front(cost);
  users_.charge_front(cost);
}

uint64_t FairQueue::sum_costs() const {
  uint64_t cost = 0;
  for (const auto& [user_id, user] : users_.children) {
    for (const auto& [client_id, client] : user.clients.children) {
      for (const Entry& entry : client.entries) cost += entry.cost;
    }
  }
  return cost;
}

}  // namespace ridge
