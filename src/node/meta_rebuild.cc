#include "node/meta_rebuild.h"

#include "base/simulation_hooks.h"
#include "node/server_connection.h"
#include "protocol/session_messages.h"

namespace ridge {
namespace {

constexpr Duration kRetryInterval = 1s;

std::string get_marker_path(const MetaNodeOptions& options, uint32_t thread_index) {
  return get_thread_directory(options, thread_index) + "/damaged";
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

Task<Status> remove_files(std::string directory) {
  FileSystem& file_system = get_runtime().get_file_system();
  RIDGE_CO_TRY(co_await file_system.create_directories(directory));
  RIDGE_CO_ASSIGN(const std::vector<std::string> names, file_system.list_directory(directory));
  for (const std::string& name : names)
    RIDGE_CO_TRY(co_await file_system.remove(fmt::format("{}/{}", directory, name)));
  co_return co_await file_system.sync_directory(directory);
}

Task<Status> try_discard_data(const MetaNodeOptions& options, uint32_t thread_index) {
  const std::string marker_path = get_marker_path(options, thread_index);
  const Result<std::string> reason = co_await read_whole_file(marker_path);
  if (reason.has_error_code(ErrorCode::kNotFound)) co_return {};
  RIDGE_CO_TRY(reason);
  const std::vector<Address>& addresses = options.node.meta_addresses;
  if (std::ranges::count(addresses, options.node.address) == std::ssize(addresses)) {
    co_return make_error(
        ErrorCode::kCorrupt,
        "{}; no other metadata node is configured, so restore a backup, or remove {} to try this data again",
        *reason, marker_path);
  }
  const std::string directory = get_thread_directory(options, thread_index);
  spdlog::warn("{} is damaged, and is rebuilt once each of its groups has a leader on another node",
               directory);
  while (true) {
    const Status status = co_await check_group_leaders(options, thread_index);
    if (status) break;
    spdlog::warn("cannot rebuild {} yet: {}", directory, status.error().message);
    co_await sleep_for(kRetryInterval);
  }
  RIDGE_RECORD_BRANCH("damaged metadata discarded");
  RIDGE_CO_TRY(co_await remove_files(get_store_directory(options, thread_index)));
  RIDGE_CO_TRY(co_await remove_files(get_log_directory(options, thread_index)));
  RIDGE_CO_TRY(co_await get_runtime().get_file_system().remove(marker_path));
  spdlog::warn("discarded the damaged data of {}; its replicas are rebuilt from snapshots", directory);
  co_return co_await get_runtime().get_file_system().sync_directory(directory);
}

}  // namespace

Task<> mark_thread_damaged(const MetaNodeOptions& options, uint32_t thread_index, std::string reason) {
  for (;; co_await sleep_for(kRetryInterval)) {
    const Status status = co_await replace_file(get_marker_path(options, thread_index), reason);
    if (status) co_return;
    spdlog::error("cannot mark metadata thread {} as damaged: {}", thread_index, status.error().message);
  }
}

Task<Status> discard_damaged_data(const MetaNodeOptions& options, uint32_t thread_index) {
  for (;; co_await sleep_for(kRetryInterval)) {
    const Status status = co_await try_discard_data(options, thread_index);
    if (status || status.has_error_code(ErrorCode::kCorrupt)) co_return status;
    spdlog::error("cannot start metadata thread {}: {}", thread_index, status.error().message);
  }
}

}  // namespace ridge
