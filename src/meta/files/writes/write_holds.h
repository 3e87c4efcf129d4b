#pragma once

#include <map>

#include "base/result.h"
#include "meta/inode.h"
#include "protocol/mirror_messages.h"
#include "runtime/runtime.h"

namespace ridge {

// The files whose writers wait, so that resync can catch up with them. No invariant depends on a hold.
class WriteHolds {
 public:
  struct Entry {
    TimePoint deadline;
    // While the file is open after O_TRUNC, only another such open waits.
    bool awaits_close = false;
  };

  // Lasts until its destruction or `entry.deadline`, whichever is first.
  class Hold {
   public:
    Hold(WriteHolds& owner, InodeId inode_id, Entry entry)
        : owner_(owner), entry_(owner.entries_.emplace(inode_id, entry)) {}
    Hold(const Hold&) = delete;
    ~Hold() {
      std::erase_if(owner_.next_hold_times_, [](const auto& entry) { return get_time() >= entry.second; });
      TimePoint& next_time = owner_.next_hold_times_[entry_->first];
      next_time = std::max(next_time, std::min(get_time(), entry_->second.deadline) + kWriteHoldInterval);
      owner_.entries_.erase(entry_);
    }

   private:
    WriteHolds& owner_;
    std::multimap<InodeId, Entry>::iterator entry_;
  };

  // Returns kBusy, which clients retry, while the file has a hold.
  Status check_write(const Inode& inode, bool is_truncating_open = false) const {
    const bool precedes_close =
        inode.contents.layout.truncating_session_id != SessionId{} && !is_truncating_open;
    for (auto [entry, end] = entries_.equal_range(inode.id); entry != end; ++entry) {
      if (get_time() < entry->second.deadline && !(entry->second.awaits_close && precedes_close))
        return make_error(ErrorCode::kBusy, "the mirrors of inode {} are being converted", inode.id);
    }
    return {};
  }

  // False until kWriteHoldInterval after the end of the file's last hold.
  bool can_start_hold(InodeId inode_id) const {
    for (auto [entry, end] = entries_.equal_range(inode_id); entry != end; ++entry) {
      if (get_time() < entry->second.deadline + kWriteHoldInterval) return false;
    }
    const auto next_time = next_hold_times_.find(inode_id);
    return next_time == next_hold_times_.end() || get_time() >= next_time->second;
  }

 private:
  std::multimap<InodeId, Entry> entries_;
  std::map<InodeId, TimePoint> next_hold_times_;  // After the holds that were destroyed.
};

}  // namespace ridge
