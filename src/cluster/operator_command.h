#pragma once

#include "cluster/connection.h"
#include "protocol/root_messages.h"

namespace ridge {

// Sends `request` to the root group, ordered after every command that was accepted before the call. Once it
// has succeeded, no copy of an earlier command on the same object takes effect.
template <OperatorCommand Request>
Task<Result<MapEpochReply>> send_operator_command(ClusterConnection& connection, Request request) {
  while (true) {
    RIDGE_CO_TRY(co_await connection.refresh_map());
    request.observed_epoch = connection.get_map()->epoch;
    Result<MapEpochReply> reply = co_await connection.call_shard(kRootShard, request);
    // Each conflict means that a command was accepted, so the loop ends.
    if (!reply.has_error_code(ErrorCode::kConflict)) co_return reply;
  }
}

}  // namespace ridge
