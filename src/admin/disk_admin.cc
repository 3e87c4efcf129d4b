#include "admin/disk_admin.h"

#include <filesystem>
#include <set>

#include "cluster/operator_command.h"
#include "protocol/disk_messages.h"

namespace ridge {
namespace {

// Covers the recovery of a full disk.
constexpr CallOptions kCallOptions{.timeout = 30min};

std::string normalize_directory(const std::string& directory) {
  return (std::filesystem::path(directory) / "").lexically_normal().parent_path();
}

// Tries each thread of the server until one has the directory.
template <RpcRequest Request>
Task<Result<typename Request::Reply>> call_disk_thread(ClusterConnection& connection,
                                                       const std::string& server_name, Request request) {
  std::set<Address> addresses;
  for (const TargetInfo& target : connection.get_map()->targets) {
    if (get_server_name(*connection.get_map(), target.id) == server_name) addresses.insert(target.address);
  }
  Error error = make_error(ErrorCode::kNotFound, "no storage server has the name {:?}", server_name);
  for (const Address& address : addresses) {
    auto reply = co_await connection.call_node(address, kNodeRoute, request, kCallOptions);
    if (!reply.has_error_code(ErrorCode::kNotDirectory) && !reply.has_error_code(ErrorCode::kUnreachable))
      co_return reply;
    if (error.code != ErrorCode::kNotDirectory) error = reply.error();
  }
  co_return error;
}

}  // namespace

Task<Status> detach_disk(ClusterConnection& connection, std::string server_name, std::string directory) {
  directory = normalize_directory(directory);
  RIDGE_CO_TRY(co_await call_disk_thread(connection, server_name, DetachDiskRequest{directory}));
  RIDGE_CO_ASSIGN(const GetClusterStatusReply status,
                  co_await connection.call_shard(kRootShard, GetClusterStatusRequest{}));
  for (const TargetReport& target : status.targets) {
    if (target.directory != directory || get_server_name(status.map, target.id) != server_name) continue;
    RIDGE_CO_TRY(co_await send_operator_command(
        connection, ChangeServerRequest{server_name, ServerAction::kDetach, target.id}));
  }
  co_return {};
}

Task<Status> attach_disk(ClusterConnection& connection, std::string server_name, std::string directory) {
  RIDGE_CO_ASSIGN(
      const AttachDiskReply reply,
      co_await call_disk_thread(connection, server_name, AttachDiskRequest{normalize_directory(directory)}));
  RIDGE_CO_TRY(co_await connection.refresh_map());
  // kEnable undoes detach_disk(), but would also end a drain in progress.
  const TargetInfo* target = connection.get_map()->find_target(reply.target_id);
  if (target != nullptr && target->is_draining && target->state != TargetState::kFailed) co_return {};
  RIDGE_CO_TRY(co_await send_operator_command(
      connection, ChangeServerRequest{server_name, ServerAction::kEnable, reply.target_id}));
  co_return {};
}

}  // namespace ridge
