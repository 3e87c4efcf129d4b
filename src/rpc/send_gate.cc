#include "rpc/send_gate.h"

#include <algorithm>

#include "base/assertion.h"

namespace ridge {
namespace {

thread_local SendGate* current_gate = nullptr;

}  // namespace

SendGate::SendGate() {
  RIDGE_ASSERT(current_gate == nullptr, "this thread already has a SendGate");
  current_gate = this;
}

SendGate::~SendGate() {
  current_gate = nullptr;
  opened_.notify_all();
}

SendGate* SendGate::find_current() { return current_gate; }

Condition::Awaiter SendGate::wait_until_open() {
  if (timer_.size() == 0) timer_.spawn(release_waiters_in_time());
  return opened_.wait();
}

void SendGate::release_waiters_if_open() {
  if (timer_.size() == 0 || is_closed()) return;
  timer_.cancel_all();
  opened_.notify_all();
}

Task<> SendGate::release_waiters_in_time() {
  const TimePoint deadline = get_time() + get_max_delay();
  do {
    co_await sleep_until(std::min(get_open_time(), deadline));
  } while (get_time() < deadline && is_closed());
  opened_.notify_all();
}

}  // namespace ridge
