#pragma once

#include <map>

#include "base/ids.h"
#include "base/result.h"
#include "runtime/runtime.h"

namespace ridge {

// The files whose writers wait, so that resync can catch up with them. No invariant depends on a hold.
class WriteHolds {
 public:
  // Lasts until its destruction or `deadline`, whichever is first.
  class Hold {
   public:
    Hold(WriteHolds& owner, InodeId inode_id, TimePoint deadline)
        : owner_(owner), entry_(owner.deadlines_.emplace(inode_id, deadline)) {}
    Hold(const Hold&) = delete;
    ~Hold() { owner_.deadlines_.erase(entry_); }

   private:
    WriteHolds& owner_;
    std::multimap<InodeId, TimePoint>::iterator entry_;
  };

  // Returns kBusy, which clients retry, while the file has a hold.
  Status check_write(InodeId inode_id) const {
    for (auto [entry, end] = deadlines_.equal_range(inode_id); entry != end; ++entry) {
      if (get_time() < entry->second)
        return make_error(ErrorCode::kBusy, "the mirrors of inode {} are being converted", inode_id);
    }
    return {};
  }

 private:
  std::multimap<InodeId, TimePoint> deadlines_;
};

}  // namespace ridge
