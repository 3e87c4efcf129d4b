#include "meta/shard_host.h"

#include <absl/container/btree_map.h>

#include "meta/change_log/replay.h"
#include "meta/files/reclamation/restored_deletions.h"
#include "meta/jobs/job_coordinator.h"
#include "meta/jobs/step_runner.h"
#include "meta/leases/mailbox_table.h"
#include "meta/leases/range_lease_service.h"
#include "meta/lifecycle/rule_service.h"
#include "meta/namespace/namespace.h"
#include "meta/request_scheduler.h"
#include "meta/session_table.h"
#include "meta/trash/trash_handlers.h"
#include "meta/trash/trash_purger.h"

namespace ridge {
namespace {

class ShardService;
using ShardServiceMap = absl::btree_map<ShardId, ShardService*>;

// The leader of one shard. It is in `leaders` for as long as it exists.
class ShardService final : public LeaderService {
 public:
  ShardService(Leadership& leadership, RpcServer& server, ClusterConnection& connection,
               const ShardOptions& options, const FileOptions& file_options, ShardServiceMap& leaders,
               RequestScheduler& scheduler, TrashBudget& trash_budget)
      : leaders_(leaders),
        shard_(leadership, connection, options, server.get_cluster_secret()),
        files_(shard_, file_options),
        namespace_(shard_, files_, trash_budget),
        step_runner_(namespace_),
        service_(server, get_route(shard_.get_id())) {
    shard_.set_scheduler(scheduler);
    service_.set_request_gate(std::bind_front(&RequestScheduler::admit_request, &scheduler));
    files_.add_handlers(service_, namespace_);
    namespace_.add_handlers(service_);
    step_runner_.add_handlers(service_);
    job_coordinator_.add_handlers(service_);
    service_.add_handler(&shard_.get_audit_log(), &AuditLog::read_page);
    service_.add_handler(this, &ShardService::handle_close_session);
    service_.add_handler(this, &ShardService::handle_abandon_mutations);
    service_.add_handler(this, &ShardService::handle_get_incarnation);
    service_.add_handler(this, &ShardService::handle_report_close);
    service_.add_handler(this, &ShardService::handle_get_minimum_issue_time);
    service_.add_handler(&shard_.get_leases(), &LeaseTable::poll_recalls);
    service_.add_handler(this, &ShardService::handle_renew_leases);
    service_.add_handler(&shard_.get_leases().get_delegations(), &DelegationTable::handle_end_delegation);
    service_.add_handler(this, &ShardService::handle_wait_for_invalidation);
    service_.add_handler(this, &ShardService::handle_lease_range);
    service_.add_handler(this, &ShardService::handle_release_ranges);
    service_.add_handler(&shard_.get_leases().get_owner_watches(), &OwnerWatchTable::renew_watches);
    service_.add_handler(&mailboxes_, &MailboxTable::poll_mailbox);
    service_.add_handler(&mailboxes_, &MailboxTable::deliver_change);
    add_trash_handlers(service_, namespace_);
    trash_purger_.add_handlers(service_);
    rule_service_.add_handlers(service_);
    leaders_[shard_.get_id()] = this;
    tasks_.spawn(handle_deferred_reports());
  }
  ShardService(const ShardService&) = delete;
  ~ShardService() override { leaders_.erase(shard_.get_id()); }

  void flush_deferred_writes(Transaction& transaction) override { shard_.flush_deferred_writes(transaction); }

  InodeLifetime& get_lifetime() { return namespace_.lifetime; }
  // For a report that arrives while the group is blocked. It touches nothing that a transaction uses.
  void defer_report(const Caller& caller, SessionId session_id, const SessionReport& report) {
    deferred_reports_.insert_or_assign({session_id, caller.key_id}, DeferredReport{caller, report});
    report_deferred_.notify_all();
  }

 private:
  struct DeferredReport {
    Caller caller;
    SessionReport report;
  };

  Task<> handle_deferred_reports() {
    while (true) {
      while (deferred_reports_.empty()) co_await report_deferred_.wait();
      for (const auto& [key, deferred] : std::exchange(deferred_reports_, {}))
        get_lifetime().handle_report(deferred.caller, key.first, deferred.report);
    }
  }

