#pragma once

#include <absl/container/btree_map.h>

#include <functional>

#include "replica/transaction.h"
#include "runtime/task_group.h"

namespace ridge {

enum class OpenState : uint8_t {
  kClosed = 0,
  kReadOnly,
  kWritable,  // The session may have range leases on the file.
};

// A key for each file that a session may have open. A later leader gets no report from a silent client, and
// learns of its files from these keys.
class StoredOpens {
 public:
  using Open = std::pair<SessionId, InodeId>;

  // Reads the keys in a transaction of its own. A stored state is lowered some time after the result of
  // `get_state` is.
  StoredOpens(Leadership& leadership, std::function<OpenState(SessionId, InodeId)> get_state);

  // Raises the stored state to at least `state`. The result of `transaction` is revealed only once that is
  // committed.
  void store_open(Transaction& transaction, SessionId session_id, InodeId inode_id, OpenState state);
  const absl::btree_map<Open, OpenState>& get_opens() const { return opens_; }

 private:
  Task<> lower_states();
  // Returns where to continue, or nullopt at the end.
  std::optional<Open> lower_page_states(Open first_open);

  Leadership& leadership_;
  std::function<OpenState(SessionId, InodeId)> get_state_;
  absl::btree_map<Open, OpenState> opens_;
  Condition open_added_;
  TaskGroup tasks_;
};

}  // namespace ridge
