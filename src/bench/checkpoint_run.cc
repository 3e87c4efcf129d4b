#include "bench/checkpoint_run.h"

#include <algorithm>
#include <thread>

#include "admin/cluster_admin.h"
#include "bench/process_usage.h"
#include "client/namespace/path_resolution.h"
#include "config/client_config.h"
#include "protocol/quota_messages.h"

namespace ridge {
namespace {

constexpr Duration kWarmUpPeriod = 1s;
constexpr Duration kIdlePeriod = 3s;
constexpr Duration kProtectionTimeout = 30min;
// `steady` keeps this many bursts, the one being written included.
constexpr size_t kKeptBurstCount = 3;
// No run reaches it, but the shards account for each change.
constexpr uint64_t kQuotaBytes = uint64_t{1} << 50;

TimePoint get_steady_time() { return std::chrono::steady_clock::now(); }

double get_unix_time_s() { return to_seconds(std::chrono::system_clock::now().time_since_epoch()); }

double get_quantile_ms(std::vector<uint32_t>& latencies_us, double fraction) {
  if (latencies_us.empty()) return 0;
  const auto position =
      latencies_us.begin() + std::lround(fraction * static_cast<double>(latencies_us.size() - 1));
  std::ranges::nth_element(latencies_us, position);
  return *position / 1e3;
}

double divide(double dividend, uint64_t divisor) {
  return divisor == 0 ? 0 : dividend / static_cast<double>(divisor);
}

bool is_kill(Fault fault) { return fault == Fault::kKillMeta || fault == Fault::kKillStorage; }

std::string get_faulty_node_name(Fault fault) {
  return fault == Fault::kKillMeta || fault == Fault::kPauseMeta ? "meta-1" : "storage-1";
}

Task<Status> create_root_directory(Client& client, std::string path, Policy policy) {
  RIDGE_CO_ASSIGN(const Attributes directory,
                  co_await make_directories(client.get_namespace(), {}, std::move(path), 0755));
  RIDGE_CO_TRY(co_await client.set_attributes({}, directory.inode_id, {.policy = policy}));
  co_return {};
}

Task<Status> change_quota(Client& client, std::string path, SetQuotaRequest request) {
  RIDGE_CO_ASSIGN(const InodeReply directory,
                  co_await resolve_path(client.get_namespace(), {}, std::move(path)));
  request.tree_id = directory.attributes.inode_id;
  RIDGE_CO_TRY(co_await client.get_shard_caller().call_mutation(kQuotaShard, request));
  co_return {};
}

// Removes a directory that holds only directories.
Task<Status> remove_empty_tree(NamespaceClient& names, InodeId parent_id, std::string name) {
  RIDGE_CO_ASSIGN(const InodeReply directory, co_await names.lookup({}, parent_id, name));
  const InodeId directory_id = directory.attributes.inode_id;
  while (true) {
    RIDGE_CO_ASSIGN(const DirectoryPage page, co_await names.read_directory({}, directory_id, 0, false));
    if (page.entries.empty()) co_return co_await names.remove_directory({}, parent_id, std::move(name));
    for (const DirectoryEntry& entry : page.entries)
      RIDGE_CO_TRY(co_await remove_empty_tree(names, directory_id, entry.name));
  }
}

}  // namespace

CheckpointRun::~CheckpointRun() {
  const Runtime::Scope scope(runtime_);
  client_.reset();
}

Status CheckpointRun::run() {
  RIDGE_TRY(set_up());
  if (options_.is_verify_only) {
    plan_.bursts.back().is_rewritten = options_.workload.workload == Workload::kRewrite;
    deleted_burst_count_ = plan_.bursts.size() - std::min(plan_.bursts.size(), kKeptBurstCount);
  } else {
    RIDGE_TRY(preload_files());
    RIDGE_TRY(measure_idle_analysts());
    RIDGE_TRY(run_earlier_bursts());
    RIDGE_TRY(run_timed_burst());
    RIDGE_TRY(measure_lookups());
  }
  RIDGE_TRY(verify_files());
  const bool may_delete = !options_.keeps_files && !options_.is_verify_only;
  if (may_delete && options_.workload.workload == Workload::kMetadata) RIDGE_TRY(measure_deletion());
  if (may_delete && cluster_ == nullptr) RIDGE_TRY(remove_files());
  RIDGE_TRY(runtime_.run(hosts_->leave_group()));
  result_["wrong_read_count"] = wrong_read_count_;
  return {};
}

Command CheckpointRun::make_command(Action action, const FileSet& files) const {
  return {.action = action,
          .files = files,
          .max_operation_count = options_.max_operation_count,
          .max_byte_count = options_.max_byte_count,
          .mean_read_interval = Duration(1s) * (options_.has_analyst_host ? 1 : options_.host_count) /
                                options_.analyst_reads_per_second};
}

Result<Report> CheckpointRun::finish_command(ClientPool& pool, std::optional<TimePoint> start_time) {
  RIDGE_ASSIGN(Report host_report, pool.collect_reports());
  if (start_time) host_report.elapsed_time = get_steady_time() - *start_time;
  RIDGE_ASSIGN(Report report, runtime_.run(hosts_->exchange_reports(std::move(host_report))));
  wrong_read_count_ += report.wrong_read_count;
  if (report.error_count == report.wrong_read_count) return report;
  return make_error(ErrorCode::kIo, "{} operations failed; the first: {}", report.error_count,
                    report.first_error);
}

Result<Report> CheckpointRun::run_command(Action action, const FileSet& files, uint32_t owner_shift) {
  RIDGE_TRY(writers_.send_command(make_command(action, files), owner_shift));
  return finish_command(writers_);
}

Result<Report> CheckpointRun::stop_analyst() {
  RIDGE_TRY(analysts_.send_command(make_command(Action::kStopReading, plan_.analyst_files)));
  return finish_command(analysts_);
}

Status CheckpointRun::wait_until_protected(bool allows_lost_files) {
  RIDGE_ASSIGN(const WaitResult result,
               runtime_.run(wait_for_resync(client_->get_connection(),
                                            {.deadline = get_steady_time() + kProtectionTimeout})));
  if (result.outcome == WaitOutcome::kProtected) return {};
  if (allows_lost_files && result.outcome == WaitOutcome::kLost && result.unplaceable_file_count == 0)
    return {};
  return make_error(ErrorCode::kIo,
                    "the files did not become protected: {} are pending, {} lost and {} cannot be placed",
                    result.pending_file_count, result.lost_file_count, result.unplaceable_file_count);
}

Result<ShardStatus> CheckpointRun::get_status() {
  return runtime_.run(get_file_status(client_->get_connection()));
}

Result<std::vector<pid_t>> CheckpointRun::list_node_pids(NodeRole role) const {
  std::vector<pid_t> pids;
  if (cluster_ == nullptr) return pids;
  for (const LocalNode& node : cluster_->get_nodes()) {
    if (node.role != role) continue;
    RIDGE_ASSIGN(const std::optional<DetachedProcess> process, cluster_->find_process(node));
    if (process) pids.push_back(process->get_pid());
  }
  return pids;
}

Status CheckpointRun::set_up() {
  RIDGE_ASSIGN(ConnectionOptions connection, load_client_config(options_.config_path));
  RIDGE_ASSIGN(client_, runtime_.run(Client::connect({.connection = std::move(connection)})));
  const std::string& root_path = plan_.root_path;
  hosts_.emplace(*client_, root_path + "-hosts", options_.host_index, options_.host_count);
  if (!options_.is_verify_only) RIDGE_TRY(runtime_.run(create_root_directory(*client_, root_path, policy_)));
  if (!options_.is_verify_only && options_.host_index == 0)
    RIDGE_TRY(runtime_.run(change_quota(*client_, root_path, {.byte_limit = kQuotaBytes})));

  const uint32_t client_count = options_.workload.client_count;
  const uint32_t writer_host_count = options_.host_count - (options_.has_analyst_host ? 1 : 0);
  const bool has_writers = options_.host_index < writer_host_count;
  const uint32_t first_index = client_count * options_.host_index / writer_host_count;
  const uint32_t local_count =
      has_writers ? client_count * (options_.host_index + 1) / writer_host_count - first_index : 0;
  const uint32_t analyst_count = options_.has_analyst_host && has_writers ? 0 : 1;
  if (options_.uses_mounts) RIDGE_TRY(mounts_.start_mounts(options_.config_path, local_count));
  RIDGE_TRY(
      writers_.start_clients(options_.config_path, first_index, local_count, mounts_.get_mount_points()));
  RIDGE_TRY(analysts_.start_clients(options_.config_path, 0, analyst_count, {}, /*needs_own_session=*/true));
  if (plan_.bursts.size() > kKeptBurstCount)
    RIDGE_TRY(
        deleters_.start_clients(options_.config_path, first_index, local_count, mounts_.get_mount_points()));
  return {};
}

Status CheckpointRun::measure_idle_analysts() {
  RIDGE_TRY(run_command(Action::kWrite, plan_.analyst_files));
  RIDGE_TRY(wait_until_protected());

  // The first period resolves the directories and opens the connections.
  for (const Duration period : {kWarmUpPeriod, kIdlePeriod}) {
    RIDGE_TRY(analysts_.send_command(make_command(Action::kReadContinuously, plan_.analyst_files)));
    std::this_thread::sleep_for(period);
    RIDGE_ASSIGN(Report report, stop_analyst());
    result_["analyst_idle_p99_ms"] = get_quantile_ms(report.latencies_us, 0.99);
  }
  return {};
}

Status CheckpointRun::preload_files() {
  if (get_file_count(plan_.preloaded_files) == 0) return {};
  const TimePoint start_time = get_steady_time();
  RIDGE_TRY(run_command(Action::kWrite, plan_.preloaded_files));
  RIDGE_TRY(wait_until_protected());
  const TimePoint end_time = get_steady_time();
  result_["preload_s"] = to_seconds(end_time - start_time);
  // The preload is many bursts without a pause, so the metadata stores are behind with their compaction.
  RIDGE_ASSIGN(const std::vector<pid_t> meta_pids, list_node_pids(NodeRole::kMeta));
  wait_until_idle(meta_pids);
  result_["preload_compaction_s"] = to_seconds(get_steady_time() - end_time);
  return {};
}

// The timed burst of `rewrite` changes the files of an earlier one. Any other may follow several.
Status CheckpointRun::run_earlier_bursts() {
  for (const FileSet& burst : plan_.bursts) RIDGE_TRY(run_command(Action::kPrepare, burst));
  if (options_.workload.workload == Workload::kRewrite) {
    const TimePoint start_time = get_steady_time();
    RIDGE_TRY(run_command(Action::kWrite, plan_.bursts.back()));
    RIDGE_TRY(wait_until_protected());
    result_["create_time_to_protected_s"] = to_seconds(get_steady_time() - start_time);
    plan_.bursts.back().is_rewritten = true;
    RIDGE_TRY(run_command(Action::kPrepare, plan_.bursts.back(), 1));
  }
  for (size_t index = 0; index + 1 < plan_.bursts.size(); ++index) {
    RIDGE_TRY(run_earlier_burst(plan_.bursts[index]));
    if (index + 2 > kKeptBurstCount) RIDGE_TRY(delete_oldest_burst());
  }
  return {};
}

Status CheckpointRun::delete_oldest_burst() {
  const size_t index = deleted_burst_count_++;
  if (options_.verifies_each_burst) {
    Command command = make_command(Action::kVerify, plan_.bursts[index]);
    // The operator of an existing cluster may destroy a server during a burst.
    command.allows_lost_files = cluster_ == nullptr;
    RIDGE_TRY(writers_.send_command(command, options_.workload.client_count - 1));
    RIDGE_ASSIGN(const Report report, finish_command(writers_));
    result_["earlier_bursts"][index]["lost_file_count"] = report.lost_file_count;
  }
  return deleters_.send_command(make_command(Action::kDelete, plan_.bursts[index]));
}

Status CheckpointRun::run_earlier_burst(const FileSet& burst) {
  RIDGE_TRY(analysts_.send_command(make_command(Action::kReadContinuously, plan_.analyst_files)));
  const NetworkUsage start_network = get_network_usage();
  const TimePoint start_time = get_steady_time();
  const double start_unix_time_s = get_unix_time_s();
  RIDGE_TRY(writers_.send_command(make_command(Action::kWrite, burst)));
  RIDGE_ASSIGN(Report writes, finish_command(writers_, start_time));
  nlohmann::ordered_json figures{{"start_unix_time_s", start_unix_time_s},
                                 {"time_to_durable_s", to_seconds(writes.elapsed_time)},
                                 {"close_max_ms", get_quantile_ms(writes.latencies_us, 1)}};
  RIDGE_ASSIGN(const ShardStatus status, get_status());
  figures["unprotected_bytes"] = status.counts.unprotected_bytes;
  figures["stored_bytes"] = status.counts.stored_bytes;
  if (options_.workload.workload != Workload::kSteady || options_.verifies_each_burst) {
    RIDGE_TRY(
        wait_until_protected(/*allows_lost_files=*/options_.verifies_each_burst && cluster_ == nullptr));
    figures["time_to_protected_s"] = to_seconds(get_steady_time() - start_time);
  }
  figures["connections_opened"] =
      get_network_usage().opened_connection_count - start_network.opened_connection_count;
  RIDGE_ASSIGN(Report reads, stop_analyst());
  figures["analyst_burst_p99_ms"] = get_quantile_ms(reads.latencies_us, 0.99);
  figures["analyst_burst_max_ms"] = get_quantile_ms(reads.latencies_us, 1);
  result_["earlier_bursts"].push_back(std::move(figures));
  std::this_thread::sleep_for(options_.idle_period);
  return {};
}

Status CheckpointRun::inject_fault() {
  if (options_.fault == Fault::kNone) return {};
  std::this_thread::sleep_for(options_.fault_delay);
  const std::vector<std::string> names{get_faulty_node_name(options_.fault)};
  return is_kill(options_.fault) ? cluster_->kill_nodes(names) : cluster_->pause_nodes(names);
}

Status CheckpointRun::end_fault() {
  if (options_.fault == Fault::kNone) return {};
  const std::vector<std::string> names{get_faulty_node_name(options_.fault)};
  return is_kill(options_.fault) ? cluster_->start_nodes(names) : cluster_->resume_nodes(names);
}

Status CheckpointRun::run_timed_burst() {
  const FileSet& burst = plan_.bursts.back();
  RIDGE_ASSIGN(const std::vector<pid_t> meta_pids, list_node_pids(NodeRole::kMeta));
  RIDGE_ASSIGN(const std::vector<pid_t> storage_pids, list_node_pids(NodeRole::kStorage));
  std::vector<pid_t> client_pids = writers_.get_pids();
  for (const ClientPool* pool : {&analysts_, &deleters_})
    std::ranges::copy(pool->get_pids(), std::back_inserter(client_pids));
  const std::map<std::string, std::vector<pid_t>> pids_by_role{
      {"meta", meta_pids}, {"storage", storage_pids}, {"client", client_pids}, {"mount", mounts_.get_pids()}};
  std::map<std::string, ProcessUsage> start_usage;
  for (const auto& [role, pids] : pids_by_role) start_usage[role] = get_process_usage(pids);
  RIDGE_ASSIGN(const ShardStatus start_status, get_status());
  RIDGE_TRY(analysts_.send_command(make_command(Action::kReadContinuously, plan_.analyst_files)));
  RIDGE_TRY(runtime_.run(hosts_->exchange_reports({})));

  const NetworkUsage start_network = get_network_usage();
  result_["start_unix_time_s"] = get_unix_time_s();
  const Duration start_machine_cpu_time = get_machine_cpu_time();
  const TimePoint start_time = get_steady_time();
  RIDGE_TRY(writers_.send_command(make_command(Action::kWrite, burst), burst.is_rewritten ? 1 : 0));
  RIDGE_TRY(inject_fault());
  RIDGE_ASSIGN(Report writes, finish_command(writers_, start_time));
  const Duration time_to_durable = writes.elapsed_time;
  // The node may hold the only copy of some files.
  RIDGE_TRY(end_fault());
  RIDGE_TRY(wait_until_protected());
  const Duration time_to_protected = get_steady_time() - start_time;
  const Duration machine_cpu_time = get_machine_cpu_time() - start_machine_cpu_time;
  const NetworkUsage network = get_network_usage();

  RIDGE_ASSIGN(Report reads, stop_analyst());
  const uint64_t file_count = get_file_count(burst);
  const uint64_t logical_bytes = count_written_bytes(burst);
  ProcessUsage total;
  for (const auto& [role, pids] : pids_by_role) {
    const ProcessUsage usage = get_process_usage(pids);
    const Duration cpu_time = usage.cpu_time - start_usage[role].cpu_time;
    result_["cpu_us_per_file_by_role"][role] = divide(to_seconds(cpu_time) * 1e6, file_count);
    result_["peak_memory_bytes_by_role"][role] = usage.peak_memory_bytes;
    total = {total.cpu_time + cpu_time,
             total.disk_read_bytes + usage.disk_read_bytes - start_usage[role].disk_read_bytes,
             total.disk_written_bytes + usage.disk_written_bytes - start_usage[role].disk_written_bytes,
             total.peak_memory_bytes + usage.peak_memory_bytes};
  }
  for (size_t index = 0; index < deleted_burst_count_; ++index) RIDGE_TRY(finish_command(deleters_));
  RIDGE_ASSIGN(const ShardStatus status, get_status());
  const DurationHistogram exposure =
      subtract_histogram(status.statistics.exposure, start_status.statistics.exposure);
  // A fault ends a process, and with it the counters.
  const auto unless_faulted = [&](double value) {
    return options_.fault == Fault::kNone ? nlohmann::ordered_json(value) : nullptr;
  };
  result_.update(
      {{"file_count", file_count},
       {"logical_bytes", logical_bytes},
       {"stored_bytes", deleted_burst_count_ > 0 || burst.is_rewritten
                            ? status.counts.stored_bytes
                            : status.counts.stored_bytes - start_status.counts.stored_bytes},
       {"process_count",
        meta_pids.size() + storage_pids.size() + client_pids.size() + mounts_.get_pids().size()},
       {"time_to_durable_s", to_seconds(time_to_durable)},
       {"time_to_protected_s", to_seconds(time_to_protected)},
       {"disk_limit_s", nullptr},
       {"stream_limit_s", nullptr},
       {"connections_opened", network.opened_connection_count - start_network.opened_connection_count},
       {"network_bytes_per_logical_byte",
        divide(static_cast<double>(network.sent_bytes - start_network.sent_bytes), logical_bytes)},
       {"close_p50_ms", get_quantile_ms(writes.latencies_us, 0.5)},
       {"close_p99_ms", get_quantile_ms(writes.latencies_us, 0.99)},
       {"close_max_ms", get_quantile_ms(writes.latencies_us, 1)},
       {"exposure_p99_s", to_seconds(get_quantile(exposure, 0.99))},
       {"analyst_burst_p50_ms", get_quantile_ms(reads.latencies_us, 0.5)},
       {"analyst_burst_p99_ms", get_quantile_ms(reads.latencies_us, 0.99)},
       {"analyst_burst_max_ms", get_quantile_ms(reads.latencies_us, 1)},
       {"cpu_us_per_file", unless_faulted(divide(to_seconds(total.cpu_time) * 1e6, file_count))},
       {"machine_cpu_us_per_file", divide(to_seconds(machine_cpu_time) * 1e6, file_count)},
       {"peak_memory_bytes", total.peak_memory_bytes},
       {"write_amplification",
        unless_faulted(divide(static_cast<double>(total.disk_written_bytes), logical_bytes))},
       {"read_amplification",
        unless_faulted(divide(static_cast<double>(total.disk_read_bytes), logical_bytes))}});
  return {};
}

Status CheckpointRun::measure_lookups() {
  const FileSet& files =
      get_file_count(plan_.preloaded_files) > 0 ? plan_.preloaded_files : plan_.bursts.back();
  RIDGE_TRY(analysts_.send_command(make_command(Action::kLookUp, files)));
  RIDGE_ASSIGN(Report report, finish_command(analysts_));
  result_["lookup_p50_ms"] = get_quantile_ms(report.latencies_us, 0.5);
  result_["lookup_p99_ms"] = get_quantile_ms(report.latencies_us, 0.99);
  return {};
}

// Also restarts the other storage servers, which empties their caches.
Result<uint32_t> CheckpointRun::destroy_servers() {
  const auto [k, p] = policy_.geometry;
  const uint32_t mirror_count = policy_.data_mirror_count;
  const bool has_disjoint_mirrors = options_.storage_count >= mirror_count * (k + p);
  const uint32_t destroyed_count =
      has_disjoint_mirrors ? mirror_count * (1 + p) - 1 : std::max(mirror_count - 1, p);
  std::vector<std::string> names;
  for (const LocalNode& node : cluster_->get_nodes()) {
    if (node.role == NodeRole::kStorage) names.push_back(node.name);
  }
  std::ranges::shuffle(names, runtime_.get_random());
  RIDGE_TRY(cluster_->kill_nodes(names));
  RIDGE_TRY(cluster_->wipe_nodes({names.begin(), names.begin() + destroyed_count}));
  RIDGE_TRY(cluster_->start_nodes({names.begin() + destroyed_count, names.end()}));
  return destroyed_count;
}

Status CheckpointRun::verify_files() {
  if (cluster_ != nullptr) {
    RIDGE_ASSIGN(result_["destroyed_server_count"], destroy_servers());
  }
  const TimePoint start_time = get_steady_time();
  for (size_t index = deleted_burst_count_; index < plan_.bursts.size(); ++index) {
    // No client reads the files that it wrote.
    RIDGE_TRY(run_command(Action::kVerify, plan_.bursts[index], options_.workload.client_count - 1));
  }
  result_["verify_s"] = to_seconds(get_steady_time() - start_time);
  return {};
}

Status CheckpointRun::measure_deletion() {
  const TimePoint start_time = get_steady_time();
  RIDGE_TRY(writers_.send_command(make_command(Action::kDelete, plan_.bursts.back())));
  RIDGE_ASSIGN(const Report report, finish_command(writers_, start_time));
  result_["delete_s"] = to_seconds(report.elapsed_time);
  plan_.bursts.pop_back();
  return {};
}

Status CheckpointRun::remove_files() {
  RIDGE_TRY(run_command(Action::kDelete, plan_.analyst_files));
  if (get_file_count(plan_.preloaded_files) > 0)
    RIDGE_TRY(run_command(Action::kDelete, plan_.preloaded_files));
  for (size_t index = deleted_burst_count_; index < plan_.bursts.size(); ++index) {
    RIDGE_TRY(run_command(Action::kDelete, plan_.bursts[index]));
  }
  if (options_.host_index != 0) return {};
  RIDGE_TRY(runtime_.run(change_quota(*client_, plan_.root_path, {.should_remove = true})));
  return runtime_.run(remove_empty_tree(client_->get_namespace(), kRootInode, plan_.root_path.substr(1)));
}

}  // namespace ridge
