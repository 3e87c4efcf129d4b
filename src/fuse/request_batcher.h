#pragma once

#include <linux/fuse.h>

#include <functional>
#include <vector>

#include "rpc/send_gate.h"

namespace ridge {

// On a host without idle CPUs, it delays the mount's requests to servers while a caller that has a reply is
// about to send its next request. The callers then proceed in step, and share their messages, log writes and
// rounds of Raft (journal/510-batching-on-busy-hosts.md).
class RequestBatcher final : public SendGate {
 public:
  // `get_queue_length` is like that of HostLoad.
  explicit RequestBatcher(std::function<double()> get_queue_length)
      : get_queue_length_(std::move(get_queue_length)) {}

  Duration get_max_delay() const override;
  void record_request(const fuse_in_header& header);
  // Returns the opcode of the request, or zero unless a thread is known to wait for the reply.
  uint32_t record_reply(const fuse_out_header& header);

 private:
  struct Caller {
    uint32_t thread_id = 0;
    uint32_t opcode = 0;               // Of its last request.
    uint64_t pending_request_id = 0;   // Zero after the reply.
    TimePoint event_time;              // Of its last request or reply.
    uint64_t pause_opcodes = 0;        // A bit for each opcode after whose last reply it has paused.
    uint32_t local_request_count = 0;  // Since it last waited for a server.
  };

  TimePoint get_open_time() override;
  Caller& find_or_add_caller(uint32_t thread_id);
  void record_transfer(size_t byte_count, TimePoint now);
  Duration get_timeout() const;

  std::function<double()> get_queue_length_;
  std::vector<Caller> callers_;
  Duration mean_round_trip_{};  // From a reply to the next request of the same system call.
  TimePoint stream_end_time_ = TimePoint::min();
};

}  // namespace ridge
