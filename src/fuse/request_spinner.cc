#include "fuse/request_spinner.h"

#include <sched.h>

#include <algorithm>

#include "runtime/runtime.h"

namespace ridge {
namespace {

constexpr size_t kMaxCallerCount = 8;
// On a virtual machine, the two wake-ups between a reply and the next request can take most of this time.
constexpr Duration kMaxSpinTime = 1ms;
// It spins only after this many prompt requests of one thread.
constexpr int kMinScore = 16;
constexpr int kMaxScore = 16 * kMinScore;
// Spinning saves a fraction of a millisecond for a path, which is nothing beside a pause of this length. The
// requests of a few paths must not reach kMinScore after it (journal/806-no-polling-between-slow-calls.md).
constexpr Duration kLongPauseTime = 10ms;
constexpr int kScoreAfterLongPause = -4 * kMinScore;
constexpr Duration kMaxReplyDelay = 30us;
constexpr Duration kLoadCheckInterval = 2ms;

int count_usable_cpus() {
  cpu_set_t cpus{};
  ::sched_getaffinity(0, sizeof(cpus), &cpus);
  return CPU_COUNT(&cpus);
}

}  // namespace

RequestSpinner::RequestSpinner(int descriptor)
    : host_load_(kLoadCheckInterval), cpu_count_(count_usable_cpus()) {
  while (callers_.size() < kMaxCallerCount) callers_.emplace_back(descriptor);
}

void RequestSpinner::record_request(const fuse_in_header& header) {
  const TimePoint now = get_time();
  const auto thread_id = static_cast<pid_t>(header.pid);
  // No thread waits for these requests.
  if (thread_id == 0 || header.opcode == FUSE_RELEASE || header.opcode == FUSE_RELEASEDIR) return;
  auto caller = std::ranges::find(callers_, thread_id, &Caller::thread_id);
  if (caller == callers_.end()) {
    caller = std::ranges::min_element(callers_, {}, &Caller::request_time);
    caller->thread_id = thread_id;
    caller->score = std::min(caller->score, 0);
  }
  const Duration pause = now - std::exchange(caller->request_time, now);
  if (pause < kMaxSpinTime) {
    caller->score = std::min(caller->score + 1, kMaxScore);
  } else {
    caller->score =
        pause < kLongPauseTime ? std::min(caller->score, caller->score / 2) : kScoreAfterLongPause;
  }
  caller->pending_request_id = header.unique;
}

bool RequestSpinner::offer_reply(std::span<const iovec> vectors) {
  const uint64_t request_id = static_cast<const fuse_out_header*>(vectors.front().iov_base)->unique;
  const auto caller = std::ranges::find(callers_, request_id, &Caller::pending_request_id);
  // A notification has the id zero.
  if (request_id == 0 || caller == callers_.end()) return false;
  caller->pending_request_id = 0;
  caller->reply_time = get_time();
  return is_spinning_ && caller->score >= kMinScore &&
         caller->reply_thread.offer_reply(caller->thread_id, vectors);
}

bool RequestSpinner::has_active_caller() const {
  return std::ranges::any_of(callers_, [](const Caller& caller) {
    return caller.score >= kMinScore && caller.reply_thread.get_cpu() != ::sched_getcpu() &&
           get_time() - caller.request_time < kMaxSpinTime;
  });
}

bool RequestSpinner::continue_spinning() {
  const bool was_spinning = std::exchange(is_spinning_, has_active_caller() && has_idle_cpu());
  if (!was_spinning && !is_spinning_) return false;
  const TimePoint now = get_time();
  for (Caller& caller : callers_) {
    if (!is_spinning_ || now - caller.reply_time >= kMaxReplyDelay) caller.reply_thread.flush_reply();
  }
  return is_spinning_;
}

bool RequestSpinner::has_idle_cpu() {
  const std::optional<int> runnable_count = host_load_.count_runnable_threads();
  const auto is_polling = [](const Caller& caller) { return caller.reply_thread.get_cpu() >= 0; };
  return runnable_count && *runnable_count - std::ranges::count_if(callers_, is_polling) < cpu_count_;
}

}  // namespace ridge