  Task<Result<EmptyReply>> handle_close_session(const Identity& identity, CloseSessionRequest request) {
    const auto close_session = [&](RequestContext& context) -> Result<EmptyReply> {
      RIDGE_TRY(shard_.activate_session(context));
      get_lifetime().release_opens(context.session_id);
      RIDGE_TRY(shard_.get_sessions().close(context.transaction, context.caller, request.header));
      shard_.get_leases().release_holder(context);
      return EmptyReply{};
    };
    co_return co_await shard_.run_read<EmptyReply>(identity, request.header, InodeId{}, close_session);
  }

  Task<Result<EmptyReply>> handle_abandon_mutations(const Identity& identity,
                                                    AbandonMutationsRequest request) {
    co_return co_await shard_.run_mutation<EmptyReply>(identity, request.header, InodeId{},
                                                       [](RequestContext&) { return EmptyReply{}; });
  }

  Task<Result<EmptyReply>> handle_report_close(const Identity& identity, ReportCloseRequest request) {
    const SessionTable::Session* session = shard_.get_sessions().find_active(request.header.session_id);
    if (session != nullptr && session->key_id == identity.key_id) get_lifetime().record_close(request);
    co_return EmptyReply{};
  }

  Task<Result<GetIncarnationReply>> handle_get_incarnation(const Identity& identity,
                                                           GetIncarnationRequest request) {
    const auto get_incarnation = [&](RequestContext& context) -> Result<GetIncarnationReply> {
      RIDGE_TRY(shard_.activate_session(context));
      return GetIncarnationReply{shard_.get_sessions().find_active(context.session_id)->incarnation};
    };
    co_return co_await shard_.run_read<GetIncarnationReply>(identity, request.header, InodeId{},
                                                            get_incarnation);
  }

  Task<Result<LeaseGrant>> handle_renew_leases(const Identity& identity, RenewLeasesRequest request) {
    // Only the end of its session ends the delegation of a client that is dead.
    if (!shard_.is_session_alive(request.session_id)) request.renewal_shard_id = {};
    return shard_.get_leases().renew_leases(identity, request);
  }

  Task<Result<EmptyReply>> handle_wait_for_invalidation(const Identity& identity,
                                                        WaitForInvalidationRequest request) {
    // A leader of an earlier term than the mutation's would not know its recalls.
    RIDGE_CO_TRY(co_await shard_.run_read<EmptyReply>(identity, request.header, InodeId{},
                                                      [](RequestContext&) { return EmptyReply{}; }));
    co_await shard_.get_leases().wait_for_invalidation(request.inode_id, request.header.session_id);
    co_return EmptyReply{};
  }

  Task<Result<EmptyReply>> handle_release_ranges(const Identity& identity, ReleaseRangesRequest request) {
    shard_.release_range_leases(identity, request.header);
    co_return EmptyReply{};
  }

  Task<Result<LeaseRangeReply>> handle_lease_range(const Identity& identity, LeaseRangeRequest request) {
    const InodeId inode_id = request.inode_id;
    const auto lease = [&](RequestContext& context) -> Result<LeaseRangeReply> {
      if (context.caller.is_user_key && context.caller.writable_inode_id != inode_id) {
        RIDGE_ASSIGN(const Inode inode, shard_.get_inodes().load_file(context.transaction, inode_id));
        RIDGE_TRY(check_content_access(context.caller, inode, kWriteAccess));
      }
      // Its limit applies to new opens only.
      if (const Status status = get_lifetime().register_session(context);
          !status.has_error_code(ErrorCode::kBusy))
        RIDGE_TRY(status);
      if (shard_.get_opens().has_open(inode_id, context.session_id))
        get_lifetime().record_writer(context, inode_id);
      return lease_range(shard_, context, request);
    };
    co_return co_await shard_.run_read<LeaseRangeReply>(identity, request.header, inode_id, lease);
  }

  Task<Result<GetMinimumIssueTimeReply>> handle_get_minimum_issue_time(
      const Identity& identity, GetMinimumIssueTimeRequest /*request*/) {
    co_return co_await shard_.run_read<GetMinimumIssueTimeReply>(
        identity, {}, InodeId{}, [&](RequestContext&) {
          return GetMinimumIssueTimeReply{shard_.get_sessions().get_minimum_issue_time_s()};
        });
  }

