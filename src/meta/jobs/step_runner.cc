#include "meta/jobs/step_runner.h"

#include "base/simulation_hooks.h"
#include "meta/jobs/tree_measurement.h"
#include "meta/namespace/operations.h"
#include "meta/namespace/planning.h"
#include "meta/records.h"

namespace ridge {
namespace {

constexpr uint32_t kPageEntryCount = RIDGE_STEP_SIZE(512);
// Of one job on one shard.
constexpr uint64_t kMaxEntryCountInProgress = uint64_t{2} * kPageEntryCount;
// A step that has waited this long for them replies without progress, so that it does not time out.
constexpr Duration kMaxEntryPermitWait = 10s;
constexpr size_t kMaxMembershipCount = 65536;

Task<Semaphore::Permit> acquire_permits(Semaphore& semaphore, uint64_t count) {
  co_return co_await semaphore.acquire(count);
}

// Looks up each directory of `credentials.assumed_path`. Returns kStalePath if one has lost its name.
Task<Status> look_up_path(Namespace& services, const Credentials& credentials) {
  const std::vector<PathStep>& path = credentials.assumed_path;
  Plan plan{.caller = {credentials}};
  plan.caller.credentials.assumed_path.clear();
  for (size_t index = 1; index < path.size(); ++index) {
    const Result<InspectEntryReply> reply =
        co_await inspect_entry(services, plan, {path[index - 1].directory_id, path[index].name});
    if (!reply.has_error_code(ErrorCode::kNotFound)) RIDGE_CO_TRY(reply);
    if (!reply || reply->entry.inode_id != path[index].directory_id)
      co_return make_error(ErrorCode::kStalePath, "{} was renamed or removed", quote_name(path[index].name));
  }
  RIDGE_CO_ASSIGN(const Attributes directory,
                  co_await inspect_inode(services, plan, path.back().directory_id));
  co_return check_access(plan.caller, directory, kExecuteAccess);
}

}  // namespace

class TreeStepRunner::Step final : public TreeStep {
 public:
  Step(TreeStepRunner& runner, const TreeStepScope& scope) : runner_(runner), scope_(scope) {}

  Namespace& get_services() override { return runner_.services_; }
  const TreeStepScope& get_scope() const override { return scope_; }
  Task<> wait_for_turn() override { return shard_.wait_for_scan_turn(); }

  Task<Status> run_mutation(absl::FunctionRef<void(RequestContext&)> body, ReplyBarrier& barrier) override {
    const auto run_body = [&](RequestContext& context) -> Result<std::string> {
      RIDGE_TRY(runner_.check_membership(scope_.job_id));
      body(context);
      return std::string();
    };
    RIDGE_CO_TRY(co_await shard_.run_encoded_mutation(shard_.get_internal_identity(), header_, InodeId{},
                                                      run_body, &barrier));
    co_return {};
  }

  Task<Status> run_plan(Coordinator::Planner planner) override {
    const auto decide = [this](RequestContext&) -> Result<std::string> {
      RIDGE_TRY(runner_.check_membership(scope_.job_id));
      return std::string();
    };
    RIDGE_CO_TRY(co_await get_services().coordinator.run(shard_.get_internal_identity(), header_, InodeId{},
                                                         planner, decide));
    co_return {};
  }

