#pragma once

#include <deque>
#include <ranges>

namespace ridge {

// The states of an object that has one change at a time. A call may see any state from the last confirmed one
// at its start to the last attempted one at its end.
template <typename State>
class VersionHistory {
 public:
  // Spans a change. If it ends without confirm(), its outcome stays unknown, and the history is abandoned.
  class Change {
   public:
    Change(VersionHistory& history, State state) : history_(history) {
      history_.states_.push_back(std::move(state));
    }
    Change(const Change&) = delete;
    ~Change() { history_.is_abandoned_ |= !is_confirmed_; }

    State& get_state() { return history_.states_.back(); }
    void confirm() {
      is_confirmed_ = true;
      ++history_.confirmed_index_;
    }

   private:
    VersionHistory& history_;
    bool is_confirmed_ = false;
  };

  explicit VersionHistory(State state) : states_{std::move(state)} {}

  bool may_change() const { return confirmed_index_ + 1 == states_.size(); }
  bool is_abandoned() const { return is_abandoned_; }
  // Read it before a call, for list_states().
  size_t get_confirmed_index() const { return confirmed_index_; }
  const State& get_confirmed_state() const { return states_[confirmed_index_]; }
  auto list_states(size_t first_index) const {
    return std::ranges::subrange(states_.begin() + first_index, states_.end());
  }

 private:
  std::deque<State> states_;
  size_t confirmed_index_ = 0;
  bool is_abandoned_ = false;
};

}  // namespace ridge
