#pragma once

#include <vector>

#include "runtime/runtime.h"

namespace ridge {

// Records when the entries of a queue make progress, so that an entry can tell whether the queue ahead of it
// advances. Only finitely many entries are ahead of one, so later entries cannot keep a stuck one waiting.
class ProgressLog {
 public:
  // get_last_time() is too early by less than this.
  static constexpr Duration kResolution = 100ms;

  void record_progress(uint64_t sequence);
  // Returns the time of the last progress of an entry up to `sequence`, or TimePoint::min(). Progress that is
  // older than about a minute may be forgotten.
  TimePoint get_last_time(uint64_t sequence) const;
  void clear() { records_.clear(); }

 private:
  struct Record {
    uint64_t sequence = 0;
    TimePoint time;
  };

  std::vector<Record> records_;  // Both members ascend.
};

}  // namespace ridge
