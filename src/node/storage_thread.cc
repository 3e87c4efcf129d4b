#include "node/storage_thread.h"

#include <array>
#include <deque>
#include <limits>
#include <ranges>

#include "cluster/relay_service.h"
#include "layout/pools.h"
#include "node/revocation_follower.h"
#include "node/server_connection.h"
#include "node/target_revocations.h"
#include "node/target_supervisor.h"
#include "node/version_follower.h"
#include "protocol/disk_messages.h"
#include "protocol/monitoring_messages.h"
#include "resync/worker.h"
#include "root/format.h"
#include "runtime/task_group.h"

namespace ridge {
namespace {

// The root group stops probing failed targets, so a thread that has no probe for this long registers again.
constexpr Duration kProbeTimeout = 5s;

const std::string& get_domain_name(const StorageServerOptions& options) {
  return options.failure_domain.empty() ? options.node.name : options.failure_domain;
}

// Each error of an opening is a failure of that disk alone, except for those of the server's configuration: a
// bad option, or a directory that is in use, a copy, newer, or refused by the cluster.
bool is_disk_failure(ErrorCode code) {
  constexpr std::array kConfigurationCodes = {ErrorCode::kInvalidArgument, ErrorCode::kWouldBlock,
                                              ErrorCode::kAlreadyExists,   ErrorCode::kProtocol,
                                              ErrorCode::kRefused,         ErrorCode::kConflict,
                                              ErrorCode::kTooLarge,        ErrorCode::kUnauthenticated};
  return std::ranges::count(kConfigurationCodes, code) == 0;
}

class StorageThread {
 public:
  StorageThread(const StorageServerOptions& options, std::unique_ptr<Listener> listener, ServerDisks& disks)
      : options_(options),
        disks_(disks),
        server_(std::move(listener), options.node.cluster_secret, options.node.transport),
        registration_{.server_name = options.node.name,
                      .domain_name = get_domain_name(options),
                      .address = {options.node.address.host, server_.get_local_address().port},
                      .max_format_version = options.node.transport.max_format_version,
                      .pool_name = options.pool_name,
                      .is_rotational = std::ranges::any_of(options.targets, &TargetOptions::is_rotational)} {}

  Task<Status> run(uint32_t thread_index, uint32_t thread_count) {
    for (size_t index = thread_index; index < options_.targets.size(); index += thread_count) {
      TargetOptions target = options_.targets[index];
      target.shares_server = options_.targets.size() > thread_count;
      // The segment caches of a thread get half as many descriptors as its outgoing connections.
      target.max_cached_segment_count = get_runtime().get_network().get_connection_limit() / 2 /
                                        divide_rounding_up(options_.targets.size(), thread_count);
      supervisors_.emplace_back(std::move(target), options_.node, disks_,
                                std::bind_front(&StorageThread::start_target, this));
    }
    // Each target starts by itself, so that a disk that hangs does not delay the others.
    TaskGroup tasks;
    for (TargetSupervisor& supervisor : supervisors_) tasks.spawn(attach_initial_disk(supervisor));
    tasks.spawn(serve_until_error());
    co_await stopped_.wait();
    co_return exit_status_;
  }

 private:
  auto get_targets() const {
    return supervisors_ | std::views::transform(&TargetSupervisor::get_target) |
           std::views::filter([](const Target* target) { return target != nullptr; });
  }

  void stop_thread(Status status) {
    if (!stopped_.is_set()) exit_status_ = std::move(status);
    stopped_.set();
  }

  Task<> serve_until_error() { stop_thread(co_await serve_requests()); }

  Task<Status> serve_requests() {
    RIDGE_CO_ASSIGN(connection_, co_await connect_as_server(options_.node));
    connection_->get_rpc_client().set_local_server(registration_.address, server_);
    revocations_.emplace(server_, *connection_);
    versions_.emplace(server_, *connection_, [this] {
      std::vector<std::string> directories;
      for (const TargetRegistration& target : list_running_targets()) directories.push_back(target.directory);
      return directories;
    });
    target_revocations_.emplace(*connection_, [this] {
      auto targets = get_targets();
      return std::vector<Target*>(targets.begin(), targets.end());
    });

    node_service_.emplace(server_, kNodeRoute);
    add_user_call_handler(*node_service_, server_);
    resync_worker_.emplace(*connection_, *node_service_, [this] { return get_writer_idle_time(); });
    node_service_->add_handler<ProbeTargetsRequest>(this, &StorageThread::probe_targets);
    node_service_->add_handler<GetTargetStatusRequest>(this, &StorageThread::get_target_status);
    node_service_->add_handler(this, &StorageThread::apply_revocations);
    node_service_->add_handler(this, &StorageThread::detach_disk);
    node_service_->add_handler(this, &StorageThread::attach_disk);
    connected_.set();
    spdlog::info("storage server {} serves {} targets at {}", options_.node.name, supervisors_.size(),
                 format_address(registration_.address));
    for (;;) {
      while (get_time() < next_registration_time_)
        co_await target_started_.wait_until(next_registration_time_);
      next_registration_time_ = get_time() + kProbeTimeout;
      const RegisterTargetsRequest request = make_registration(list_running_targets());
      if (!request.targets.empty()) RIDGE_CO_TRY(co_await register_with_root(*connection_, request));
    }
  }

