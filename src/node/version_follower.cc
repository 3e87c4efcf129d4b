#include "node/version_follower.h"

#include <spdlog/spdlog.h>

#include "base/simulation_hooks.h"
#include "protocol/upgrade_messages.h"
#include "runtime/file_system.h"

namespace ridge {
namespace {

std::string get_version_path(const std::string& directory, uint32_t format_version) {
  return fmt::format("{}/format-{}", directory, format_version);
}

Task<Status> create_version_files(std::string directory, uint32_t format_version) {
  FileSystem& file_system = get_runtime().get_file_system();
  for (uint32_t version = kMinFormatVersion + 1; version <= format_version; ++version)
    RIDGE_CO_TRY(co_await file_system.open(get_version_path(directory, version), {.should_create = true}));
  co_return co_await file_system.sync_directory(directory);
}

// A full or read-only disk must still serve, and the cluster refuses an older program too.
Task<> try_create_version_files(std::string directory, uint32_t format_version) {
  if (const Status status = co_await create_version_files(directory, format_version); !status)
    spdlog::warn("cannot raise {} to format version {}: {}", directory, format_version,
                 status.error().message);
}

Task<Result<ListPeersReply>> list_peers(const RpcServer& server,
                                        [[maybe_unused]] const ClusterConnection& connection,
                                        const Identity& /*caller*/, ListPeersRequest /*request*/) {
  ListPeersReply reply{server.list_peers()};
#ifdef RIDGE_NEXT_RELEASE
  if (is_feature_enabled(kNextReleaseFeature, connection.get_map()->format_version))
    reply.next_release_text = "a new field";
#endif
  co_return reply;
}

}  // namespace

Task<Status> check_directory_version(std::string directory, uint32_t max_format_version) {
  const uint32_t next_version = max_format_version + 1;
  if (!co_await get_runtime().get_file_system().open(get_version_path(directory, next_version), {}))
    co_return {};
  co_return check_format_version(directory, next_version, max_format_version);
}

VersionFollower::VersionFollower(RpcServer& server, ClusterConnection& connection,
                                 DirectoryLister list_directories)
    : server_(server), connection_(connection), list_directories_(std::move(list_directories)) {
  tasks_.spawn(follow_map());
}

void VersionFollower::raise_directory_version(std::string directory) {
  const uint32_t version =
      connection_.get_map()->format_version + RIDGE_IS_BUG_PLANTED("directory-version-rises-early");
  if (version > kMinFormatVersion) tasks_.spawn(try_create_version_files(std::move(directory), version));
}

void VersionFollower::add_handlers(RpcService& service) {
  service.add_handler<ListPeersRequest>(
      std::bind_front(list_peers, std::cref(server_), std::cref(connection_)));
}

Task<> VersionFollower::follow_map() {
  for (uint32_t version = kMinFormatVersion;;
       co_await connection_.wait_for_map_change(connection_.get_map()->epoch)) {
    if (connection_.get_map()->format_version <= version) continue;
    version = connection_.get_map()->format_version;
    if (!RIDGE_IS_BUG_PLANTED("older-clients-stay-connected")) server_.require_format_version(version);
    for (std::string& directory : list_directories_()) raise_directory_version(std::move(directory));
  }
}

}  // namespace ridge
