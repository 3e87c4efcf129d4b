#pragma once

#include "base/result.h"
#include "runtime/task.h"

namespace ridge {

// What a shard's requests need from its change log: no change is acknowledged behind a sealed log.
class AcknowledgementGate {
 public:
  // Returns kBusy while the waits below would not end soon, so that their number is bounded.
  virtual Status check_admission() const = 0;
  // Call it after the commit of a mutation.
  virtual Task<> wait_before_acknowledgement() = 0;
  // Call it after the commit of a preparation, whose changes another shard will acknowledge.
  virtual Task<> wait_before_vote() = 0;

 protected:
  ~AcknowledgementGate() = default;
};

}  // namespace ridge