 private:
  TreeStepRunner& runner_;
  const TreeStepScope& scope_;
  Shard& shard_ = runner_.services_.shard;
  const RequestHeader header_{.credentials = scope_.credentials, .lock_fences = scope_.lock_fences};
};

void TreeStepRunner::add_handlers(RpcService& service) {
  service.add_handler(this, &TreeStepRunner::visit_page);
  service.add_handler(this, &TreeStepRunner::finish_directory);
  service.add_handler(this, &TreeStepRunner::end_job);
  Shard& shard = services_.shard;
  service.add_handler<MeasureFilesRequest>(std::bind_front(handle_measure_files, std::ref(shard)));
  service.add_handler<GetTreeTotalsRequest>(std::bind_front(handle_get_tree_totals, std::ref(shard)));
}

Status TreeStepRunner::check_membership(uint64_t job_id) const {
  const auto membership = memberships_.find(job_id);
  if (membership != memberships_.end() && *membership->second) return {};
  return make_error(ErrorCode::kBusy, "shard {} has left tree job {}", services_.shard.get_id(), job_id);
}

std::shared_ptr<Semaphore> TreeStepRunner::get_entry_permits(uint64_t job_id) {
  if (std::shared_ptr<Semaphore> permits = entry_permits_[job_id].lock()) return permits;
  absl::erase_if(entry_permits_, [](const auto& entry) { return entry.second.expired(); });
  const auto permits = std::make_shared<Semaphore>(kMaxEntryCountInProgress);
  entry_permits_[job_id] = permits;
  return permits;
}

uint64_t TreeStepRunner::estimate_page_size(InodeId directory_id) {
  const Result<Inode*> directory = services_.shard.get_inodes().load_directory(
      *BackgroundTransaction(services_.shard.get_leadership()), directory_id);
  return directory ? std::min<uint64_t>((*directory)->directory->entry_count, kPageEntryCount) : 0;
}

Task<Status> TreeStepRunner::join_job(const TreeStepScope& scope) {
  if (RIDGE_IS_BUG_PLANTED("tree-step-outlives-job") && check_membership(scope.job_id)) co_return {};
  if (memberships_.size() >= kMaxMembershipCount) memberships_.clear();
  const auto is_registered = memberships_.try_emplace(scope.job_id, std::make_shared<bool>()).first->second;
  Shard& shard = services_.shard;
  const bool is_member =
      *is_registered && is_feature_enabled(Feature::kFormatVersion6, shard.get_map().format_version);
  RIDGE_CO_TRY(co_await shard.get_connection().call_shard(
      scope.coordinator_id, JoinTreeJobRequest{scope.job_id, shard.get_id(), is_member}));
  *is_registered = true;
  co_return {};
}

Task<Result<const TreeOperation*>> TreeStepRunner::prepare_step(const TreeStepScope& scope) {
  const TreeOperation* operation = find_tree_operation(scope.kind);
  if (operation == nullptr)
    co_return make_error(ErrorCode::kInvalidArgument, "unknown tree job kind {}", scope.kind);
  co_await services_.ancestor_copies.load_long_path(scope.credentials.assumed_path);
  co_await services_.shard.wait_for_scan_turn();
  co_return operation;
}

Task<Error> TreeStepRunner::explain_error(const TreeStepScope& scope, Error error) {
  if (error.code != ErrorCode::kStalePath) co_return error;
  const Status status = co_await look_up_path(services_, scope.credentials);
  if (!status && status.error().code != ErrorCode::kConflict) co_return status.error();
  co_return Error{ErrorCode::kBusy, std::move(error.message)};
}

Task<Result<VisitTreePageRequest::Reply>> TreeStepRunner::visit_page(const Identity& identity,
                                                                     VisitTreePageRequest request) {
  const TreeStepScope& scope = request.scope;
  const std::shared_ptr<Semaphore> entry_permits = get_entry_permits(scope.job_id);
  const std::optional<Semaphore::Permit> permit = co_await with_timeout(
      kMaxEntryPermitWait, acquire_permits(*entry_permits, estimate_page_size(scope.directory_id)));
  if (!permit) {
    RIDGE_RECORD_BRANCH("page of a tree job deferred");
    co_return VisitTreePageRequest::Reply{.next_cursor = request.cursor};
  }
  RIDGE_CO_ASSIGN(const TreeOperation* operation, co_await prepare_step(scope));
  ReplyBarrier barrier;
  Result<DirectoryPage> page = co_await read_directory(services_, identity,
                                                       {.header = {scope.credentials},
                                                        .directory_id = scope.directory_id,
                                                        .cursor = request.cursor,
                                                        .entry_limit = kPageEntryCount},
                                                       &barrier);
  // After the listing, so that the page has no entry from after the end of the job's requester. The shard
  // confirms its leadership meanwhile.
  const Status membership = page && operation->changes_tree ? co_await join_job(scope) : Status();
  if (barrier) co_await *barrier;
  if (!page) co_return co_await explain_error(scope, page.error());
  RIDGE_CO_TRY(membership);
  VisitTreePageRequest::Reply reply{.next_cursor = page->next_cursor};
  if (const Result<Inode*> directory = services_.shard.get_inodes().load_directory(
          *BackgroundTransaction(services_.shard.get_leadership()), scope.directory_id)) {
    reply.partition_count = (*directory)->directory->partition_count;
    if (!page->entries.empty()) RIDGE_CO_TRY(check_access({scope.credentials}, **directory, kExecuteAccess));
  }
  std::vector<NamedEntry> files;
  for (DirectoryEntry& entry : page->entries) {
    (entry.type == FileType::kDirectory ? reply.subdirectories : files)
        .push_back({std::move(entry.name), {entry.inode_id, entry.type}});
  }
  Step step(*this, scope);
  const Status status = co_await operation->visit_files(step, files, reply.result);
  if (status) co_return reply;
  if (reply.result.success_count == 0) co_return co_await explain_error(scope, status.error());
  RIDGE_RECORD_BRANCH("page of a tree job interrupted");
  std::erase_if(reply.result.events, [](const TreeEvent& event) { return event.error.has_value(); });
  co_return VisitTreePageRequest::Reply{.result = std::move(reply.result), .next_cursor = request.cursor};
}

Task<Result<EmptyReply>> TreeStepRunner::finish_directory(const Identity& /*identity*/,
                                                          FinishTreeDirectoryRequest request) {
  RIDGE_CO_ASSIGN(const TreeOperation* operation, co_await prepare_step(request.scope));
  if (operation->finish_directory == nullptr) co_return EmptyReply();
  if (!check_membership(request.scope.job_id)) RIDGE_CO_TRY(co_await join_job(request.scope));
  if (services_.entry_repairer.is_scan_pending()) {
    RIDGE_CO_TRY(co_await services_.entry_repairer.repair_name(
        {request.scope.directory_id, request.subdirectory.name}));
  }
  Step step(*this, request.scope);
  const Status status = co_await operation->finish_directory(step, request.subdirectory);
  if (!status) co_return co_await explain_error(request.scope, status.error());
  co_return EmptyReply();
}

Task<Result<EmptyReply>> TreeStepRunner::end_job(const Identity& /*identity*/, EndTreeJobRequest request) {
  Shard& shard = services_.shard;
  const auto end_membership = [&](RequestContext&) {
    if (!RIDGE_IS_BUG_PLANTED("tree-step-outlives-job")) memberships_.erase(request.job_id);
    return EmptyReply();
  };
  RIDGE_CO_TRY(
      co_await shard.run_mutation<EmptyReply>(shard.get_internal_identity(), {}, InodeId{}, end_membership));
  // The reply of a step that recalled leases may have been lost.
  co_await shard.get_leases().wait_for_recalls();
  co_return EmptyReply();
}

}  // namespace ridge
