#include "root/service.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "protocol/session_messages.h"
#include "root/format_upgrade.h"
#include "root/key_registry.h"
#include "root/limit_registry.h"
#include "root/load_registry.h"
#include "root/maintenance_registry.h"
#include "root/meta_membership.h"
#include "root/revocation_recovery.h"
#include "root/space_reserver.h"
#include "root/storage_registry.h"
#include "root/target_rules.h"
#include "root/write_set_assigner.h"

namespace ridge {
namespace {

constexpr Duration kMaxLongPollDuration = 60s;

// The action and the arguments of an audit record.
using Description = std::pair<std::string, std::string>;

Description describe_request(const SetResyncPausedRequest& request) {
  return {request.is_paused ? "resync pause" : "resync resume", ""};
}

Description describe_request(const StartScrubRequest& /*request*/) { return {"scrub start", ""}; }

Description describe_request(const ChangeServerRequest& request) {
  const char* action = request.action == ServerAction::kDrain    ? "server drain"
                       : request.action == ServerAction::kEnable ? "server enable"
                       : request.action == ServerAction::kRemove ? "server remove"
                                                                 : "server fail";
  if (request.target_id == TargetId{}) return {action, request.server_name};
  return {action, fmt::format("--target {} {}", request.target_id, request.server_name)};
}

Description describe_request(const SetMaintenanceRequest& request) {
  const std::string servers = request.domain_name.empty()
                                  ? fmt::to_string(fmt::join(request.server_names, " "))
                                  : "--domain " + request.domain_name;
  if (request.duration == 0s) return {"maintenance stop", servers};
  return {"maintenance start", fmt::format("--duration {}s {}", to_seconds(request.duration), servers)};
}

Description describe_request(const SetRateLimitRequest& request) {
  const LimitSubject& subject = request.subject;
  std::string arguments = subject.job_id.empty() ? fmt::format("--user {}", subject.user_id)
                                                 : "--job " + subject.job_id.substr(0, kMaxLoadNameLength);
  if (request.operations_per_second == 0 && request.bytes_per_second == 0) return {"limit remove", arguments};
  if (request.operations_per_second)
    arguments += fmt::format(" --operations {}", *request.operations_per_second);
  if (request.bytes_per_second) arguments += fmt::format(" --bandwidth {}", *request.bytes_per_second);
  return {"limit set", arguments};
}

Description describe_request(const RemoveMetaNodeRequest& request) {
  return {"metadata remove", request.name};
}

Description describe_request(const RevokeKeyRequest& request) {
  return {"key revoke", fmt::format("{:016x}", request.key_id)};
}

Description describe_request(const FinalizeUpgradeRequest& request) {
  return {"upgrade finalize", fmt::format("format version {}", request.format_version)};
}

#ifdef RIDGE_NEXT_RELEASE
Task<Result<CountNextReleaseCallRequest::Reply>> count_next_release_call(Leadership& leadership,
                                                                         const Identity& /*caller*/,
                                                                         CountNextReleaseCallRequest) {
  constexpr char kKey[] = "~next-release";
  Transaction& transaction = leadership.begin_transaction();
  auto reply = *decode<CountNextReleaseCallRequest::Reply>(transaction.get(kKey).value_or(""));
  ++reply.call_count;
  transaction.put(kKey, encode(reply));
  co_await leadership.commit_transaction();
  co_return reply;
}
#endif

class RootService final : public LeaderService {
 public:
  RootService(Leadership& leadership, RpcServer& server, RpcClient& client, const Address& address,
              const std::optional<ClusterFormat>& format, uint64_t cluster_id, const RootOptions& options)
      : state_(leadership, format, cluster_id),
        monitor_(state_, client, options),
        registry_(state_, monitor_, options),
        space_reserver_(state_, monitor_),
        membership_(state_, client, address, options),
        audit_log_(leadership),
        keys_(leadership, state_, audit_log_, server),
        revocations_(state_, client),
        service_(server, get_route(kRootShard)) {
    add_handler(this, &RootService::get_map);
    add_handler(this, &RootService::get_cluster_status);
    add_audited_handler(this, &RootService::set_resync_paused);
    add_audited_handler(this, &RootService::start_scrub);
    add_handler(&registry_, &StorageRegistry::register_targets);
    add_audited_handler(&registry_, &StorageRegistry::change_server);
    add_handler(&registry_, &StorageRegistry::record_damage);
    add_handler(this, &RootService::report_restored_targets);
    add_handler(&membership_, &MetaMembership::register_node);
    add_audited_handler(&membership_, &MetaMembership::remove_node);
    add_audited_handler(&maintenance_, &MaintenanceRegistry::set_maintenance);
    add_handler(&maintenance_, &MaintenanceRegistry::list_maintenance);
    add_audited_handler(&keys_, &KeyRegistry::revoke_key);
    add_handler(&monitor_, &StorageMonitor::report_unreachable);
    add_handler(&space_reserver_, &SpaceReserver::report_space);
    add_handler(&space_reserver_, &SpaceReserver::reserve_space);
    add_handler(&space_reserver_, &SpaceReserver::refresh_target);
    add_handler(&space_reserver_, &SpaceReserver::get_activity);
    add_handler(this, &RootService::assign_write_set);
    add_handler(&keys_, &KeyRegistry::list_keys);
    add_handler(&loads_, &LoadRegistry::add_report);
    add_handler(&loads_, &LoadRegistry::get_load);
    add_audited_handler(&limits_, &LimitRegistry::set_limit);
    add_handler(&limits_, &LimitRegistry::take_tokens);
    add_handler(&audit_log_, &AuditLog::read_page);
    add_audited_handler(&upgrade_, &FormatUpgrade::finalize_upgrade);
#ifdef RIDGE_NEXT_RELEASE
    service_.add_handler<CountNextReleaseCallRequest>(
        std::bind_front(count_next_release_call, std::ref(leadership)));
#endif
  }

