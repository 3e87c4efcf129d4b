#include "rpc/progress_log.h"

#include <algorithm>

namespace ridge {
namespace {

constexpr size_t kMaxRecordCount = 1min / ProgressLog::kResolution;

}  // namespace

void ProgressLog::record_progress(uint64_t sequence) {
  while (!records_.empty() && records_.back().sequence >= sequence) records_.pop_back();
  const TimePoint now = get_time();
  if (!records_.empty() && now - records_.back().time < kResolution) return;
  if (records_.size() == kMaxRecordCount) records_.erase(records_.begin());
  records_.push_back({sequence, now});
}

TimePoint ProgressLog::get_last_time(uint64_t sequence) const {
  const auto end = std::ranges::upper_bound(records_, sequence, {}, &Record::sequence);
  return end == records_.begin() ? TimePoint::min() : std::prev(end)->time;
}

}  // namespace ridge
