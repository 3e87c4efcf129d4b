#include "transfer/link_monitor.h"

#include "runtime/network.h"

namespace ridge {
namespace {

constexpr uint64_t kMinBacklogBytes = 128 * kKiB;

}  // namespace

Task<> LinkMonitor::sample_link() {
  Backoff interval(4ms, 200ms);
  // A pause between two small uploads must not restart the short intervals, each of which wakes the process.
  for (co_await interval.wait(); std::exchange(has_new_upload_, false) || upload_count_ > 0;
       co_await interval.wait()) {
    if (upload_count_ == 0) continue;
    const bool is_backlogged = get_runtime().get_network().count_queued_bytes() >= kMinBacklogBytes;
    backlog_score_ = std::clamp(backlog_score_ + (is_backlogged ? 1 : -1), 0, kMaxBacklogScore);
  }
}

}  // namespace ridge
