#include "node/storage_thread.h"

#include <limits>

#include "node/revocation_follower.h"
#include "node/server_connection.h"
#include "protocol/monitoring_messages.h"
#include "resync/worker.h"
#include "root/format.h"
#include "runtime/task_group.h"

namespace ridge {
namespace {

constexpr size_t kMaxThreadCount = 4;
// The root group stops probing failed targets, so a thread that has no probe for this long registers again.
constexpr Duration kProbeTimeout = 5s;

const std::string& get_domain_name(const StorageServerOptions& options) {
  return options.failure_domain.empty() ? options.node.name : options.failure_domain;
}

// A disk that is not mounted gives kPermissionDenied, because root owns its mount point.
bool is_disk_failure(ErrorCode code) {
  return code == ErrorCode::kIo || code == ErrorCode::kCorrupt || code == ErrorCode::kPermissionDenied ||
         code == ErrorCode::kNoSpace;
}

class StorageThread {
 public:
  StorageThread(const StorageServerOptions& options, std::unique_ptr<Listener> listener)
      : options_(options),
        server_(std::move(listener), options.node.cluster_secret, options.node.transport),
        registration_{.server_name = options.node.name,
                      .domain_name = get_domain_name(options),
                      .address = {options.node.address.host, server_.get_local_address().port},
                      .max_format_version = options.node.max_format_version} {
    for (const TargetOptions& target : options.targets)
      registration_.server_directories.push_back(target.directory);
  }

  Task<Status> run(uint32_t thread_index, uint32_t thread_count) {
    RIDGE_CO_TRY(co_await open_targets(thread_index, thread_count));
    if (targets_.empty()) co_return {};
    RIDGE_CO_ASSIGN(connection_, co_await connect_as_server(options_.node));
    connection_->get_rpc_client().set_local_server(registration_.address, server_);
    revocations_.emplace(server_, *connection_);
    RIDGE_CO_TRY(co_await start_targets());

    node_service_.emplace(server_, kNodeRoute);
    resync_worker_.emplace(*connection_, *node_service_, [this] { return get_writer_idle_time(); });
    node_service_->add_handler<ProbeTargetsRequest>(this, &StorageThread::probe_targets);
    node_service_->add_handler<GetTargetStatusRequest>(this, &StorageThread::get_target_status);
    node_service_->add_handler(&*revocations_, &RevocationFollower::apply_revocations);
    spdlog::info("storage server {} serves {} targets at {}", options_.node.name, targets_.size(),
                 format_address(registration_.address));
    for (;;) {
      RIDGE_CO_TRY(co_await register_with_root(*connection_, registration_));
      last_probe_time_ = get_time();
      while (get_time() < last_probe_time_ + kProbeTimeout)
        co_await sleep_until(last_probe_time_ + kProbeTimeout);
    }
  }

 private:
  Task<Status> open_targets(uint32_t thread_index, uint32_t thread_count) {
    std::vector<Task<Result<std::unique_ptr<Target>>>> tasks;
    for (size_t index = thread_index; index < options_.targets.size(); index += thread_count)
      tasks.push_back(retry_while_in_use(
          std::bind_front(Target::open, options_.targets[index], options_.node.cluster_secret.cluster_id)));
    size_t index = thread_index;
    for (Result<std::unique_ptr<Target>>& target : co_await when_all(std::move(tasks))) {
      const std::string& directory = options_.targets[std::exchange(index, index + thread_count)].directory;
      if (target) {
        registration_.targets.push_back({directory, (*target)->get_disk_id(), (*target)->get_id()});
        targets_.push_back(std::move(*target));
      } else if (options_.targets.size() > 1 && is_disk_failure(target.error().code)) {
        spdlog::error("running without the target {}: {}", directory, target.error().message);
      } else {
        co_return target.error();
      }
    }
    co_return {};
  }

  Task<Status> start_targets() {
    RIDGE_CO_ASSIGN(const RegisterTargetsReply reply,
                    co_await register_with_root(*connection_, registration_));
    if (reply.target_ids.size() != targets_.size()) {
      co_return make_error(ErrorCode::kProtocol, "the root group returned {} ids for {} targets",
                           reply.target_ids.size(), targets_.size());
    }
    while (!co_await connection_->require_map_epoch(reply.epoch)) co_await sleep_for(1s);
    for (size_t index = 0; index < targets_.size(); ++index) {
      if (targets_[index]->get_id() == TargetId{})
        RIDGE_CO_TRY(co_await targets_[index]->assign_id(reply.target_ids[index]));
      registration_.targets[index].id = reply.target_ids[index];
      targets_[index]->start(server_, *connection_);
    }
    co_return {};
  }

  Duration get_writer_idle_time() const {
    Duration idle_time = Duration::max();
    for (const std::unique_ptr<Target>& target : targets_)
      idle_time = std::min(idle_time, target->get_writer_idle_time());
    return idle_time;
  }

  Task<Result<ProbeTargetsReply>> probe_targets(const Identity& /*caller*/, ProbeTargetsRequest /*request*/) {
    last_probe_time_ = get_time();
    ProbeTargetsReply reply{.incarnation = incarnation_, .has_lost_root = !connection_->has_root_leader()};
    for (const std::unique_ptr<Target>& target : targets_) {
      target->request_scrub(connection_->get_settings().scrub_sequence);
      reply.targets.push_back({target->get_id(), target->get_status()});
    }
    co_return reply;
  }

  Task<Result<GetTargetStatusReply>> get_target_status(const Identity& /*caller*/,
                                                       GetTargetStatusRequest /*request*/) {
    GetTargetStatusReply reply{.targets = registration_.targets};
    for (const std::unique_ptr<Target>& target : targets_) reply.statuses.push_back(target->get_status());
    co_return reply;
  }

  const StorageServerOptions& options_;
  const uint64_t incarnation_ = get_runtime().get_random()() | 1;
  TimePoint last_probe_time_;
  RpcServer server_;
  RegisterTargetsRequest registration_;
  std::unique_ptr<ClusterConnection> connection_;
  std::optional<RevocationFollower> revocations_;
  std::vector<std::unique_ptr<Target>> targets_;
  std::optional<ResyncWorker> resync_worker_;
  std::optional<RpcService> node_service_;
};

}  // namespace

Result<uint32_t> get_storage_thread_count(const StorageServerOptions& options) {
  RIDGE_TRY(validate_node_name(options.node.name));
  RIDGE_TRY(validate_node_name(get_domain_name(options)));
  if (options.targets.empty())
    return make_error(ErrorCode::kInvalidArgument, "a storage server needs at least one target directory");
  const auto thread_count = static_cast<uint32_t>(std::min(options.targets.size(), kMaxThreadCount));
  if (options.node.address.port + thread_count - 1 > std::numeric_limits<uint16_t>::max()) {
    return make_error(ErrorCode::kInvalidArgument, "port {} does not start {} consecutive ports",
                      options.node.address.port, thread_count);
  }
  return thread_count;
}

Task<Status> run_storage_thread(const StorageServerOptions& options, uint32_t thread_index) {
  RIDGE_CO_ASSIGN(const uint32_t thread_count, get_storage_thread_count(options));
  RIDGE_CO_ASSIGN(auto listener, co_await listen_for_thread(options.node, thread_index));
  StorageThread thread(options, std::move(listener));
  co_return co_await thread.run(thread_index, thread_count);
}

}  // namespace ridge
