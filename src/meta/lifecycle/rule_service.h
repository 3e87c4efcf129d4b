#pragma once

#include "meta/lifecycle/rule_scheduler.h"
#include "meta/lifecycle/rule_walker.h"

namespace ridge {

// Serves protocol/lifecycle_messages.h, and owns the background work of the rules.
class LifecycleRuleService {
 public:
  // Construct it outside any transaction.
  explicit LifecycleRuleService(Namespace& services);

  void add_handlers(RpcService& service);

 private:
  void put_table(Transaction& transaction, LifecycleRuleTable table);
  Task<Status> refresh_table();
  Task<> finish_restore();
  // Returns the attributes of a directory that `caller` can reach.
  Task<Result<Attributes>> inspect_directory(const Caller& caller, InodeId directory_id);
  // Returns an empty string if the directory is gone, or `caller` cannot reach it.
  Task<Result<std::string>> find_visible_path(const Caller& caller, InodeId directory_id);
  Task<Status> check_request(const Caller& caller, const SetLifecycleRuleRequest& request);
  // Returns the rules' directories that no longer exist, in order.
  Task<std::vector<InodeId>> list_removed_directories();
  Result<EmptyReply> apply_request(RequestContext& context, const SetLifecycleRuleRequest& request,
                                   std::span<const InodeId> removed_ids);

  Task<Result<EmptyReply>> set_rule(const Identity& identity, SetLifecycleRuleRequest request);
  Task<Result<GetLifecycleRulesRequest::Reply>> get_rules(const Identity& identity,
                                                          GetLifecycleRulesRequest request);
  Task<Result<LifecycleRuleTable>> get_table(const Identity& identity, GetLifecycleTableRequest request);
  Task<Result<EmptyReply>> handle_refresh(const Identity& identity, RefreshLifecycleTableRequest request);
  Task<Result<GetLifecycleProgressRequest::Reply>> get_progress(const Identity& identity,
                                                                GetLifecycleProgressRequest request);
  Task<Result<GetLifecycleDirectoryRequest::Reply>> get_directory(const Identity& identity,
                                                                  GetLifecycleDirectoryRequest request);
  Task<Result<EmptyReply>> queue_files(const Identity& identity, QueueLifecycleFilesRequest request);

  Namespace& services_;
  Shard& shard_ = services_.shard;
  LifecycleIndex& index_ = shard_.get_lifecycle();
  RuleResolver resolver_{shard_};
  Semaphore refresh_mutex_{1};
  // Both start with the first rule.
  std::optional<RuleWalker> walker_;
  std::optional<RuleScheduler> scheduler_;
  TaskGroup tasks_;
};

}  // namespace ridge