  Task<> attach_initial_disk(TargetSupervisor& supervisor) {
    ++starting_disk_count_;
    const Status status = co_await supervisor.attach_disk();
    --starting_disk_count_;
    if (status || status.has_error_code(ErrorCode::kInterrupted)) co_return;
    if (options_.targets.size() == 1 || !is_disk_failure(status.error().code)) co_return stop_thread(status);
    spdlog::error("running without the target {}: {}", supervisor.get_directory(), status.error().message);
    if (disks_.record_failed_start()) co_return;
    stop_thread(add_context(status.error(),
                            fmt::format("none of the {} targets can be opened", options_.targets.size())));
  }

  Task<Status> start_target(const std::string& directory, Target& target) {
    server_.revoke_keys(target.get_revoked_key_ids());
    // After a power cut, the root group may need it in order to elect a leader.
    if (check_disk_is_unique(directory, target)) target.start_witness(server_);
    co_await connected_.wait();
    RIDGE_CO_TRY(check_disk_is_unique(directory, target));
    const RegisterTargetsRequest request = make_registration({describe_disk(directory, target)});
    RIDGE_CO_ASSIGN(const RegisterTargetsReply reply, co_await register_with_root(*connection_, request));
    if (reply.target_ids.size() != 1) {
      co_return make_error(ErrorCode::kProtocol, "the root group returned {} ids for one target",
                           reply.target_ids.size());
    }
    while (!co_await connection_->require_map_epoch(reply.epoch)) co_await sleep_for(1s);
    RIDGE_CO_TRY(co_await target.assign_id(reply.target_ids.front()));
    co_await target.restore_damage(reply.unrecorded_blob_ids);
    RIDGE_CO_TRY(check_disk_is_unique(directory, target));  // A copy may have started meanwhile.
    target_revocations_->add_target(target);
    target.start(server_, *connection_);
    versions_->raise_directory_version(directory);
    // A registration makes the root group probe the target at once.
    next_registration_time_ = TimePoint::min();
    target_started_.notify_all();
    co_return {};
  }

  RegisterTargetsRequest make_registration(std::vector<TargetRegistration> targets) const {
    RegisterTargetsRequest request = registration_;
    request.server_disks = disks_.list_disks();
    request.targets = std::move(targets);
    return request;
  }

  Status check_disk_is_unique(const std::string& directory, const Target& target) const {
    for (const TargetRegistration& running : list_running_targets()) {
      if (running.disk_id == target.get_disk_id())
        return make_error(ErrorCode::kAlreadyExists, "{} is a copy of another target, {}", directory,
                          running.directory);
    }
    return {};
  }

  std::vector<TargetRegistration> list_running_targets() const {
    std::vector<TargetRegistration> targets;
    for (const TargetSupervisor& supervisor : supervisors_) {
      if (const Target* target = supervisor.get_target())
        targets.push_back(describe_disk(supervisor.get_directory(), *target));
    }
    return targets;
  }

  Result<TargetSupervisor*> find_supervisor(const std::string& directory) {
    const auto supervisor = std::ranges::find(supervisors_, directory, &TargetSupervisor::get_directory);
    if (supervisor != supervisors_.end()) return &*supervisor;
    return make_error(ErrorCode::kNotDirectory, "{} has no target directory {:?}; its directories are {}",
                      options_.node.name, directory,
                      fmt::join(options_.targets | std::views::transform(&TargetOptions::directory), ", "));
  }

  Task<Result<EmptyReply>> apply_revocations(const Identity& caller, ApplyRevocationsRequest request) {
    for (const TargetId target_id : request.reporting_target_ids) {
      if (std::ranges::count(get_targets(), target_id, &Target::get_id) == 0)
        co_return make_error(ErrorCode::kBusy, "target {} of {} is not running", target_id,
                             options_.node.name);
    }
    if (!request.reporting_target_ids.empty()) {
      // This makes a restored root group skip the epochs that this thread has seen, before it serves clients.
      RIDGE_CO_TRY(co_await connection_->refresh_map());
      RIDGE_CO_TRY(co_await target_revocations_->report_to_root());
    }
    RIDGE_CO_TRY(co_await revocations_->apply_revocations(caller, request));
    co_await target_revocations_->wait_for_disks();
    co_return EmptyReply{};
  }

  Task<Result<EmptyReply>> detach_disk(const Identity& /*caller*/, DetachDiskRequest request) {
    RIDGE_CO_ASSIGN(TargetSupervisor * supervisor, find_supervisor(request.directory));
    supervisor->detach_disk();
    co_return EmptyReply{};
  }