  ShardServiceMap& leaders_;
  Shard shard_;
  FileStore files_;
  Namespace namespace_;
  TreeStepRunner step_runner_;
  TreeJobCoordinator job_coordinator_{namespace_};
  TrashPurger trash_purger_{namespace_};
  LifecycleRuleService rule_service_{namespace_};
  MailboxTable mailboxes_{shard_.get_leadership()};
  RpcService service_;
  absl::btree_map<std::pair<SessionId, uint64_t>, DeferredReport>
      deferred_reports_;  // By session and key id.
  Condition report_deferred_;
  TaskGroup tasks_;
};

// The leader of a restored shard while it replays the change log. It serves no request.
struct ReplayService final : LeaderService {
  ReplayService(Leadership& leadership, RpcServer& server, ClusterConnection& connection,
                const ShardOptions& options, const FileOptions& file_options)
      : shard(leadership, connection, options, server.get_cluster_secret()),
        files(shard, *BackgroundTransaction(leadership), file_options) {}

  void flush_deferred_writes(Transaction& transaction) override {
    files.flush(transaction);
    shard.flush_deferred_writes(transaction);
  }

  Shard shard;
  FileState files;
};

}  // namespace

class ShardHost::Implementation {
 public:
  Implementation(RpcServer& server, ClusterConnection& connection, ShardOptions options,
                 FileOptions file_options, TrashBudget& trash_budget)
      : server_(server),
        connection_(connection),
        options_(options),
        file_options_(file_options),
        trash_budget_(trash_budget),
        service_(server, kSessionRoute) {
    service_.add_handler(this, &Implementation::handle_keep_alive);
  }

  Task<> finish_restore(Leadership& leadership, std::unique_ptr<LeaderService>& service) {
    if (!ChangeQueue(*BackgroundTransaction(leadership)).get_state().needs_replay) co_return;
    // A session must not end before its locks and open files are loaded.
    ShardOptions options = options_;
    options.session_timeout = 365 * 24h;
    auto replay_service =
        std::make_unique<ReplayService>(leadership, server_, connection_, options, file_options_);
    FileState& files = replay_service->files;
    service = std::move(replay_service);
    co_await defer_restored_deletions(files);
    co_await replay_change_log(files);
    co_await yield_now();
    // The shard's background tasks may have changed counters since the last log entry.
    service->flush_deferred_writes(*BackgroundTransaction(leadership));
    service.reset();
  }

  std::unique_ptr<LeaderService> create_service(Leadership& leadership) {
    return std::make_unique<ShardService>(leadership, server_, connection_, options_, file_options_, leaders_,
                                          scheduler_, trash_budget_);
  }

  const RequestScheduler& get_scheduler() const { return scheduler_; }

 private:
  Task<Result<KeepAliveReply>> handle_keep_alive(const Identity& identity, KeepAliveRequest request) {
    if (request.reports.size() > kMaxShardCount) {
      co_return make_error(ErrorCode::kTooLarge, "a keep-alive has {} reports; the limit is {}",
                           request.reports.size(), kMaxShardCount);
    }
    const Caller caller = make_caller(identity, {});
    KeepAliveReply reply;
    for (const SessionReport& report : request.reports) {
      LeaderTimestamp& timestamp = reply.timestamps.emplace_back();
      const auto leader = leaders_.find(report.shard_id);
      if (leader == leaders_.end()) continue;
      if (is_group_blocked(report.shard_id)) {
        leader->second->defer_report(caller, request.session_id, report);
        continue;
      }
      const DomainScope scope(get_task_domain(report.shard_id));
      timestamp = leader->second->get_lifetime().handle_report(caller, request.session_id, report);
      std::ranges::copy(
          leader->second->get_lifetime().list_charged_orphans(caller, request.session_id, report),
          std::back_inserter(reply.charged_orphan_ids));
    }
    co_return reply;
  }

  RpcServer& server_;
  ClusterConnection& connection_;
  ShardOptions options_;
  FileOptions file_options_;
  TrashBudget& trash_budget_;
  ShardServiceMap leaders_;
  RequestScheduler scheduler_;
  RpcService service_;
};

ShardHost::ShardHost(RpcServer& server, ClusterConnection& connection, ShardOptions options,
                     FileOptions file_options, TrashBudget& trash_budget)
    : implementation_(
          std::make_unique<Implementation>(server, connection, options, file_options, trash_budget)) {}

ShardHost::~ShardHost() = default;

Task<> ShardHost::finish_restore(Leadership& leadership, std::unique_ptr<LeaderService>& service) {
  return implementation_->finish_restore(leadership, service);
}

std::unique_ptr<LeaderService> ShardHost::create_service(Leadership& leadership) {
  return implementation_->create_service(leadership);
}

Duration ShardHost::adjust_round_interval(Duration host_interval) const {
  return implementation_->get_scheduler().adjust_round_interval(host_interval);
}

}  // namespace ridge