  void flush_deferred_writes(Transaction& transaction) override {
    audit_log_.flush(transaction, state_.get_header().format_version);
  }

 private:
  template <typename Object, typename Request>
  using Handler = Task<Result<typename Request::Reply>> (Object::*)(const Identity&, Request);

  template <typename Object, RpcRequest Request>
  void add_handler(Object* object, Handler<Object, Request> handler) {
    service_.add_handler<Request>(
        std::bind_front(&RootService::run_handler<Object, Request>, this, object, handler));
  }

  template <typename Object, RpcRequest Request>
  Task<Result<typename Request::Reply>> run_handler(Object* object, Handler<Object, Request> handler,
                                                    const Identity& caller, Request request) {
    RIDGE_CO_TRY(revocations_.check_caller(caller));
    co_return co_await (object->*handler)(caller, std::move(request));
  }

  // The role is checked in the handler, so that a refusal is recorded too.
  template <typename Object, RpcRequest Request>
  void add_audited_handler(Object* object, Handler<Object, Request> handler) {
    service_.add_encoded_handler(
        Request::kMethod, Role::kUser,
        std::bind_front(&RootService::run_audited_handler<Object, Request>, this, object, handler));
  }

  template <typename Object, RpcRequest Request>
  Task<Result<EncodedMessage>> run_audited_handler(Object* object, Handler<Object, Request> handler,
                                                   const Identity& caller, ReceivedMessage message) {
    RIDGE_CO_TRY(revocations_.check_caller(caller));
    RIDGE_CO_ASSIGN(Request request, decode<Request>(message.fields.view()));
    auto [action, arguments] = describe_request(request);
    AuditRecord record = make_audit_record(caller, 0, std::move(action), std::move(arguments));
    const Status authorization = check_role(caller, Request::kMethod, Request::kMinimumRole);
    Result<typename Request::Reply> reply;
    if (authorization)
      reply = co_await (object->*handler)(caller, std::move(request));
    else
      reply = authorization.error();
    if (!reply) record.error = reply.error();
    co_await audit_log_.commit_record(std::move(record));
    RIDGE_CO_TRY(reply);
    co_return encode_message(*reply);
  }

  Task<Result<GetMapReply>> get_map(const Identity& caller, GetMapRequest request) {
    // The server still has the map of an earlier restore, whose clock was ahead of this one's.
    if (caller.role == Role::kServer && state_.get_header().is_restored &&
        request.known_epoch > state_.get_header().epoch) {
      state_.skip_epochs(request.known_epoch);
      state_.commit_without_waiting();
    }
    const TimePoint deadline = get_time() + std::clamp(request.max_wait, Duration{}, kMaxLongPollDuration);
    while (state_.get_header().epoch <= request.known_epoch && get_time() < deadline)
      co_await state_.wait_for_new_epoch(deadline);
    GetMapReply reply{state_.get_map_changes(request.known_epoch), state_.get_header().settings};
    if (caller.role == Role::kServer) reply.revoked_key_ids = keys_.list_revocations(request.known_epoch);
    reply.wall_time_s = get_wall_time_s();
    reply.may_lack_revocations = revocations_.is_pending();
    keys_.record_use(caller);
    co_await state_.commit();
    co_return reply;
  }

