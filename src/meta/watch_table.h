#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include "meta/shard.h"
#include "protocol/watch_messages.h"
#include "runtime/task_group.h"

namespace ridge {

// The watches of one shard (protocol/watch_messages.h), for one term.
//
// Only the existence of a watch is stored. A new leader does not know which files its session has open, so it
// treats the watch as covering every file until the session has acknowledged a new watch id.
class WatchTable {
 public:
  // Reads the stored watches in a transaction of its own.
  explicit WatchTable(Shard& shard);

  // True if a session other than `writer_id` may be watching the file.
  bool is_watched(InodeId inode_id, SessionId writer_id) const;

  Task<Result<WatchFilesReply>> watch_files(const Identity& identity, WatchFilesRequest request);
  Task<Result<EmptyReply>> notify_watchers(const Identity& identity, NotifyWatchersRequest request);

 private:
  struct Watch {
    SessionId session_id{};
    uint64_t watch_id = 0;  // Secret, so that no other client can use it. Zero if it is of an earlier term.
    uint64_t sequence = 1;
    uint64_t acknowledged_sequence = 0;
    absl::btree_map<InodeId, uint64_t> change_sequences;  // The last unacknowledged change of each file.
    bool has_ended = false;
    Condition changed;
  };

  std::vector<std::shared_ptr<Watch>> list_watches(InodeId inode_id, SessionId writer_id) const;
  Result<WatchFilesReply> start_watch(RequestContext& context);
  void end_watch(Transaction& transaction, SessionId session_id);
  Task<> wait_for_acknowledgements(std::vector<std::shared_ptr<Watch>> watches);

  Shard& shard_;
  absl::flat_hash_map<SessionId, std::shared_ptr<Watch>> watches_;
  absl::btree_set<SessionId> recovered_session_ids_;  // Their watches cover every file.
  TaskGroup tasks_;
};

}  // namespace ridge
