#pragma once

#include <linux/fuse.h>
#include <sched.h>

#include <chrono>
#include <optional>

#include "base/units.h"

namespace ridge {

// Decides whether the mount polls for its next request instead of sleeping. A program that makes many small
// reads and writes otherwise waits mostly for the mount's CPU to wake up (journal/222-small-calls.md).
class RequestSpinner {
 public:
  void record_request(uint32_t opcode) {
    const bool is_transfer = opcode == FUSE_READ || opcode == FUSE_WRITE;
    const bool is_prompt = !idle_start_time_ || Clock::now() - *idle_start_time_ < kMaxPromptGap;
    score_ = !is_transfer ? 0 : is_prompt ? std::min(score_ + 1, 2 * kMinScore) : score_ / 2;
    idle_start_time_.reset();
  }

  // Call it when there is no request. Returns true if the caller should look again.
  bool spin_once() {
    if (score_ == 0) return false;
    const Clock::time_point now = Clock::now();
    if (!idle_start_time_) idle_start_time_ = now;
    if (score_ < kMinScore || now - *idle_start_time_ >= kMaxSpinTime) return false;
    // The program may be waiting for this CPU.
    ::sched_yield();
    return true;
  }

 private:
  using Clock = std::chrono::steady_clock;

  static constexpr Duration kMaxSpinTime = 50us;
  // It includes the time that the mount takes to wake up.
  static constexpr Duration kMaxPromptGap = 200us;
  // It spins only after this many prompt reads and writes in a row.
  static constexpr int kMinScore = 16;

  int score_ = 0;
  std::optional<Clock::time_point> idle_start_time_;
};

}  // namespace ridge
