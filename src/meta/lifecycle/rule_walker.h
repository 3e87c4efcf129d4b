#pragma once

#include <absl/container/flat_hash_set.h>

#include "meta/jobs/job_walker.h"
#include "meta/jobs/tree_operation.h"
#include "meta/lifecycle/lifecycle_index.h"
#include "meta/lifecycle/rule_resolver.h"

namespace ridge {

// Runs a shard's LifecycleWalks: it visits a tree once after its rule has changed or it has moved.
class RuleWalker {
 public:
  RuleWalker(Namespace& services, RuleResolver& resolver);

 private:
  Task<> dispatch_walks();
  Task<> complete_walk(InodeId directory_id, LifecycleWalk walk);
  Task<Status> walk_tree(InodeId directory_id, LifecycleWalk walk);

  Namespace& services_;
  RuleResolver& resolver_;
  Shard& shard_ = services_.shard;
  absl::flat_hash_set<InodeId> running_ids_;
  JobWalkBudget budget_;
  TaskGroup tasks_;
};

// Returns once every shard has committed the present rules.
Task<Status> publish_rules(Shard& shard);

// TreeOperation::visit_files for TreeJobKind::kApplyRules.
Task<Status> queue_tree_files(TreeStep& step, std::span<const NamedEntry> files, TreePageResult& result);

}  // namespace ridge
