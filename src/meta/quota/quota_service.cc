#include "meta/quota/quota_service.h"

#include "base/simulation_hooks.h"
#include "meta/audit_scope.h"
#include "meta/intent_locks.h"
#include "meta/records.h"

namespace ridge {
namespace {

// A move out of a tree needs no other shard, so it must not wait long for one that has no leader.
constexpr Duration kMoveAnnouncementTimeout = 2s;

Status validate_owner(QuotaKey owner) {
  if ((owner.kind == QuotaKind::kUser || owner.kind == QuotaKind::kGroup) && owner.id <= UINT32_MAX)
    return {};
  return make_error(ErrorCode::kInvalidArgument, "kind {} and id {} name no user or group", owner.kind,
                    owner.id);
}

Usage merge_limits(const SetQuotaRequest& request, const Usage* old_limit) {
  const Usage limit = old_limit != nullptr ? *old_limit : Usage();
  return {.byte_count = request.byte_limit.value_or(limit.byte_count),
          .file_count = request.file_limit.value_or(limit.file_count),
          .stored_bytes = request.stored_byte_limit.value_or(limit.stored_bytes)};
}

}  // namespace

QuotaService::QuotaService(Shard& shard) : shard_(shard) {
  if (shard_.get_id() == kQuotaShard) tasks_.spawn(publish_changes());
}

void QuotaService::add_handlers(RpcService& service) {
  service.add_handler(this, &QuotaService::set_quota);
  service.add_handler(this, &QuotaService::get_quota);
  service.add_handler(this, &QuotaService::get_owner_quota);
  service.add_handler(this, &QuotaService::get_space_limits);
  service.add_handler(this, &QuotaService::list_quotas);
  service.add_handler(this, &QuotaService::list_owners);
  service.add_handler(this, &QuotaService::get_table);
  service.add_handler(this, &QuotaService::get_tree_usage);
  service.add_handler(&shard_.get_quotas(), &QuotaEnforcer::get_reservation);
  service.add_handler(&reservation_poller_, &ReservationPoller::handle_poll);
  service.add_handler(&checker_, &UsageChecker::handle_check);
  move_announcer_.add_handlers(service);
}

void QuotaService::commit_table(Transaction& transaction, QuotaTable table, bool changes_trees,
                                uint64_t move_id) {
  table.move_id = move_id;
  ++table.version;
  if (changes_trees) table.tree_version = table.version;
  tracker_.put_table(transaction, std::move(table));
  table_changed_.notify_all();
}

Task<Status> QuotaService::publish_table() {
  RIDGE_CO_TRY(co_await tracker_.refresh_table());
  RIDGE_CO_TRY(co_await tracker_.collect_usage({}));
  co_return {};
}

// The request that changed the table may have failed before it published the change.
Task<> QuotaService::publish_changes() {
  for (uint64_t published_version = 0;; co_await sleep_for(100ms)) {
    while (tracker_.get_table().version == published_version) co_await table_changed_.wait();
    const uint64_t version = tracker_.get_table().version;
    co_await yield_now();
    if (co_await publish_table()) published_version = version;
  }
}

Task<Status> QuotaService::check_directory(InodeId inode_id) {
  RIDGE_CO_ASSIGN(const InodeReply reply, co_await shard_.get_connection().call_shard(
                                              get_shard_id(inode_id), GetInodeRequest{.inode_id = inode_id}));
  if (reply.attributes.type == FileType::kDirectory) co_return {};
  co_return make_error(ErrorCode::kNotDirectory, "only a directory can have a quota");
}

Task<std::vector<InodeId>> QuotaService::list_removed_trees() {
  std::vector<InodeId> tree_ids;
  for (const Quota& quota : std::vector(tracker_.get_table().quotas)) {
    if ((co_await check_directory(quota.tree_id)).has_error_code(ErrorCode::kStaleHandle))
      tree_ids.push_back(quota.tree_id);
  }
  co_return tree_ids;
}

Result<EmptyReply> QuotaService::apply_quota(Transaction& transaction, const SetQuotaRequest& request,
                                             std::span<const InodeId> removed_tree_ids) {
  // A move in progress has decided by the present table whether it changes any tree.
  RIDGE_TRY(shard_.get_intent_locks().check_directory_move_lock(/*is_exclusive=*/true));
  const Quota* old_quota = tracker_.find_quota(request.tree_id);
  QuotaTable table = tracker_.get_table();
  std::erase_if(table.quotas, [&](const Quota& quota) {
    return quota.tree_id == request.tree_id || std::ranges::binary_search(removed_tree_ids, quota.tree_id);
  });
  if (!request.should_remove) {
    if (table.quotas.size() >= kMaxQuotaCount)
      return make_error(ErrorCode::kTooLarge, "a cluster can have at most {} quotas", kMaxQuotaCount);
    const Usage limit = merge_limits(request, old_quota != nullptr ? &old_quota->limit : nullptr);
    table.quotas.insert(std::ranges::lower_bound(table.quotas, request.tree_id, {}, &Quota::tree_id),
                        {request.tree_id, limit});
  }
  commit_table(transaction, std::move(table), request.should_remove == (old_quota != nullptr));
  return EmptyReply();
}

Result<EmptyReply> QuotaService::apply_owner_quota(Transaction& transaction, const SetQuotaRequest& request) {
  // A move in progress has announced the next version of the table.
  RIDGE_TRY(shard_.get_intent_locks().check_inode(kDirectoryMoveLockId));
  const QuotaKey owner = *request.owner;
  QuotaTable table = tracker_.get_table();
  std::vector<OwnerQuota>& quotas = table.owner_quotas;
  std::erase_if(quotas, [&](const OwnerQuota& quota) { return quota.owner == owner; });
  if (!request.should_remove) {
    if (quotas.size() >= kMaxQuotaCount)
      return make_error(ErrorCode::kTooLarge, "at most {} users and groups can have a quota", kMaxQuotaCount);
    quotas.insert(std::ranges::lower_bound(quotas, owner, {}, &OwnerQuota::owner),
                  {owner, merge_limits(request, tracker_.find_limit(owner))});
  }
  commit_table(transaction, std::move(table), /*changes_trees=*/false);
  return EmptyReply();
}

Task<Result<EmptyReply>> QuotaService::set_quota(const Identity& identity, SetQuotaRequest request) {
  if (shard_.get_id() != kQuotaShard)
    co_return make_error(ErrorCode::kInvalidArgument, "only shard {} changes quotas", kQuotaShard);
  const AuditScope audit_scope(shard_, identity, request);
  RIDGE_CO_TRY(request.owner ? validate_owner(*request.owner) : co_await check_directory(request.tree_id));
  std::vector<InodeId> removed_tree_ids;
  if (tracker_.get_table().quotas.size() >= kMaxQuotaCount) removed_tree_ids = co_await list_removed_trees();
  const auto apply = [&](RequestContext& context) {
    if (request.owner) return apply_owner_quota(context.transaction, request);
    return apply_quota(context.transaction, request, removed_tree_ids);
  };
  Semaphore::Permit permit =
      co_await shard_.get_intent_locks().wait_for_directory_move_lock(/*is_exclusive=*/true);
  RIDGE_CO_TRY(co_await shard_.run_mutation<EmptyReply>(identity, request.header, InodeId{}, apply));
  permit = {};
  RIDGE_CO_TRY(co_await publish_table());
  co_return EmptyReply();
}

Task<Result<std::vector<TreeReport>>> QuotaService::describe_trees(std::vector<InodeId> tree_ids) {
  RIDGE_CO_ASSIGN(const std::vector<Usage> usages, co_await tracker_.collect_usage(tree_ids));
  std::vector<TreeReport> reports;
  for (size_t index = 0; index < usages.size(); ++index) {
    const Quota* quota = tracker_.find_quota(tree_ids[index]);
    reports.push_back({tree_ids[index], usages[index].get_saturated_counts(),
                       quota != nullptr ? std::optional(quota->limit) : std::nullopt});
  }
  co_return reports;
}

Task<Result<TreeReport>> QuotaService::get_quota(const Identity& identity, GetQuotaRequest request) {
  const auto check_request = [&](RequestContext& context) -> Result<EmptyReply> {
    RIDGE_TRY(shard_.get_intent_locks().check_inode(request.tree_id));
    RIDGE_ASSIGN(const Inode* directory,
                 shard_.get_inodes().load_directory(context.transaction, request.tree_id));
    RIDGE_TRY(check_access(context.caller, *directory, kReadAccess));
    return EmptyReply();
  };
  RIDGE_CO_TRY(
      co_await shard_.run_read<EmptyReply>(identity, request.header, request.tree_id, check_request));
  RIDGE_CO_TRY(co_await tracker_.refresh_table());
  RIDGE_CO_ASSIGN(const std::vector<TreeReport> reports, co_await describe_trees({request.tree_id}));
  co_return reports.front();
}

Task<Result<TreeReport>> QuotaService::get_owner_quota(const Identity& identity,
                                                       GetOwnerQuotaRequest request) {
  const QuotaKey owner = request.owner;
  RIDGE_CO_TRY(validate_owner(owner));
  const Caller caller = make_caller(identity, {});
  if (!is_privileged(caller) && (owner.kind == QuotaKind::kUser ? owner.id != caller.credentials.user_id
                                                                : !is_group_member(caller, owner.id))) {
    co_return make_error(ErrorCode::kPermissionDenied, "the key of uid {} may not read the usage of {}",
                         caller.credentials.user_id, format_owner(owner));
  }
  RIDGE_CO_TRY(co_await tracker_.refresh_table());
  RIDGE_CO_ASSIGN(const std::vector<Usage> usages, co_await tracker_.collect_usage({}, owner));
  const Usage* limit = tracker_.find_limit(owner);
  co_return TreeReport{
      {}, usages.front().get_saturated_counts(), limit != nullptr ? std::optional(*limit) : std::nullopt};
}

Task<Result<std::vector<TreeReport>>> QuotaService::describe_trees_once(std::vector<InodeId> tree_ids) {
  const uint64_t earlier_count = description_count_;
  const Semaphore::Permit permit = co_await description_mutex_.acquire();
  if (last_description_number_ <= earlier_count ||
      !std::ranges::equal(tree_ids, last_description_, {}, {}, &TreeReport::tree_id)) {
    const uint64_t number = ++description_count_;
    RIDGE_CO_ASSIGN(last_description_, co_await describe_trees(std::move(tree_ids)));
    last_description_number_ = number;
  }
  co_return last_description_;
}

Task<Result<GetSpaceLimitsRequest::Reply>> QuotaService::get_space_limits(const Identity& identity,
                                                                          GetSpaceLimitsRequest request) {
  InodeId directory_id{};
  const auto read_layout = [&](RequestContext& context) -> Result<GetSpaceLimitsRequest::Reply> {
    RIDGE_TRY(shard_.get_intent_locks().check_inode(request.inode_id));
    RIDGE_ASSIGN(const Inode inode, shard_.get_inodes().load(context.transaction, request.inode_id));
    directory_id = inode.directory ? inode.id : get_charge(inode).directory_id;
    if (inode.type == FileType::kRegular)
      return GetSpaceLimitsRequest::Reply{{.mirrors = inode.contents.layout.mirrors}};
    return GetSpaceLimitsRequest::Reply{
        make_file_layout(inode.directory ? inode.directory->policy : Policy())};
  };
  RIDGE_CO_ASSIGN(auto reply, co_await shard_.run_read<GetSpaceLimitsRequest::Reply>(
                                  identity, request.header, request.inode_id, read_layout));
  RIDGE_CO_TRY(co_await tracker_.refresh_table());
  if (tracker_.get_table().quotas.empty()) co_return reply;
  RIDGE_CO_ASSIGN(const TreeList tree_ids, co_await tracker_.list_trees(directory_id));
  if (tree_ids.empty()) co_return reply;
  RIDGE_CO_ASSIGN(reply.trees, co_await describe_trees_once({tree_ids.begin(), tree_ids.end()}));
  co_return reply;
}

Task<Result<ListQuotasRequest::Reply>> QuotaService::list_quotas(const Identity& /*identity*/,
                                                                 ListQuotasRequest /*request*/) {
  RIDGE_CO_TRY(co_await tracker_.refresh_table());
  std::vector<InodeId> tree_ids;
  std::ranges::transform(tracker_.get_table().quotas, std::back_inserter(tree_ids), &Quota::tree_id);
  RIDGE_CO_ASSIGN(std::vector<TreeReport> reports, co_await describe_trees(std::move(tree_ids)));
  co_return ListQuotasRequest::Reply{std::move(reports), tracker_.get_table().owner_quotas};
}

Task<Result<ListOwnerUsageRequest::Reply>> QuotaService::list_owners(const Identity& /*identity*/,
                                                                     ListOwnerUsageRequest request) {
  RIDGE_CO_TRY(validate_owner({request.kind}));
  RIDGE_CO_TRY(co_await tracker_.wait_until_exact());
  const auto counters = shard_.get_inodes().get_ledger().scan_counters(
      shard_.get_leadership().begin_transaction(), get_counter_key({request.kind, request.first_owner_id}),
      RIDGE_STEP_SIZE(4096));
  co_await shard_.get_leadership().commit_transaction();
  ListOwnerUsageRequest::Reply reply;
  for (const auto& [owner_id, counter] : counters)
    reply.owners.push_back({static_cast<uint32_t>(owner_id), counter.usage});
  co_return reply;
}

Task<Result<QuotaTable>> QuotaService::get_table(const Identity& identity, GetQuotaTableRequest request) {
  const auto read_table = [&](RequestContext& context) -> Result<QuotaTable> {
    RIDGE_TRY(shard_.get_intent_locks().check_inode(kQuotaTableLockId));
    auto table =
        load_record<QuotaTable>(context.transaction, make_key(KeyPrefix::kQuotaTable)).value_or(QuotaTable());
    if (table.version <= request.known_version) {
      table.quotas.clear();
      table.owner_quotas.clear();
    }
    return table;
  };
  co_return co_await shard_.run_read<QuotaTable>(identity, {}, InodeId{}, read_table);
}

Task<Result<GetTreeUsageRequest::Reply>> QuotaService::get_tree_usage(const Identity& /*identity*/,
                                                                      GetTreeUsageRequest request) {
  RIDGE_CO_TRY(co_await tracker_.refresh_table(request.table_version));
  RIDGE_CO_TRY(co_await tracker_.wait_until_exact());
  GetTreeUsageRequest::Reply reply;
  for (const InodeId tree_id : request.tree_ids) {
    RIDGE_CO_ASSIGN(reply.usages.emplace_back(), co_await tracker_.measure_tree(tree_id));
  }
  Transaction& transaction = shard_.get_leadership().begin_transaction();
  if (request.owner)
    reply.usages.push_back(
        shard_.get_inodes().get_ledger().get_counter(transaction, get_counter_key(*request.owner)).usage);
  shard_.get_leadership().mark_transaction_as_write();
  co_await shard_.get_leadership().commit_transaction();
  co_return reply;
}

Task<Result<bool>> QuotaService::have_same_trees(InodeId first_directory_id, InodeId second_directory_id) {
  if (tracker_.get_table().quotas.empty()) co_return true;
  RIDGE_CO_ASSIGN(const TreeList first_tree_ids, co_await tracker_.list_trees(first_directory_id));
  RIDGE_CO_ASSIGN(const TreeList second_tree_ids, co_await tracker_.list_trees(second_directory_id));
  co_return first_tree_ids == second_tree_ids;
}

Task<Result<uint64_t>> QuotaService::check_directory_move(InodeId directory_id, InodeId old_parent_id,
                                                          InodeId new_parent_id) {
  RIDGE_CO_TRY(co_await tracker_.refresh_table());
  if (tracker_.get_table().quotas.empty() || RIDGE_IS_BUG_PLANTED("move-keeps-quota-trees")) co_return 0;
  RIDGE_CO_ASSIGN(const TreeList old_tree_ids, co_await tracker_.list_trees(old_parent_id));
  RIDGE_CO_ASSIGN(const TreeList new_tree_ids, co_await tracker_.list_trees(new_parent_id));
  if (old_tree_ids == new_tree_ids) co_return 0;
  const uint64_t move_id = get_runtime().get_random()() | 1;
  std::optional<Result<Usage>> usage =
      co_await with_timeout(kMoveAnnouncementTimeout, move_announcer_.announce_move(directory_id, move_id));
  std::vector<InodeId> tree_ids;
  std::ranges::copy_if(new_tree_ids, std::back_inserter(tree_ids),
                       [&](InodeId tree_id) { return std::ranges::count(old_tree_ids, tree_id) == 0; });
  if (tree_ids.empty()) co_return move_id;
  if (!usage || !*usage) {
    RIDGE_CO_ASSIGN(const std::vector<Usage> usages, co_await tracker_.collect_usage({directory_id}));
    usage = usages.front();
  }
  RIDGE_CO_ASSIGN(const InodeReply directory,
                  co_await shard_.get_connection().call_shard(get_shard_id(directory_id),
                                                              GetInodeRequest{.inode_id = directory_id}));
  const Usage own_usage{.byte_count = directory.charged_xattr_bytes,
                        .file_count = 1,
                        .stored_bytes = directory.charged_xattr_bytes};
  RIDGE_CO_ASSIGN(const std::vector<TreeReport> reports, co_await describe_trees(std::move(tree_ids)));
  for (const TreeReport& tree : reports)
    RIDGE_CO_TRY(check_limit({}, tree.limit.value_or(Usage()), tree.usage,
                             (*usage)->get_saturated_counts() + own_usage));
  co_return move_id;
}

void QuotaService::record_directory_move(Transaction& transaction, uint64_t move_id) {
  RIDGE_RECORD_BRANCH("directory moved between quota trees");
  commit_table(transaction, tracker_.get_table(), true, move_id);
}

}  // namespace ridge
