#include "replica/commit_monitor.h"

namespace ridge {
namespace {

// A commit is late after this multiple of the mean. The minimum bounds the rate of the timer's wake-ups.
constexpr int kTimeoutFactor = 3;
constexpr Duration kMinTimeout = 5ms;
constexpr int kAveragedCommitCount = 8;

}  // namespace

CommitMonitor::CommitMonitor(raft::Node& node, std::function<void()> request_processing)
    : node_(node), request_processing_(std::move(request_processing)) {
  tasks_.spawn(watch_commits());
}

void CommitMonitor::record_progress() {
  if (node_.get_commit_index() < awaited_index_) return;
  if (std::exchange(awaited_index_, 0) != 0)
    mean_commit_time_ += (get_time() - append_time_ - mean_commit_time_) / kAveragedCommitCount;
  if (node_.get_commit_index() == node_.get_log().get_last_index()) return;
  awaited_index_ = node_.get_log().get_last_index();
  append_time_ = get_time();
  entry_appended_.notify_all();
}

Task<> CommitMonitor::watch_commits() {
  while (true) {
    const TimePoint deadline = append_time_ + std::max(kMinTimeout, kTimeoutFactor * mean_commit_time_);
    if (awaited_index_ != 0 && get_time() < deadline) {
      co_await sleep_until(deadline);
      continue;
    }
    if (awaited_index_ != 0) {
      node_.reselect_spare_followers();
      request_processing_();
    }
    co_await entry_appended_.wait();
  }
}

}  // namespace ridge
