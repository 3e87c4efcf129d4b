#include "meta/jobs/job_run.h"

#include <algorithm>

#include "runtime/task_group.h"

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

Task<> TreeJobRun::wait_for_event_space() {
  while (buffered_bytes_ >= kMaxBufferedBytes) co_await polled_.wait();
}

void TreeJobRun::add_event(TreeEvent event) {
  if (event.error) ++progress.failure_count;
  if (poll_timeout_ == Duration{}) return;
  buffered_bytes_ += get_event_size(event);
  events_.push_back(std::move(event));
  reply_available_.notify_all();
}

void TreeJobRun::record_poll(const PollTreeJobRequest& request) {
  poll_time_ = get_time();
  is_forgotten_ |= request.should_forget;
  const bool is_of_this_run = request.run_id == progress.run_id;
  if (is_of_this_run) answered_challenge_ = std::clamp(request.challenge, answered_challenge_, challenge_);
  const uint64_t event_count = is_of_this_run ? request.received_event_count : 0;
  for (; received_event_count_ < event_count && !events_.empty(); ++received_event_count_) {
    buffered_bytes_ -= get_event_size(events_.front());
    events_.pop_front();
  }
  polled_.notify_all();
}

Task<PollTreeJobReply> TreeJobRun::wait_for_reply() {
  if (events_.empty() && !is_finished_ && answered_challenge_ == challenge_)
    co_await reply_available_.wait_for(kMaxPollTime);
  co_return PollTreeJobReply{
      progress, {events_.begin(), events_.end()}, stall_cause, is_finished_, challenge_};
}

void TreeJobRun::mark_as_finished() {
  is_finished_ = true;
  stall_cause.reset();
  poll_time_ = get_time();
  reply_available_.notify_all();
}

Task<bool> TreeJobRun::confirm_requester() {
  const uint64_t challenge = ++challenge_;
  reply_available_.notify_all();
  const TimePoint deadline = get_time() + poll_timeout_ / 6;
  while (answered_challenge_ < challenge) {
    if (!co_await polled_.wait_until(deadline)) co_return false;
  }
  co_return true;
}

Task<bool> TreeJobRun::run_while_polled(Task<> task) {
  TaskGroup group;
  group.spawn(std::move(task));
  while (!is_requester_absent()) {
    if (co_await with_timeout(poll_time_ + poll_timeout_ - get_time(), group.join())) co_return true;
  }
  co_return false;
}

Task<bool> TreeJobRun::wait_for_poll(Duration retention) {
  if (!is_forgotten_ && !co_await polled_.wait_until(poll_time_ + retention)) is_forgotten_ = true;
  co_return !is_forgotten_;
}

void TreeJobRun::forget() {
  is_forgotten_ = true;
  polled_.notify_all();
}

}  // namespace ridge
