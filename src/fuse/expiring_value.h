#pragma once

#include <linux/aio_abi.h>

#include <memory>

#include "base/result.h"
#include "runtime/real/unique_descriptor.h"
#include "runtime/runtime.h"

namespace ridge {

// Eight bytes of memory that the kernel zeroes at a deadline, even while this process is stopped. A message
// that includes them by reference cannot be sent late, wherever the process pauses.
//
// They are a field of the next completion in the ring of a Linux AIO context, which polls a timer.
class ExpiringValue {
 public:
  static Result<std::unique_ptr<ExpiringValue>> create(uint64_t value);
  explicit ExpiringValue(uint64_t value) : value_(value) {}
  ExpiringValue(const ExpiringValue&) = delete;
  ~ExpiringValue();

  // Returns the address of the value, which becomes zero at most 10 ms before `deadline`. Returns null if the
  // deadline has passed, or the timer cannot start. The next call invalidates the result.
  char* renew_value(TimePoint deadline);

 private:
  const uint64_t value_;
  aio_context_t context_ = 0;
  UniqueDescriptor timer_;
  TimePoint expiry_time_;
  io_event* pending_event_ = nullptr;  // Null while no poll is running.
};

}  // namespace ridge