  Task<Result<MapEpochReply>> report_restored_targets(const Identity& caller,
                                                      ReportRestoredTargetsRequest request) {
    if (request.is_finished &&
        std::ranges::count(state_.get_header().replaying_shard_ids, request.shard_id) > 0) {
      // This adds the targets that only the shard knows.
      RIDGE_CO_TRY(
          co_await registry_.report_restored_targets(caller, {request.shard_id, request.target_count}));
      RIDGE_CO_TRY(co_await revocations_.collect_revocations(request.evacuated_target_ids));
    }
    co_return co_await registry_.report_restored_targets(caller, std::move(request));
  }

  Task<Result<GetClusterStatusReply>> get_cluster_status(const Identity& /*caller*/,
                                                         GetClusterStatusRequest request) {
    const std::vector<TargetRecord>& targets = state_.get_records<TargetRecord>();
    std::vector<TargetId> outdated_ids;
    for (const TargetRecord& target : targets) {
      // Just after a failover there are no figures yet.
      if (target.info.state == TargetState::kUp &&
          (request.should_refresh || !monitor_.was_probed(target.info.id)))
        outdated_ids.push_back(target.info.id);
    }
    const std::set<TargetId> skipped_ids =
        co_await monitor_.refresh_targets(std::move(outdated_ids), request.should_skip_straggler);
    GetClusterStatusReply reply{
        .map = state_.get_map_changes(0),
        .settings = state_.get_header().settings,
        .is_mass_outage = is_mass_outage(targets, state_.get_records<ServerRecord>())};
    for (const TargetRecord& target : targets) reply.targets.push_back(monitor_.get_report(target.info.id));
    for (TargetReport& report : reply.targets) {
      if (skipped_ids.contains(report.id)) report.is_reachable = report.is_server_reachable = false;
    }
    co_await state_.commit();
    co_return reply;
  }

  Task<Result<AssignWriteSetReply>> assign_write_set(const Identity& /*caller*/,
                                                     AssignWriteSetRequest request) {
    std::vector<const TargetInfo*> targets;
    for (const TargetRecord& target : state_.get_records<TargetRecord>()) {
      targets.push_back(&target.info);
    }
    RIDGE_CO_ASSIGN(std::vector<TargetId> target_ids, write_sets_.assign_targets(request, targets));
    // The repair of a target reads only from its placement group.
    uint64_t live_bytes = 0;
    uint64_t target_count = 0;
    for (const TargetInfo* target : targets) {
      if (target_ids.empty() || target->pool_id != request.pool_id ||
          target->group_id != state_.get_target(target_ids.front()).info.group_id)
        continue;
      live_bytes += monitor_.get_live_bytes(target->id);
      ++target_count;
    }
    co_return AssignWriteSetReply{std::move(target_ids), get_member_quota_bytes(live_bytes, target_count)};
  }

  Task<Result<MapEpochReply>> set_resync_paused(const Identity& /*caller*/, SetResyncPausedRequest request) {
    const Status order = check_command_order(request.observed_epoch, state_.get_header().pause_command_epoch);
    if (order) state_.put_pause_command(request.is_paused);
    const uint64_t epoch = co_await state_.commit();
    RIDGE_CO_TRY(order);
    co_return MapEpochReply{epoch};
  }

  Task<Result<StartScrubReply>> start_scrub(const Identity& /*caller*/, StartScrubRequest /*request*/) {
    ClusterSettings settings = state_.get_header().settings;
    // The targets remember the sequence numbers of earlier incarnations, which are below their epochs.
    settings.scrub_sequence =
        state_.get_header().is_restored ? state_.get_next_epoch() : settings.scrub_sequence + 1;
    state_.put_settings(settings);
    co_await state_.commit();
    co_return StartScrubReply{settings.scrub_sequence};
  }

  RootState state_;
  FormatUpgrade upgrade_{state_};
  StorageMonitor monitor_;
  StorageRegistry registry_;
  MaintenanceRegistry maintenance_{state_};
  SpaceReserver space_reserver_;
  MetaMembership membership_;
  AuditLog audit_log_;
  KeyRegistry keys_;
  RevocationRecovery revocations_;
  WriteSetAssigner write_sets_;
  LoadRegistry loads_;
  LimitRegistry limits_{state_};
  RpcService service_;
};

}  // namespace

std::unique_ptr<LeaderService> create_root_service(Leadership& leadership, RpcServer& server,
                                                   RpcClient& client, const Address& address,
                                                   const std::optional<ClusterFormat>& format,
                                                   uint64_t cluster_id, const RootOptions& options) {
  return std::make_unique<RootService>(leadership, server, client, address, format, cluster_id, options);
}

}  // namespace ridge
