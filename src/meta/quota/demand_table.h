#pragma once

#include <absl/container/btree_map.h>

#include "protocol/session_messages.h"
#include "runtime/synchronization.h"

namespace ridge {

// The requests for which the shard is reading ancestors or reserving quota, or which their senders are about
// to repeat. A directory move between trees discards those results, so it first waits for these requests.
// They are identified by the `session_id` and `sequence` of their headers.
class DemandTable {
 public:
  // The request counts until remove_request() or `end_time`. A further call replaces `end_time`.
  // Returns the time of the first call.
  TimePoint add_request(const RequestHeader& header, TimePoint end_time);
  void remove_request(const RequestHeader& header) {
    if (!periods_.empty() && periods_.erase({header.session_id, header.sequence}) > 0) changed_.notify_all();
  }
  // Waits for the requests that the table has now, at most until `deadline`.
  Task<> wait_for_requests(TimePoint deadline);

 private:
  using RequestKey = std::pair<SessionId, uint64_t>;

  struct Period {
    TimePoint start_time = get_time();
    TimePoint end_time;
  };

  absl::btree_map<RequestKey, Period> periods_;
  size_t cleanup_size_ = 0;  // The size at which the expired requests are erased.
  Condition changed_;
};

}  // namespace ridge
