#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>

#include "meta/lifecycle/lifecycle_index.h"
#include "meta/lifecycle/rule_converter.h"
#include "meta/lifecycle/rule_resolver.h"

namespace ridge {

// Runs a shard's lifecycle clock, and visits each group of files when one of the queues makes it due. The
// queues are independent, so a conversion that waits for space does not delay the expiry that frees it.
class RuleScheduler {
 public:
  // It may be constructed inside a transaction.
  RuleScheduler(Namespace& services, RuleResolver& resolver);

 private:
  // A conversion of a file, or the expiry of one of its names.
  struct DueAction {
    InodeId inode_id{};
    Generation generation = 0;
    Link link;
    DirectoryPath path;  // To `link.directory_id`.
    LifecycleRule rule;
  };
  using PathMap = absl::btree_map<InodeId, ResolvedPath>;
  class GroupUpdate;

  Task<> run_clock();
  Task<> store_uses();
  Task<> dispatch_groups(LifecycleQueue queue);
  Task<> visit_group(LifecycleQueue queue, LifecycleQueueEntry entry,
                     absl::flat_hash_set<InodeGroupId>& running_ids);
  std::vector<Inode> read_files(Transaction& transaction, InodeGroupId group_id);
  // Applies the present rules to the group's record, and returns the actions of `queue` that are due.
  Task<std::vector<DueAction>> update_group(InodeGroupId group_id, LifecycleQueue queue);
  Task<> run_action(LifecycleQueue queue, DueAction action);
  void set_failure(const DueAction& action, std::string_view verb, const Error& error);

  Namespace& services_;
  RuleResolver& resolver_;
  Shard& shard_ = services_.shard;
  Leadership& leadership_ = shard_.get_leadership();
  LifecycleIndex& index_ = shard_.get_lifecycle();
  RuleConverter converter_{services_};
  Condition clock_advanced_;
  TaskGroup tasks_;
};

}  // namespace ridge
