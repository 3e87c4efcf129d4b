#include "meta/lifecycle/rule_walker.h"

#include <spdlog/spdlog.h>

#include "cluster/all_shards.h"
#include "meta/records.h"

namespace ridge {
namespace {

constexpr size_t kMaxWalkCount = 16;
constexpr uint64_t kMaxTaskCount = 256;  // Of all walks of a shard.

}  // namespace

RuleWalker::RuleWalker(Namespace& services, RuleResolver& resolver)
    : services_(services), resolver_(resolver), budget_(kMaxTaskCount) {
  tasks_.spawn(dispatch_walks());
}

Task<> RuleWalker::dispatch_walks() {
  const std::string prefix = make_key(KeyPrefix::kExtended, ExtendedKey::kLifecycleWalk);
  while (true) {
    co_await yield_now();
    std::vector<std::pair<InodeId, LifecycleWalk>> walks;
    const auto add_walk = [&](std::string_view key, std::string_view value) {
      key.remove_prefix(prefix.size());
      const auto directory_id = take_key_component<InodeId>(key);
      if (running_ids_.size() < kMaxWalkCount && running_ids_.insert(directory_id).second)
        walks.emplace_back(directory_id, decode_record<LifecycleWalk>(value));
      return running_ids_.size() < kMaxWalkCount;
    };
    BackgroundTransaction(shard_.get_leadership())->scan(prefix, get_prefix_end(prefix), add_walk);
    for (const auto& [directory_id, walk] : walks) tasks_.spawn(complete_walk(directory_id, walk));
    co_await shard_.get_lifecycle().get_walk_condition().wait();
  }
}

Task<> RuleWalker::complete_walk(InodeId directory_id, LifecycleWalk walk) {
  for (Backoff backoff(100ms, 5s); !co_await walk_tree(directory_id, walk);) co_await backoff.wait();
  const BackgroundTransaction transaction(shard_.get_leadership());
  const std::string key = LifecycleIndex::make_walk_key(directory_id);
  if (load_record<LifecycleWalk>(*transaction, key).value_or(walk).token == walk.token)
    transaction->erase(key);
  running_ids_.erase(directory_id);
  shard_.get_lifecycle().get_walk_condition().notify_all();
}

Task<Status> RuleWalker::walk_tree(InodeId directory_id, LifecycleWalk walk) {
  // A shard queues each file that changes once it has the rules, so the walk needs only the earlier ones.
  if (walk.follows_change) RIDGE_CO_TRY(co_await publish_rules(shard_));
  RIDGE_CO_ASSIGN(const DirectoryPath path, co_await resolver_.find_path(directory_id));
  // A file that has lost its rule is dropped when it becomes due.
  if (resolver_.find_rule(path) == nullptr) co_return {};
  TreeJobRun run({.kind = TreeJobKind::kApplyRules, .root_id = directory_id}, /*run_id=*/0,
                 /*poll_timeout=*/0s);
  co_await walk_job_tree(services_, run, budget_);
  if (run.progress.failure_count > 0) {
    spdlog::warn("lifecycle rules skip {} directories below inode {}, which were removed or are too deep",
                 run.progress.failure_count, directory_id);
  }
  co_return {};
}

Task<Status> publish_rules(Shard& shard) {
  RIDGE_CO_TRY(co_await call_all_shards(shard.get_connection(), RefreshLifecycleTableRequest()));
  co_return {};
}

Task<Status> queue_tree_files(TreeStep& step, std::span<const NamedEntry> files, TreePageResult& /*result*/) {
  absl::btree_map<ShardId, QueueLifecycleFilesRequest> requests;
  for (const auto& [name, entry] : files) {
    if (entry.type == FileType::kRegular)
      requests[get_shard_id(entry.inode_id)].inode_ids.push_back(entry.inode_id);
  }
  std::vector<Task<Result<EmptyReply>>> calls;
  for (const auto& [shard_id, request] : requests)
    calls.push_back(step.get_services().shard.get_connection().call_shard(shard_id, request));
  for (const Result<EmptyReply>& reply : co_await when_all(std::move(calls))) RIDGE_CO_TRY(reply);
  co_return {};
}

}  // namespace ridge
