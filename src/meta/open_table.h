#pragma once

#include <absl/container/btree_set.h>

#include <ranges>

#include "base/ids.h"

namespace ridge {

// Which sessions may have which files open, as far as this leader knows. InodeLifetime maintains it.
class OpenTable {
 public:
  void insert_open(InodeId inode_id, SessionId session_id) { opens_.insert({inode_id, session_id}); }
  void erase_open(InodeId inode_id, SessionId session_id) { opens_.erase({inode_id, session_id}); }

  // Returns a view of SessionIds, which any change of the table invalidates.
  auto list_sessions(InodeId inode_id) const {
    return std::ranges::subrange(opens_.lower_bound({inode_id, SessionId{}}), opens_.end()) |
           std::views::take_while([inode_id](const auto& open) { return open.first == inode_id; }) |
           std::views::transform([](const auto& open) { return open.second; });
  }
  bool has_open(InodeId inode_id, SessionId session_id) const {
    return opens_.contains({inode_id, session_id});
  }
  bool is_open(InodeId inode_id) const { return !list_sessions(inode_id).empty(); }

 private:
  absl::btree_set<std::pair<InodeId, SessionId>> opens_;
};

}  // namespace ridge
