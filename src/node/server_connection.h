#pragma once

// How every kind of server thread listens and reaches the cluster.

#include <spdlog/spdlog.h>

#include "cluster/connection.h"
#include "node/options.h"
#include "runtime/runtime.h"

namespace ridge {

Key derive_server_key(const NodeOptions& options);

// Repeats the task of `acquire` for up to 2 s while it fails with kWouldBlock, because the kernel releases
// the ports and locks of a killed process shortly after its exit.
template <typename Acquire>
std::invoke_result_t<Acquire> retry_while_in_use(Acquire acquire) {
  for (const TimePoint deadline = get_time() + 2s;; co_await sleep_for(20ms)) {
    auto resource = co_await acquire();
    if (!resource.has_error_code(ErrorCode::kWouldBlock) || get_time() >= deadline) co_return resource;
  }
}

// Fails with kWouldBlock if the port stays unavailable.
Task<Result<std::unique_ptr<Listener>>> listen_for_thread(const NodeOptions& options, uint32_t thread_index);

// Waits for as long as the cluster is unreachable. Fails only if the cluster rejects the secret or the
// version.
Task<Result<std::unique_ptr<ClusterConnection>>> connect_as_server(const NodeOptions& options);

// Sends a registration, and waits for as long as the root group is unreachable.
template <RpcRequest Request>
Task<Result<typename Request::Reply>> register_with_root(ClusterConnection& connection,
                                                         const Request& request) {
  for (;;) {
    Result<typename Request::Reply> reply = co_await connection.call_shard(kRootShard, request);
    if (!reply.has_error_code(ErrorCode::kTimeout) && !reply.has_error_code(ErrorCode::kUnreachable) &&
        !reply.has_error_code(ErrorCode::kBusy))
      co_return reply;
    spdlog::warn("cannot register yet: {}", reply.error().message);
  }
}

}  // namespace ridge
