#pragma once

#include "base/units.h"

namespace ridge {

// Surrounds a system call that is usually fast, in code that cannot suspend. If it holds up the event loop
// for 50 to 100 ms, a standby thread runs the loop, without the caller's TaskDomain, until the call returns.
// A mutex passes the loop between the two threads, so they never run it at the same time
// (journal/201-sick-metadata-nodes.md).
//
// It has no effect outside an event loop, or with a coroutine of another domain on the stack. The surrounded
// code must not touch anything that other domains use.
class BlockingCall {
 public:
  // After `standby_timeout` the standby thread stops too, so that a hung disk looks like a paused process.
  explicit BlockingCall(Duration standby_timeout);
  BlockingCall(const BlockingCall&) = delete;
  ~BlockingCall();

 private:
  class StandbyThread;

  StandbyThread* standby_ = nullptr;
};

}  // namespace ridge