  Task<Result<AttachDiskReply>> attach_disk(const Identity& /*caller*/, AttachDiskRequest request) {
    RIDGE_CO_ASSIGN(TargetSupervisor * supervisor, find_supervisor(request.directory));
    RIDGE_CO_TRY(co_await supervisor->attach_disk());
    co_return AttachDiskReply{supervisor->get_target()->get_id()};
  }

  Duration get_writer_idle_time() const {
    Duration idle_time = Duration::max();
    for (Target* target : get_targets()) idle_time = std::min(idle_time, target->get_writer_idle_time());
    return idle_time;
  }

  // A restore or an override lowers the version that the map has for this server.
  bool is_version_unregistered() const {
    const std::vector<ServerInfo>& servers = connection_->get_map()->servers;
    const auto server = std::ranges::find(servers, options_.node.name, &ServerInfo::name);
    return server != servers.end() && server->max_format_version < registration_.max_format_version;
  }

  Task<Result<ProbeTargetsReply>> probe_targets(const Identity& /*caller*/, ProbeTargetsRequest request) {
    // The root group needs a registration for a failed target, and for one that a restored backup lacks.
    const bool needs_registration =
        std::ranges::any_of(get_targets(),
                            [&](const Target* target) {
                              return std::ranges::count(request.target_ids, target->get_id()) == 0 ||
                                     connection_->get_map()->find_target(target->get_id())->state ==
                                         TargetState::kFailed;
                            }) ||
        is_version_unregistered();
    if (!needs_registration && next_registration_time_ != TimePoint::min())
      next_registration_time_ = get_time() + kProbeTimeout;
    ProbeTargetsReply reply{.incarnation = incarnation_, .has_lost_root = !connection_->has_root_leader()};
    // Without the name, the status does not report a target that is still recovering as a failed disk.
    if (starting_disk_count_ == 0) reply.server_name = options_.node.name;
    for (Target* target : get_targets()) {
      target->request_scrub(connection_->get_settings().scrub_sequence);
      reply.targets.push_back({target->get_id(), make_status(*target)});
    }
    co_return reply;
  }

  // Omits the fields that the cluster's format version lacks.
  TargetStatus make_status(Target& target) const {
    TargetStatus status = target.get_status();
    if (!is_feature_enabled(Feature::kFormatVersion6, connection_->get_map()->format_version))
      status.min_blob_bytes = 0;
    return status;
  }

  Task<Result<GetTargetStatusReply>> get_target_status(const Identity& /*caller*/,
                                                       GetTargetStatusRequest /*request*/) {
    GetTargetStatusReply reply{.targets = list_running_targets()};
    for (Target* target : get_targets()) reply.statuses.push_back(make_status(*target));
    co_return reply;
  }

  const StorageServerOptions& options_;
  const uint64_t incarnation_ = get_runtime().get_random()() | 1;
  TimePoint next_registration_time_ = TimePoint::max();
  Condition target_started_;
  Event connected_;
  Event stopped_;
  Status exit_status_;
  size_t starting_disk_count_ = 0;
  ServerDisks& disks_;
  RpcServer server_;
  RegisterTargetsRequest registration_;  // Without disks.
  std::unique_ptr<ClusterConnection> connection_;
  std::optional<RevocationFollower> revocations_;
  std::deque<TargetSupervisor> supervisors_;
  std::optional<VersionFollower> versions_;
  std::optional<TargetRevocations> target_revocations_;
  std::optional<ResyncWorker> resync_worker_;
  std::optional<RpcService> node_service_;
};

}  // namespace

Result<uint32_t> get_storage_thread_count(const StorageServerOptions& options) {
  RIDGE_TRY(validate_node_name(options.node.name));
  RIDGE_TRY(validate_node_name(get_domain_name(options)));
  if (!options.pool_name.empty()) RIDGE_TRY(validate_pool_name(options.pool_name));
  if (options.targets.empty())
    return make_error(ErrorCode::kInvalidArgument, "a storage server needs at least one target directory");
  const auto thread_count =
      static_cast<uint32_t>(std::clamp<size_t>(options.thread_count, 1, options.targets.size()));
  if (options.node.address.port + thread_count - 1 > std::numeric_limits<uint16_t>::max()) {
    return make_error(ErrorCode::kInvalidArgument, "port {} does not start {} consecutive ports",
                      options.node.address.port, thread_count);
  }
  return thread_count;
}

Task<Status> run_storage_thread(const StorageServerOptions& options, uint32_t thread_index,
                                ServerDisks& disks) {
  RIDGE_CO_ASSIGN(const uint32_t thread_count, get_storage_thread_count(options));
  RIDGE_CO_ASSIGN(auto listener, co_await listen_for_thread(options.node, thread_index));
  StorageThread thread(options, std::move(listener), disks);
  co_return co_await thread.run(thread_index, thread_count);
}

}  // namespace ridge
