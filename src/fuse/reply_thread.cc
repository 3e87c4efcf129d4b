#include "fuse/reply_thread.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>

#include "base/units.h"
#include "runtime/real/unique_descriptor.h"

namespace ridge {
namespace {

using Clock = std::chrono::steady_clock;

// Copying a larger reply costs more than the wake-up.
constexpr size_t kMaxReplySize = 160 * kKiB;
constexpr Duration kMaxPollTime = 1ms;
constexpr Duration kCpuCheckInterval = 1ms;
constexpr Duration kIdleTimeout = 100ms;

// Returns -1 if the thread has ended. It takes no lock of the allocator, which the event loop may need. The
// format is that of proc_pid_stat(5).
int read_thread_cpu(pid_t thread_id) {
  constexpr int kFieldCountAfterName = 37;
  std::array<char, 1024> text{};
  fmt::format_to(text.data(), "/proc/{0}/task/{0}/stat", thread_id);
  const UniqueDescriptor file(::open(text.data(), O_RDONLY | O_CLOEXEC));
  const std::string_view line(text.data(),
                              std::max<ssize_t>(::read(file.get(), text.data(), text.size() - 1), 0));
  size_t position = line.rfind(')');
  for (int index = 0; index < kFieldCountAfterName && position < line.size(); ++index)
    position = line.find(' ', position + 1);
  return position < line.size() ? static_cast<int>(std::strtol(&line[position], nullptr, 10)) : -1;
}

}  // namespace

ReplyThread::ReplyThread(int descriptor) : descriptor_(descriptor) { ::sem_init(&wakeups_, 0, 0); }

ReplyThread::~ReplyThread() {
  flush_reply();
  is_stopping_ = true;
  ::sem_post(&wakeups_);
  if (thread_) ::pthread_join(*thread_, nullptr);
  ::sem_destroy(&wakeups_);
}

// Returns false if there is no thread.
bool ReplyThread::wake_thread(pid_t caller_id) {
  const pid_t previous_id = caller_id_.exchange(caller_id);
  if (previous_id == kSleeping) ::sem_post(&wakeups_);
  if (previous_id != kEnded) return true;
  if (!thread_ || ::pthread_tryjoin_np(*thread_, nullptr) == 0) {
    const auto run_thread = [](void* self) -> void* {
      static_cast<ReplyThread*>(self)->run();
      return nullptr;
    };
    if (::pthread_create(&thread_.emplace(), nullptr, run_thread, this) == 0) return true;
    thread_.reset();
  }
  caller_id_ = kEnded;
  return false;
}

bool ReplyThread::offer_reply(pid_t caller_id, std::span<const iovec> vectors) {
  flush_reply();
  size_t size = 0;
  for (const iovec& vector : vectors) size += vector.iov_len;
  if (size > kMaxReplySize || !wake_thread(caller_id)) return false;
  Reply* const reply =
      std::ranges::find_if(replies_, [](const Reply& entry) { return entry.state == State::kFree; });
  if (reply == replies_.end() || cpu_ < 0 || cpu_ == ::sched_getcpu()) return false;
  reply->bytes.clear();
  for (const iovec& vector : vectors)
    reply->bytes.append(static_cast<char*>(vector.iov_base), vector.iov_len);
  reply->state = State::kOffered;
  unflushed_reply_ = reply;
  return true;
}

void ReplyThread::flush_reply() {
  Reply* const reply = std::exchange(unflushed_reply_, nullptr);
  if (reply == nullptr) return;
  State state = State::kOffered;
  reply->state.compare_exchange_strong(state, State::kFree);
  // The kernel refuses the second reply to a request with ENOENT.
  if (state != State::kFree) std::ignore = ::write(descriptor_, reply->bytes.data(), reply->bytes.size());
}

void ReplyThread::run() {
  const sched_param parameters{};
  if (::sched_setscheduler(0, SCHED_IDLE, &parameters) != 0) return;
  while (!is_stopping_) {
    poll_replies();
    cpu_ = -1;
    caller_id_ = kSleeping;
    const Duration end_time = (Clock::now() + kIdleTimeout).time_since_epoch();
    const timespec deadline{end_time / 1s, end_time % 1s / 1ns};
    if (::sem_clockwait(&wakeups_, CLOCK_MONOTONIC, &deadline) == 0) continue;
    if (pid_t expected_id = kSleeping; caller_id_.compare_exchange_strong(expected_id, kEnded)) return;
  }
}

void ReplyThread::poll_replies() {
  Clock::time_point now = Clock::now();
  for (Clock::time_point deadline = now + kMaxPollTime, check_time = now; now < deadline;
       now = Clock::now()) {
    for (Reply& reply : replies_) {
      State state = State::kOffered;
      if (reply.state != state || !reply.state.compare_exchange_strong(state, State::kWriting)) continue;
      std::ignore = ::write(descriptor_, reply.bytes.data(), reply.bytes.size());
      reply.state = State::kFree;
      // The caller does not always preempt a thread of another scheduling group.
      ::sched_yield();
      deadline = now + kMaxPollTime;
    }
    if (now < check_time) continue;
    check_time = now + kCpuCheckInterval;
    move_to_caller_cpu();
  }
}

void ReplyThread::move_to_caller_cpu() {
  const int cpu = read_thread_cpu(caller_id_);
  if (cpu < 0 || cpu == cpu_) return;
  cpu_set_t cpus{};
  CPU_SET(cpu, &cpus);
  cpu_ = cpu;
  if (::sched_setaffinity(0, sizeof(cpus), &cpus) != 0) cpu_ = -1;
}

}  // namespace ridge
