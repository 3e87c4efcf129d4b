#include "meta/lifecycle/rule_service.h"

#include "cluster/all_shards.h"
#include "layout/pools.h"
#include "meta/audit_scope.h"
#include "meta/intent_locks.h"
#include "meta/namespace/operations.h"
#include "meta/namespace/planning.h"
#include "meta/records.h"

namespace ridge {
namespace {

// The table is one stored value and one message, and both must stay below 16 MiB.
constexpr size_t kMaxTableBytes = 12 * kMiB;
// The share of a user is the same for bytes as for rules.
constexpr size_t kMaxUserBytes = kMaxTableBytes / (kMaxLifecycleRuleCount / kMaxUserLifecycleRuleCount);

Status check_delay(std::string_view option, Duration delay, Duration min_delay) {
  if (delay >= min_delay && delay <= kMaxLifecycleDelay) return {};
  return make_error(ErrorCode::kInvalidArgument, "{} is {} s; it must be from {} s to {} days", option,
                    to_seconds(delay), to_seconds(min_delay), kMaxLifecycleDelay / 24h);
}

Status check_conversion(const LifecycleConversion& conversion, const ClusterMap& map) {
  RIDGE_TRY(check_delay("--convert-after", conversion.delay, 0s));
  if (!conversion.should_keep_pools) return check_policy_placement(conversion.policy, map);
  if (conversion.should_keep_mirrors)
    return Error{ErrorCode::kInvalidArgument, "--convert-after needs -N, --ec or --pool"};
  RIDGE_TRY(validate_policy(conversion.policy, count_usable_domains(map)));
  // Each file keeps its pools, so at least one pool, or all of them together, must hold a mirror.
  Status status;
  for (const PoolInfo& pool : map.pools) {
    status = check_policy_placement({.geometry = conversion.policy.geometry, .pool_ids = {pool.id}}, map);
    if (status) break;
  }
  return status;
}

Status check_actions(const LifecycleActions& actions, const ClusterMap& map) {
  const auto& [conversion, expiry_delay] = actions;
  if (!conversion && !expiry_delay)
    return Error{ErrorCode::kInvalidArgument, "a rule needs --convert-after or --expire-after"};
  if (expiry_delay) RIDGE_TRY(check_delay("--expire-after", *expiry_delay, kMinExpiryDelay));
  return conversion ? check_conversion(*conversion, map) : Status();
}

// Returns kTooLarge if `caller` cannot add a rule to `table`. A rule's size is mostly its author's
// credentials.
Status check_table_capacity(const LifecycleRuleTable& table, const Caller& caller) {
  if (table.rules.size() >= kMaxLifecycleRuleCount)
    return make_error(ErrorCode::kTooLarge, "a cluster can have at most {} lifecycle rules",
                      kMaxLifecycleRuleCount);
  const uint32_t user_id = caller.credentials.user_id;
  size_t user_rule_count = 0;
  size_t user_bytes = encode(caller.credentials).size();
  size_t table_bytes = user_bytes;
  for (const LifecycleRule& rule : table.rules) {
    const size_t rule_bytes = encode(rule).size();
    table_bytes += rule_bytes;
    if (rule.author.user_id != user_id) continue;
    ++user_rule_count;
    user_bytes += rule_bytes;
  }
  if (table_bytes > kMaxTableBytes) {
    return make_error(ErrorCode::kTooLarge,
                      "the lifecycle rules, with their authors' groups, would have {} bytes; the limit is {}",
                      table_bytes, kMaxTableBytes);
  }
  if (is_privileged(caller)) return {};
  if (user_rule_count >= kMaxUserLifecycleRuleCount) {
    return make_error(ErrorCode::kTooLarge, "uid {} can have at most {} lifecycle rules", user_id,
                      kMaxUserLifecycleRuleCount);
  }
  if (user_bytes <= kMaxUserBytes) return {};
  return make_error(ErrorCode::kTooLarge,
                    "the lifecycle rules of uid {} would have {} bytes, because each records its {} groups; "
                    "the limit is {}",
                    user_id, user_bytes, caller.credentials.supplementary_group_ids.size(), kMaxUserBytes);
}

Status check_table_shard(const Shard& shard) {
  if (shard.get_id() == kLifecycleShard) return {};
  return make_error(ErrorCode::kInvalidArgument, "only shard {} serves the lifecycle rules", kLifecycleShard);
}

void add_progress(LifecycleProgress& total, const LifecycleProgress& progress) {
  total.counts += progress.counts;
  if (progress.last_failure &&
      (!total.last_failure || progress.last_failure->time > total.last_failure->time))
    total.last_failure = progress.last_failure;
}

}  // namespace

LifecycleRuleService::LifecycleRuleService(Namespace& services) : services_(services) {
  if (index_.get_table().last_rule_id != 0) {
    walker_.emplace(services_, resolver_);
    scheduler_.emplace(services_, resolver_);
  }
  if (index_.get_state().is_restored) tasks_.spawn(finish_restore());
}

void LifecycleRuleService::add_handlers(RpcService& service) {
  service.add_handler(this, &LifecycleRuleService::set_rule);
  service.add_handler(this, &LifecycleRuleService::get_rules);
  service.add_handler(this, &LifecycleRuleService::get_table);
  service.add_handler(this, &LifecycleRuleService::handle_refresh);
  service.add_handler(this, &LifecycleRuleService::get_progress);
  service.add_handler(this, &LifecycleRuleService::get_directory);
  service.add_handler(this, &LifecycleRuleService::queue_files);
}

void LifecycleRuleService::put_table(Transaction& transaction, LifecycleRuleTable table) {
  // After an override of kLifecycleShard, the files of this shard may still have the discarded rules.
  table.last_rule_id = std::max(table.last_rule_id, index_.get_table().last_rule_id);
  if (table.last_rule_id == 0) return;
  for (const LifecycleRule& rule : table.rules) {
    if (index_.find_rule(rule.directory_id) == nullptr &&
        get_shard_id(rule.directory_id) == shard_.get_id() &&
        shard_.get_inodes().load(transaction, rule.directory_id))
      LifecycleIndex::replace_entry_token(transaction, rule.directory_id);
  }
  // The entry token of an inner rule's directory counts again after that rule's removal.
  if (table.rules.size() < index_.get_table().rules.size()) services_.ancestor_copies.drop_all_copies();
  index_.put_table(transaction, std::move(table));
  if (scheduler_) return;
  walker_.emplace(services_, resolver_);
  scheduler_.emplace(services_, resolver_);
}

Task<Status> LifecycleRuleService::refresh_table() {
  // One fetch at a time, so no table replaces a newer one.
  const Semaphore::Permit permit = co_await refresh_mutex_.acquire();
  std::optional<LifecycleRuleTable> table;
  if (shard_.get_id() != kLifecycleShard) {
    RIDGE_CO_ASSIGN(table,
                    co_await shard_.get_connection().call_shard(kLifecycleShard, GetLifecycleTableRequest()));
  }
  Leadership& leadership = shard_.get_leadership();
  Transaction& transaction = leadership.begin_transaction();
  if (table) put_table(transaction, std::move(*table));
  leadership.mark_transaction_as_write();
  co_await leadership.commit_transaction();
  co_return {};
}

// An override may have discarded rules or queue entries of this shard, while the other shards kept theirs.
Task<> LifecycleRuleService::finish_restore() {
  co_await yield_now();
  for (Backoff backoff(100ms, 5s);; co_await backoff.wait()) {
    Task<Status> exchange = shard_.get_id() == kLifecycleShard ? publish_rules(shard_) : refresh_table();
    if (co_await exchange) break;
  }
  Leadership& leadership = shard_.get_leadership();
  for (InodeId next_id{}; !index_.get_table().rules.empty();) {
    co_await shard_.wait_for_scan_turn();
    co_await leadership.wait_for_capacity();
    const BackgroundTransaction transaction(leadership);
    const InodeTable::Page page = shard_.get_inodes().scan(*transaction, next_id, kEndInodeId, 1);
    if (page.inodes.empty()) break;
    const InodeGroupId group_id = get_inode_group(page.inodes.front().id);
    index_.queue_group(group_id);
    leadership.mark_transaction_as_write();
    next_id = get_group_inode(group_id, kInodeGroupSize);
  }
  index_.finish_restore(*BackgroundTransaction(leadership));
}

Task<Result<Attributes>> LifecycleRuleService::inspect_directory(const Caller& caller, InodeId directory_id) {
  const ShardId shard_id = get_shard_id(directory_id);
  if (shard_id == kRootShard || to_integer(shard_id) > services_.shard_count)
    co_return make_error(ErrorCode::kInvalidArgument, "directory_id {} is on no shard", directory_id);
  RIDGE_CO_ASSIGN(const InodeReply reply, co_await shard_.get_connection().call_shard(
                                              shard_id, GetInodeRequest{.inode_id = directory_id}));
  if (reply.attributes.type != FileType::kDirectory)
    co_return Error{ErrorCode::kNotDirectory, "only a directory can have a lifecycle rule"};
  if (!caller.is_user_key) co_return reply.attributes;
  RIDGE_CO_ASSIGN(const DirectoryPath path, co_await resolver_.find_path(directory_id));
  if (path.empty()) co_return make_error(ErrorCode::kStaleHandle, "inode {} no longer exists", directory_id);
  Plan plan{.caller = caller};
  if (path.size() > 1)
    RIDGE_CO_TRY(co_await inspect_entry(services_, plan, {path.end()[-2].directory_id, path.back().name}));
  co_return reply.attributes;
}

Task<Result<std::string>> LifecycleRuleService::find_visible_path(const Caller& caller,
                                                                  InodeId directory_id) {
  const Result<Attributes> directory = co_await inspect_directory(caller, directory_id);
  if (directory.has_error_code(ErrorCode::kStaleHandle) ||
      directory.has_error_code(ErrorCode::kPermissionDenied))
    co_return std::string();
  RIDGE_CO_TRY(directory);
  RIDGE_CO_ASSIGN(const DirectoryPath path, co_await resolver_.find_path(directory_id));
  std::string text = directory_id == kRootInode ? "/" : "";
  for (const PathStep& step : path | std::views::drop(1)) text += "/" + step.name;
  co_return text;
}

Task<Status> LifecycleRuleService::check_request(const Caller& caller,
                                                 const SetLifecycleRuleRequest& request) {
  RIDGE_CO_ASSIGN(const Attributes directory, co_await inspect_directory(caller, request.directory_id));
  if (!may_act_as_owner(caller, directory)) {
    co_return make_error(ErrorCode::kNotPermitted,
                         "only root and the directory's owner, uid {}, may change its lifecycle rule",
                         directory.user_id);
  }
  if (!request.actions) co_return {};
  RIDGE_CO_TRY(co_await shard_.get_connection().refresh_map());
  co_return check_actions(*request.actions, shard_.get_map());
}

Task<std::vector<InodeId>> LifecycleRuleService::list_removed_directories() {
  std::vector<InodeId> directory_ids;
  for (const LifecycleRule& rule : std::vector(index_.get_table().rules)) {
    if ((co_await inspect_directory({}, rule.directory_id)).has_error_code(ErrorCode::kStaleHandle))
      directory_ids.push_back(rule.directory_id);
  }
  co_return directory_ids;
}

Result<EmptyReply> LifecycleRuleService::apply_request(RequestContext& context,
                                                       const SetLifecycleRuleRequest& request,
                                                       std::span<const InodeId> removed_ids) {
  const LifecycleRule* old_rule = index_.find_rule(request.directory_id);
  if (old_rule == nullptr && !request.actions)
    return Error{ErrorCode::kNotFound, "the directory has no lifecycle rule of its own"};
  LifecycleRuleTable table = index_.get_table();
  std::erase_if(table.rules, [&](const LifecycleRule& rule) {
    return rule.directory_id == request.directory_id ||
           std::ranges::binary_search(removed_ids, rule.directory_id);
  });
  if (request.actions) {
    RIDGE_TRY(check_table_capacity(table, context.caller));
    const bool keeps_id =
        old_rule != nullptr && (old_rule->actions.expiry_delay || !request.actions->expiry_delay);
    // An override may have discarded higher ids.
    if (!keeps_id) table.last_rule_id = std::max(table.last_rule_id + 1, get_wall_time_s());
    LifecycleRule rule{request.directory_id, keeps_id ? old_rule->id : table.last_rule_id, *request.actions,
                       context.caller.credentials};
    table.rules.insert(
        std::ranges::lower_bound(table.rules, request.directory_id, {}, &LifecycleRule::directory_id),
        std::move(rule));
  }
  if (request.is_dry_run) return EmptyReply();
  put_table(context.transaction, std::move(table));
  index_.queue_walk(context.transaction, request.directory_id, /*follows_change=*/true);
  return EmptyReply();
}

Task<Result<EmptyReply>> LifecycleRuleService::set_rule(const Identity& identity,
                                                        SetLifecycleRuleRequest request) {
  RIDGE_CO_TRY(check_table_shard(shard_));
  const AuditScope audit_scope(shard_, identity, request);
  const Caller caller = make_caller(identity, request.header.credentials);
  const Status status = co_await check_request(caller, request);
  if (!status && (is_step_outage(status.error().code) || status.has_error_code(ErrorCode::kConflict)))
    co_return Error{ErrorCode::kBusy, status.error().message};
  std::vector<InodeId> removed_ids;
  if (status && !check_table_capacity(index_.get_table(), caller))
    removed_ids = co_await list_removed_directories();
  const auto apply = [&](RequestContext& context) -> Result<EmptyReply> {
    RIDGE_TRY(status);
    return apply_request(context, request, removed_ids);
  };
  const Result<EmptyReply> reply =
      co_await shard_.run_mutation<EmptyReply>(identity, request.header, InodeId{}, apply);
  // An earlier command may have removed the rule, and failed before every shard had followed.
  if ((reply || reply.has_error_code(ErrorCode::kNotFound)) && !request.is_dry_run)
    RIDGE_CO_TRY(co_await publish_rules(shard_));
  co_return reply;
}

Task<Result<GetLifecycleRulesRequest::Reply>> LifecycleRuleService::get_rules(
    const Identity& identity, GetLifecycleRulesRequest request) {
  using Reply = GetLifecycleRulesRequest::Reply;
  RIDGE_CO_TRY(check_table_shard(shard_));
  const Caller caller = make_caller(identity, request.header.credentials);
  DirectoryPath path;
  if (request.directory_id != InodeId{}) {
    RIDGE_CO_ASSIGN(const Attributes directory, co_await inspect_directory(caller, request.directory_id));
    RIDGE_CO_TRY(check_access(caller, directory, kReadAccess));
    RIDGE_CO_ASSIGN(path, co_await resolver_.find_path(request.directory_id));
  }
  GetLifecycleProgressRequest progress_request;
  const auto select_rules = [&](RequestContext& context) -> Result<Reply> {
    shard_.get_leadership().mark_transaction_as_write();
    Reply reply;
    const LifecycleRule* covering_rule = resolver_.find_rule(path);
    for (const LifecycleRule& rule : index_.get_table().rules) {
      const bool is_own = is_privileged(caller) || rule.author.user_id == caller.credentials.user_id;
      if (request.directory_id != InodeId{} ? &rule != covering_rule : !is_own) continue;
      const bool is_scanning =
          context.transaction.get(LifecycleIndex::make_walk_key(rule.directory_id)).has_value();
      reply.reports.push_back({rule.directory_id, rule.actions, rule.author.user_id, is_scanning, {rule.id}});
      progress_request.rule_ids.push_back(rule.id);
    }
    return reply;
  };
  RIDGE_CO_ASSIGN(Reply reply, co_await shard_.run_read<Reply>(identity, {}, InodeId{}, select_rules));
  if (reply.reports.empty()) co_return reply;
  RIDGE_CO_ASSIGN(const auto shard_replies,
                  co_await call_all_shards(shard_.get_connection(), progress_request));
  for (const GetLifecycleProgressRequest::Reply& shard_reply : shard_replies) {
    for (size_t index = 0; index < reply.reports.size(); ++index)
      add_progress(reply.reports[index].progress, shard_reply.rules.at(index));
  }
  std::vector<Task<Result<std::string>>> lookups;
  lookups.reserve(reply.reports.size());
  for (const LifecycleReport& report : reply.reports)
    lookups.push_back(find_visible_path(caller, report.directory_id));
  const std::vector<Result<std::string>> paths = co_await when_all(std::move(lookups));
  for (size_t index = 0; LifecycleReport & report : reply.reports) {
    RIDGE_CO_ASSIGN(report.path, paths[index++]);
    if (!is_privileged(caller) && report.author_user_id != caller.credentials.user_id)
      report.progress.last_failure.reset();
  }
  std::erase_if(reply.reports, [](const LifecycleReport& report) { return report.path.empty(); });
  std::ranges::sort(reply.reports, {}, &LifecycleReport::path);
  co_return reply;
}

Task<Result<LifecycleRuleTable>> LifecycleRuleService::get_table(const Identity& identity,
                                                                 GetLifecycleTableRequest /*request*/) {
  RIDGE_CO_TRY(check_table_shard(shard_));
  co_return co_await shard_.run_read<LifecycleRuleTable>(
      identity, {}, InodeId{}, [&](RequestContext& context) {
        // The reply follows the commit of this key.
        context.transaction.get(make_key(KeyPrefix::kExtended, ExtendedKey::kLifecycleRules));
        return index_.get_table();
      });
}

Task<Result<EmptyReply>> LifecycleRuleService::handle_refresh(const Identity& /*identity*/,
                                                              RefreshLifecycleTableRequest /*request*/) {
  RIDGE_CO_TRY(co_await refresh_table());
  co_return EmptyReply();
}

Task<Result<GetLifecycleProgressRequest::Reply>> LifecycleRuleService::get_progress(
    const Identity& identity, GetLifecycleProgressRequest request) {
  using Reply = GetLifecycleProgressRequest::Reply;
  co_return co_await shard_.run_read<Reply>(identity, {}, InodeId{}, [&](RequestContext&) {
    shard_.get_leadership().mark_transaction_as_write();
    Reply reply;
    for (const uint64_t rule_id : request.rule_ids) reply.rules.push_back(index_.get_progress(rule_id));
    return reply;
  });
}

Task<Result<GetLifecycleDirectoryRequest::Reply>> LifecycleRuleService::get_directory(
    const Identity& identity, GetLifecycleDirectoryRequest request) {
  using Reply = GetLifecycleDirectoryRequest::Reply;
  const InodeId directory_id = request.directory_id;
  co_return co_await shard_.run_read<Reply>(
      identity, {}, directory_id, [&](RequestContext& context) -> Result<Reply> {
        RIDGE_TRY(shard_.get_intent_locks().check_inode(directory_id));
        RIDGE_ASSIGN(const Inode inode, shard_.get_inodes().load(context.transaction, directory_id));
        if (inode.links.empty()) return Reply();
        return Reply{inode.links.front(), index_.load_entry_token(context.transaction, directory_id)};
      });
}

Task<Result<EmptyReply>> LifecycleRuleService::queue_files(const Identity& /*identity*/,
                                                           QueueLifecycleFilesRequest request) {
  co_return co_await shard_.run_mutation<EmptyReply>(shard_.get_internal_identity(), {}, InodeId{},
                                                     [&](RequestContext&) {
                                                       for (const InodeId inode_id : request.inode_ids)
                                                         index_.queue_group(get_inode_group(inode_id));
                                                       return EmptyReply();
                                                     });
}

}  // namespace ridge
