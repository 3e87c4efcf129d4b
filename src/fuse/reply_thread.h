#pragma once

#include <pthread.h>
#include <semaphore.h>
#include <sys/types.h>
#include <sys/uio.h>

#include <array>
#include <atomic>
#include <optional>
#include <span>
#include <string>

namespace ridge {

// Writes FUSE replies from the CPU on which their caller sleeps. Waking the caller then needs no interrupt,
// and its CPU does not enter an idle state (journal/341-fuse-round-trips.md).
//
// The thread runs under SCHED_IDLE, so that the scheduler takes its CPU for idle. It may therefore not run
// for seconds, and nothing waits for it but the destructor. It ends when it gets no replies.
class ReplyThread {
 public:
  // `descriptor` is /dev/fuse, and must outlive this object.
  explicit ReplyThread(int descriptor);
  ReplyThread(const ReplyThread&) = delete;
  ~ReplyThread();

  // Returns false if it has not taken the reply. Otherwise call flush_reply() soon.
  bool offer_reply(pid_t caller_id, std::span<const iovec> vectors);
  // Writes the last offered reply from the calling thread, unless it is known to be delivered.
  void flush_reply();
  // Returns the CPU of the last caller, or -1 while the thread sleeps.
  int get_cpu() const { return cpu_; }

 private:
  static constexpr pid_t kSleeping = 0;
  static constexpr pid_t kEnded = -1;

  enum class State : uint8_t { kFree, kOffered, kWriting };
  struct Reply {
    std::atomic<State> state = State::kFree;
    std::string bytes;  // The owner changes them only in kFree.
  };

  bool wake_thread(pid_t caller_id);
  void run();
  void poll_replies();
  void move_to_caller_cpu();

  const int descriptor_;
  // The woken caller preempts the thread in kWriting, so the next reply needs another entry.
  std::array<Reply, 2> replies_;
  Reply* unflushed_reply_ = nullptr;
  std::atomic<pid_t> caller_id_ = kEnded;  // Or one of the two constants.
  std::atomic<int> cpu_ = -1;
  std::atomic<bool> is_stopping_ = false;
  sem_t wakeups_{};
  std::optional<pthread_t> thread_;  // A std::thread would take a lock of the allocator when it ends.
};

}  // namespace ridge
