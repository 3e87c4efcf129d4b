#pragma once

#include <absl/functional/any_invocable.h>

#include <memory>
#include <optional>

#include "runtime/synchronization.h"

namespace ridge {

class BulkWorkPool;

// Makes a system call on the event loop's own thread, between two rounds of coroutines. That saves two thread
// switches, and the call finds its bytes in the processor's cache. If the call hangs, a standby thread runs
// the loop (journal/362-inline-transfers.md).
class InlineCaller {
 public:
  struct CallResult {
    int64_t value = 0;
    Duration wait_time{};  // The duration of the call if the thread slept in it, and otherwise zero.
  };

  explicit InlineCaller(BulkWorkPool& bulk_work_pool) : bulk_work_pool_(bulk_work_pool) {}

  // Returns nullopt without calling `function` if it would delay another call, or if the loop is short of CPU
  // time. After cancellation it may still run, so it must own everything that it uses.
  Task<std::optional<CallResult>> try_call(absl::AnyInvocable<int64_t()> function);
  // Makes a try_call() whose function has not started return nullopt.
  void decline_pending_call();
  bool has_pending_call() const { return pending_call_ != nullptr; }
  // For the event loop, with no coroutine on the stack.
  void run_pending_call();

 private:
  struct Call {
    absl::AnyInvocable<int64_t()> function;
    std::optional<CallResult> result;
    Event finished;
  };

  BulkWorkPool& bulk_work_pool_;
  std::shared_ptr<Call> pending_call_;
  bool is_in_call_ = false;
};

}  // namespace ridge
