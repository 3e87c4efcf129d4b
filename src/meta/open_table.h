#pragma once

#include <absl/container/btree_map.h>

#include <ranges>

#include "base/ids.h"

namespace ridge {

// Which sessions may have which files open, as far as this leader knows. InodeLifetime maintains it.
class OpenTable {
 public:
  void add_reference(InodeId inode_id, SessionId session_id) { ++counts_[{inode_id, session_id}]; }
  void remove_reference(InodeId inode_id, SessionId session_id) {
    const auto count = counts_.find({inode_id, session_id});
    if (--count->second == 0) counts_.erase(count);
  }

  // Returns a view of SessionIds, which any change of the table invalidates.
  auto list_sessions(InodeId inode_id) const {
    return std::ranges::subrange(counts_.lower_bound({inode_id, SessionId{}}), counts_.end()) |
           std::views::take_while([inode_id](const auto& entry) { return entry.first.first == inode_id; }) |
           std::views::transform([](const auto& entry) { return entry.first.second; });
  }
  bool is_open(InodeId inode_id) const { return !list_sessions(inode_id).empty(); }

 private:
  absl::btree_map<std::pair<InodeId, SessionId>, uint32_t> counts_;
};

}  // namespace ridge
