#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/ids.h"
#include "runtime/runtime.h"

namespace ridge {

// When sessions last read the attributes or contents of each file, as far as this leader knows. It may report
// a read that did not happen, but misses none that was recorded, or that an earlier leader served.
class FileReadTable {
 public:
  static constexpr size_t kGenerationSize = 16384;

  void record_read(InodeId inode_id, SessionId session_id, TimePoint read_time = get_time());
  // Returns true if a session other than `session_id` may have read the file at `start_time` or later.
  bool has_other_reader(InodeId inode_id, SessionId session_id, TimePoint start_time) const;

 private:
  struct Reads {
    void add_read(SessionId session_id, TimePoint read_time);
    TimePoint get_time_without(SessionId session_id) const {
      return session_id == last_session_id ? other_time : last_time;
    }

    SessionId last_session_id{};
    TimePoint last_time = TimePoint::min();
    TimePoint other_time = TimePoint::min();  // Of the last read by any other session.
  };

  absl::flat_hash_map<InodeId, Reads> current_generation_;
  absl::flat_hash_map<InodeId, Reads> previous_generation_;
  Reads evicted_reads_{.last_time = get_time(), .other_time = get_time()};  // They apply to every file.
};

}  // namespace ridge
