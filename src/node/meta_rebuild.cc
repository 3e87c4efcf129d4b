#include "node/meta_rebuild.h"

#include <ranges>

#include "base/simulation_hooks.h"
#include "node/server_connection.h"
#include "protocol/session_messages.h"
#include "replica/log_file.h"
#include "runtime/repeated_read.h"

namespace ridge {
namespace {

constexpr Duration kRetryInterval = 1s;

std::string get_marker_path(const MetaNodeOptions& options, uint32_t thread_index) {
  return get_thread_directory(options, thread_index) + "/damaged";
}

// The marker has this name from the move of the damaged store until its removal.
std::string get_rebuild_marker_path(const MetaNodeOptions& options, uint32_t thread_index) {
  return get_thread_directory(options, thread_index) + "/rebuilding";
}

std::string get_damaged_store_directory(const MetaNodeOptions& options, uint32_t thread_index) {
  return get_thread_directory(options, thread_index) + "/damaged-store";
}

// A leader answers these reads only after a quorum has confirmed it, so it holds every committed entry.
Task<Status> check_group_leaders(const MetaNodeOptions& options, uint32_t thread_index) {
  RIDGE_CO_ASSIGN(const auto connection, co_await connect_as_server(options.node));
  RIDGE_CO_TRY(co_await connection->refresh_map());
  const std::shared_ptr<const ClusterMap> map = connection->get_map();
  for (uint32_t id = thread_index; id < map->shards.size(); id += map->meta_thread_count) {
    if (ShardId{id} != kRootShard)
      RIDGE_CO_TRY(co_await connection->call_shard(ShardId{id}, GetMinimumIssueTimeRequest{}));
  }
  co_return {};
}

Task<> wait_for_group_leaders(const MetaNodeOptions& options, uint32_t thread_index) {
  for (;; co_await sleep_for(kRetryInterval)) {
    const Status status = co_await check_group_leaders(options, thread_index);
    if (status) co_return;
    spdlog::warn("cannot discard the damaged data of {} yet: {}", get_thread_directory(options, thread_index),
                 status.error().message);
  }
}

// Moves the files to `destination_directory`, or removes them if that is empty.
Task<Status> empty_directory(std::string directory, std::string destination_directory = {}) {
  FileSystem& file_system = get_runtime().get_file_system();
  const bool should_move = !destination_directory.empty();
  RIDGE_CO_TRY(co_await file_system.create_directories(directory));
  if (should_move) RIDGE_CO_TRY(co_await file_system.create_directories(destination_directory));
  RIDGE_CO_ASSIGN(const std::vector<std::string> names, co_await file_system.list_directory(directory));
  for (const std::string& name : names) {
    const std::string path = fmt::format("{}/{}", directory, name);
    RIDGE_CO_TRY(co_await (should_move
                               ? file_system.rename(path, fmt::format("{}/{}", destination_directory, name))
                               : file_system.remove(path)));
  }
  if (should_move) RIDGE_CO_TRY(co_await file_system.sync_directory(destination_directory));
  co_return co_await file_system.sync_directory(directory);
}

Task<Status> discard_data(const MetaNodeOptions& options, uint32_t thread_index,
                          std::vector<std::string> directories, std::string marker_path) {
  co_await wait_for_group_leaders(options, thread_index);
  RIDGE_RECORD_BRANCH("damaged metadata discarded");
  for (const std::string& directory : directories) RIDGE_CO_TRY(co_await empty_directory(directory));
  FileSystem& file_system = get_runtime().get_file_system();
  const Status status = co_await file_system.remove(marker_path);
  if (!status.has_error_code(ErrorCode::kNotFound)) RIDGE_CO_TRY(status);
  const std::string thread_directory = get_thread_directory(options, thread_index);
  spdlog::warn("discarded the damaged data of {}; its replicas are rebuilt from snapshots", thread_directory);
  co_return co_await file_system.sync_directory(thread_directory);
}

// Verifies the log, and returns whether one of its groups has several voters.
Task<Result<bool>> check_log(std::string directory) {
  RIDGE_CO_ASSIGN(const auto logs, co_await LogFile(std::move(directory)).replay({}));
  co_return std::ranges::any_of(logs | std::views::values, [](const raft::LogRecord& log) {
    size_t voter_count = log.previous_configuration ? log.previous_configuration->voters.size() : 0;
    for (const raft::Entry& entry : log.entries) {
      if (entry.configuration) voter_count = entry.configuration->voters.size();
    }
    return voter_count > 1;
  });
}

Task<Result<bool>> try_replace_data(const MetaNodeOptions& options, uint32_t thread_index) {
  const std::string marker_path = get_marker_path(options, thread_index);
  const std::string rebuild_marker_path = get_rebuild_marker_path(options, thread_index);
  const Result<std::string> earlier_reason = co_await read_whole_file(rebuild_marker_path);
  if (!earlier_reason.has_error_code(ErrorCode::kNotFound)) RIDGE_CO_TRY(earlier_reason);
  const bool has_damaged_store = earlier_reason.has_value();
  const Result<std::string> reason = co_await read_whole_file(marker_path);
  if (reason.has_error_code(ErrorCode::kNotFound)) co_return has_damaged_store;
  RIDGE_CO_TRY(reason);
  const std::string log_directory = get_log_directory(options, thread_index);
  const Result<bool> has_other_voters = co_await repeat_failed_read([&] { return check_log(log_directory); });
  if (!has_other_voters.has_error_code(ErrorCode::kCorrupt)) RIDGE_CO_TRY(has_other_voters);
  const std::vector<Address>& addresses = options.node.meta_addresses;
  if (!(has_other_voters && *has_other_voters) &&
      std::ranges::count(addresses, options.node.address) == std::ssize(addresses)) {
    co_return make_error(
        ErrorCode::kCorrupt,
        "{}; no other metadata node is configured, so restore a backup, or remove {} to try this data again; "
        "if the cluster has other metadata nodes, add one to `meta` instead",
        *reason, marker_path);
  }
  const std::string directory = get_thread_directory(options, thread_index);
  const std::string store_directory = get_store_directory(options, thread_index);
  spdlog::warn("{} is damaged, and is rebuilt once each of its groups has a leader on another node",
               directory);
  if (!has_other_voters) {
    TaskGroup tasks;
    tasks.spawn(announce_lost_log(options, thread_index));
    RIDGE_CO_TRY(co_await discard_data(options, thread_index, {store_directory, log_directory}, marker_path));
    co_return has_damaged_store;
  }
  RIDGE_RECORD_BRANCH("damaged store replaced beside its log");
  RIDGE_CO_TRY(co_await empty_directory(
      store_directory, has_damaged_store ? "" : get_damaged_store_directory(options, thread_index)));
  FileSystem& file_system = get_runtime().get_file_system();
  RIDGE_CO_TRY(co_await file_system.rename(marker_path, rebuild_marker_path));
  RIDGE_CO_TRY(co_await file_system.sync_directory(directory));
  co_return true;
}

}  // namespace

Task<> mark_thread_damaged(const MetaNodeOptions& options, uint32_t thread_index, std::string reason) {
  for (;; co_await sleep_for(kRetryInterval)) {
    const Status status = co_await replace_file(get_marker_path(options, thread_index), reason);
    if (status) co_return;
    spdlog::error("cannot mark metadata thread {} as damaged: {}", thread_index, status.error().message);
  }
}

Task<Result<bool>> replace_damaged_data(const MetaNodeOptions& options, uint32_t thread_index) {
  for (;; co_await sleep_for(kRetryInterval)) {
    const Result<bool> result = co_await try_replace_data(options, thread_index);
    if (result || result.has_error_code(ErrorCode::kCorrupt)) co_return result;
    spdlog::error("cannot start metadata thread {}: {}", thread_index, result.error().message);
  }
}

Task<> remove_damaged_store(const MetaNodeOptions& options, uint32_t thread_index) {
  for (;; co_await sleep_for(kRetryInterval)) {
    const Status status =
        co_await discard_data(options, thread_index, {get_damaged_store_directory(options, thread_index)},
                              get_rebuild_marker_path(options, thread_index));
    if (status) co_return;
    spdlog::error("cannot remove the damaged store of metadata thread {}: {}", thread_index,
                  status.error().message);
  }
}

}  // namespace ridge
