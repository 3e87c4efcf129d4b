#include "fuse/reply_thread.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <functional>

#include "base/units.h"
#include "runtime/real/unique_descriptor.h"

namespace ridge {
namespace {

using Clock = std::chrono::steady_clock;

// Copying a larger reply costs more than the wake-up.
constexpr size_t kMaxReplySize = 160 * kKiB;
constexpr Duration kMaxPollTime = 1ms;
constexpr Duration kCpuCheckInterval = 1ms;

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

ReplyThread::~ReplyThread() {
  flush_reply();
  thread_.request_stop();
  caller_id_ = -1;
  caller_id_.notify_one();
}

bool ReplyThread::offer_reply(pid_t caller_id, std::span<const iovec> vectors) {
  flush_reply();
  size_t size = 0;
  for (const iovec& vector : vectors) size += vector.iov_len;
  if (size > kMaxReplySize) return false;
  try {
    if (!thread_.joinable()) thread_ = std::jthread(std::bind_front(&ReplyThread::run, this));
  } catch (const std::system_error&) {
    return false;
  }
  if (caller_id_.exchange(caller_id) == 0) caller_id_.notify_one();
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

void ReplyThread::run(const std::stop_token& stop_token) {
  const sched_param parameters{};
  if (::sched_setscheduler(0, SCHED_IDLE, &parameters) != 0) return;
  while (!stop_token.stop_requested()) {
    caller_id_.wait(0);
    poll_replies();
    cpu_ = -1;
    caller_id_ = 0;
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
