#include "meta/jobs/job_run.h"

namespace ridge {
namespace {

constexpr size_t kMaxBufferedBytes = kMiB;
// It also bounds the delay of a cancellation, which the next poll carries.
constexpr Duration kMaxPollTime = 200ms;

size_t get_event_size(const TreeEvent& event) {
  return sizeof(event) + event.path.size() + (event.error ? event.error->message.size() : 0);
}

}  // namespace

TreeJobRun::TreeJobRun(TreeJobRecord job_record, uint64_t run_id, Duration poll_timeout)
    : record(std::move(job_record)),
      progress(record.result.value_or(TreeJobProgress{run_id})),
      poll_timeout_(poll_timeout) {}

Task<> TreeJobRun::add_event(TreeEvent event) {
  if (event.error) ++progress.failure_count;
  while (buffered_bytes_ >= kMaxBufferedBytes) {
    if (get_time() >= poll_time_ + poll_timeout_) co_return;
    co_await polled_.wait_until(poll_time_ + poll_timeout_);
  }
  buffered_bytes_ += get_event_size(event);
  events_.push_back(std::move(event));
  reply_available_.notify_all();
}

void TreeJobRun::record_poll(const PollTreeJobRequest& request) {
  poll_time_ = get_time();
  is_forgotten_ |= request.should_forget;
  const uint64_t event_count = request.run_id == progress.run_id ? request.received_event_count : 0;
  for (; received_event_count_ < event_count && !events_.empty(); ++received_event_count_) {
    buffered_bytes_ -= get_event_size(events_.front());
    events_.pop_front();
  }
  polled_.notify_all();
}

Task<PollTreeJobReply> TreeJobRun::wait_for_reply() {
  if (events_.empty() && !is_finished_) co_await reply_available_.wait_for(kMaxPollTime);
  co_return PollTreeJobReply{progress, {events_.begin(), events_.end()}, stall_cause, is_finished_};
}

void TreeJobRun::mark_as_finished() {
  is_finished_ = true;
  stall_cause.reset();
  poll_time_ = get_time();
  reply_available_.notify_all();
}

Task<> TreeJobRun::wait_until_forgotten(Duration retention) {
  while (!is_forgotten_ && get_time() < poll_time_ + retention)
    co_await polled_.wait_until(poll_time_ + retention);
}

}  // namespace ridge
