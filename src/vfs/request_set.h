#pragma once

#include <absl/container/btree_set.h>

#include <algorithm>
#include <functional>
#include <memory>

#include "runtime/synchronization.h"

namespace ridge {

// Running requests, by a key such as a node id, for which later requests can wait.
class RequestSet {
 private:
  using Entry = std::pair<uint64_t, uint64_t>;  // A key, and the number of the add_request() call.
  struct Remover {
    void operator()(RequestSet* set) const {
      set->entries_.erase(entry);
      set->entry_removed_.notify_all();
    }
    Entry entry;
  };

 public:
  // Its destruction removes the request. It must not outlive the set.
  using Membership = std::unique_ptr<RequestSet, Remover>;

  Membership add_request(uint64_t key = 0) { return {this, {*entries_.emplace(key, ++last_number_).first}}; }
  bool has_request(uint64_t key, uint64_t max_number = UINT64_MAX) const {
    const auto entry = entries_.lower_bound({key, 0});
    return entry != entries_.end() && *entry <= Entry(key, max_number);
  }
  // Waits only for the requests that were added before the start of the task.
  Task<> wait_for_requests(uint64_t key = 0) {
    for (const uint64_t max_number = last_number_; has_request(key, max_number);)
      co_await entry_removed_.wait();
  }
  // The same for all keys for which `is_selected` returns true.
  Task<> wait_for_selected_requests(std::function<bool(uint64_t)> is_selected) {
    const auto is_awaited = [&, max_number = last_number_](const Entry& entry) {
      return entry.second <= max_number && is_selected(entry.first);
    };
    while (std::ranges::any_of(entries_, is_awaited)) co_await entry_removed_.wait();
  }

 private:
  absl::btree_set<Entry> entries_;
  uint64_t last_number_ = 0;
  Condition entry_removed_;
};

}  // namespace ridge
