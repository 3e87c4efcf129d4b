#pragma once

#include <absl/container/btree_set.h>

#include <functional>

#include "replica/transaction.h"
#include "runtime/task_group.h"

namespace ridge {

// A key for each file that a session may have open. A later leader gets no report from a silent client, and
// learns of its files from these keys.
class StoredOpens {
 public:
  using Open = std::pair<SessionId, InodeId>;

  // Reads the keys in a transaction of its own. A key is erased some time after `is_needed` turns false.
  StoredOpens(Leadership& leadership, std::function<bool(SessionId, InodeId)> is_needed);

  // The result of `transaction` is revealed only once the key is committed.
  void store_open(Transaction& transaction, SessionId session_id, InodeId inode_id);
  const absl::btree_set<Open>& get_opens() const { return opens_; }

 private:
  Task<> erase_unneeded_keys();
  // Returns where to continue, or nullopt at the end.
  std::optional<Open> erase_unneeded_page(Open first_open);

  Leadership& leadership_;
  std::function<bool(SessionId, InodeId)> is_needed_;
  absl::btree_set<Open> opens_;
  Condition open_added_;
  TaskGroup tasks_;
};

}  // namespace ridge
