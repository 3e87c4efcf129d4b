#pragma once

#include <functional>

#include "raft/node.h"
#include "runtime/synchronization.h"
#include "runtime/task_group.h"

namespace ridge {

// Makes a leader use its spare followers when a commit takes much longer than the recent ones.
class CommitMonitor {
 public:
  // `request_processing` arranges that the node's messages are sent.
  CommitMonitor(raft::Node& node, std::function<void()> request_processing);

  // Call it after entries were appended or committed.
  void record_progress();

 private:
  Task<> watch_commits();

  raft::Node& node_;
  std::function<void()> request_processing_;
  uint64_t awaited_index_ = 0;  // Zero while every entry is committed.
  TimePoint append_time_;       // Of `awaited_index_`.
  Duration mean_commit_time_{};
  Condition entry_appended_;
  TaskGroup tasks_;
};

}  // namespace ridge
