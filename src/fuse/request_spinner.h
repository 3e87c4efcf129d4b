#pragma once

#include <linux/fuse.h>

#include <deque>

#include "base/units.h"
#include "fuse/reply_thread.h"
#include "runtime/real/host_load.h"

namespace ridge {

// A thread that makes many small calls waits mostly for two CPUs to wake up: the mount's, and then its own.
// While there is such a thread and the host has idle CPUs, the mount therefore polls for the next request,
// and replies through a ReplyThread (journal/341-fuse-round-trips.md).
class RequestSpinner {
 public:
  // `descriptor` is /dev/fuse, and must outlive this object.
  explicit RequestSpinner(int descriptor);

  void record_request(const fuse_in_header& header);
  // Returns false if the session must write the reply itself.
  bool offer_reply(std::span<const iovec> vectors);
  void flush_replies() {
    for (Caller& caller : callers_) caller.reply_thread.flush_reply();
  }
  // True if a thread's next request is expected within the time for which the mount spins.
  bool has_active_caller() const;
  // Returns false if the session may sleep until the next request. Otherwise call it again without sleeping.
  bool continue_spinning();

 private:
  struct Caller {
    explicit Caller(int descriptor) : reply_thread(descriptor) {}

    pid_t thread_id = 0;
    int score = 0;                    // Rises with each request that closely follows the last.
    uint64_t pending_request_id = 0;  // Zero after the reply.
    TimePoint request_time;
    TimePoint reply_time;
    ReplyThread reply_thread;
  };

  bool has_idle_cpu();

  std::deque<Caller> callers_;
  bool is_spinning_ = false;
  HostLoad host_load_;
  const int cpu_count_;
};

}  // namespace ridge
