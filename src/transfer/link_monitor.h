#pragma once

#include <absl/cleanup/cleanup.h>

#include "runtime/task_group.h"

namespace ridge {

// Tells whether this host's network link limits its uploads. It has no timer while none is running.
class LinkMonitor {
 public:
  // True if bytes were waiting for the link in most recent samples.
  bool is_saturated() const { return backlog_score_ >= kMaxBacklogScore / 2; }

  // Samples the link until the result is destroyed.
  [[nodiscard]] auto track_upload() {
    ++upload_count_;
    has_new_upload_ = true;
    if (task_.size() == 0) task_.spawn(sample_link());
    return absl::Cleanup([this] { --upload_count_; });
  }

 private:
  static constexpr int kMaxBacklogScore = 4;

  Task<> sample_link();

  uint64_t upload_count_ = 0;
  bool has_new_upload_ = false;  // Since the last sample.
  int backlog_score_ = 0;        // Each sample moves it by one.
  TaskGroup task_;
};

}  // namespace ridge
