#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <vector>

#include "replica/transaction.h"
#include "runtime/task_group.h"

namespace ridge {

enum class OpenState : uint8_t {
  kClosed = 0,
  kReadOnly,
  kWritable,  // The session may have range leases on the file.
};

// The files that each session may have open. A later leader gets no report from a silent client, and learns
// of its files from these keys. A session's files have consecutive numbers, so one key holds a group of 64.
class StoredOpens {
 public:
  using Open = std::pair<SessionId, InodeId>;

  // Reads the keys in a transaction of its own. A stored state is lowered some time after the result of
  // `get_state` is.
  StoredOpens(Leadership& leadership, std::function<uint32_t()> get_format_version,
              std::function<OpenState(SessionId, InodeId)> get_state);

  // Raises the stored state to at least `state`. The result of `transaction` is revealed only once that is
  // committed.
  void store_open(Transaction& transaction, SessionId session_id, InodeId inode_id, OpenState state);
  std::vector<std::pair<Open, OpenState>> list_opens() const;

 private:
  // Bit i of a mask is for the group's first inode number plus i.
  struct Group {
    OpenState get_state(unsigned index) const;
    void set_state(unsigned index, OpenState state);
    bool operator==(const Group&) const = default;

    uint64_t open_mask = 0;
    uint64_t writable_mask = 0;  // A subset of `open_mask`.
    bool is_packed = false;      // Otherwise each open has a key, as before format version 6.
  };

  // Stores the masks of `new_group` in the form of `group`, and assigns them to it.
  static void write_masks(Transaction& transaction, Open first_open, Group& group, const Group& new_group);
  // The same, after a conversion to the form of the cluster's format version.
  void write_group(Transaction& transaction, Open first_open, Group& group, const Group& new_group) const;
  Task<> lower_states();
  // Returns where to continue, or nullopt at the end.
  std::optional<Open> lower_page_states(Open first_open);

  Leadership& leadership_;
  std::function<uint32_t()> get_format_version_;  // The cluster's.
  std::function<OpenState(SessionId, InodeId)> get_state_;
  absl::btree_map<Open, Group> groups_;  // By the session and the first inode number.
  Condition open_added_;
  TaskGroup tasks_;
};

}  // namespace ridge
