#pragma once

#include "runtime/task_group.h"

namespace ridge {

// While it exists, it can delay the requests of all RpcClients on its thread. Those for one peer then share a
// system call, and the peer's wake-up. A thread has at most one.
class SendGate {
 public:
  SendGate();
  SendGate(const SendGate&) = delete;
  virtual ~SendGate();

  // Returns null if this thread has none.
  static SendGate* find_current();

  bool is_closed() { return get_time() < get_open_time(); }
  // Also returns when the gate is destroyed, and get_max_delay() after the first present waiter came.
  Condition::Awaiter wait_until_open();
  virtual Duration get_max_delay() const = 0;
  // Call it after get_open_time() may have fallen.
  void release_waiters_if_open();

  // An RpcClient calls it whenever it sends requests.
  void record_send() { last_send_time_ = get_time(); }

 protected:
  TimePoint get_last_send_time() const { return last_send_time_; }

 private:
  virtual TimePoint get_open_time() = 0;
  Task<> release_waiters_in_time();

  TimePoint last_send_time_ = TimePoint::min();
  Condition opened_;
  TaskGroup timer_;
};

}  // namespace ridge
