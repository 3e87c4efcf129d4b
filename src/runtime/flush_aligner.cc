#include "runtime/flush_aligner.h"

#include <utility>

#include "runtime/runtime.h"

namespace ridge {

Task<> FlushAligner::wait_for_flush_time() {
  if (!counters_ || !counters_->has_recent_client_read(get_time())) co_return;
  const uint64_t completed_bytes = counters_->completed_bytes;
  // A backlog that makes no progress may be that of killed processes.
  const bool has_progressed = std::exchange(last_completed_bytes_, completed_bytes) != completed_bytes;
  if (has_progressed && counters_->requested_bytes >= completed_bytes + kMinBacklogBytes)
    co_await sleep_for(kFlushPeriod - get_time().time_since_epoch() % kFlushPeriod);
}

}  // namespace ridge
