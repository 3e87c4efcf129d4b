#pragma once

#include <absl/container/node_hash_map.h>

#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>
#include <cstdint>

#include "base/flow_id.h"

namespace ridge {

// Serves equal costs to each user, within a user to each class, and within a class to each client (start-time
// fair queueing on three levels). The entries of one flow and class keep their order. An idle flow earns no
// credit.
class FairQueue {
 public:
  // Destroying it removes it from the queue.
  struct Entry
      : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    uint64_t cost = 0;
  };

  void push_entry(FlowId flow_id, Entry& entry, uint8_t class_id = 0);
  // Returns null if the queue is empty.
  Entry* find_front();
  // Removes the result of the preceding find_front(), and charges its cost.
  void pop_front();
  uint64_t sum_costs() const;

 private:
  struct Node : boost::intrusive::set_base_hook<> {
    friend bool operator<(const Node& left, const Node& right) {
      return left.virtual_time < right.virtual_time;
    }

    uint64_t id = 0;
    uint64_t virtual_time = 0;
  };

  // A child without entries stays until its turn, so that its last cost still counts if it returns.
  template <typename Child>
  struct Level : Node {
    Child& get_child(uint64_t id);
    Entry* find_front();
    // Returns the cost of the removed entry.
    uint64_t pop_front();
    uint64_t sum_costs() const;

    absl::node_hash_map<uint64_t, Child> children;
    boost::intrusive::multiset<Node> order;
    uint64_t served_time = 0;
  };

  struct ClientNode : Node {
    Entry* find_front() { return entries.empty() ? nullptr : &entries.front(); }
    uint64_t pop_front();
    uint64_t sum_costs() const;

    boost::intrusive::list<Entry, boost::intrusive::constant_time_size<false>> entries;
  };
  using ClassNode = Level<ClientNode>;
  using UserNode = Level<ClassNode>;

  Level<UserNode> users_;
};

}  // namespace ridge
