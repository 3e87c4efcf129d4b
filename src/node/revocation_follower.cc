#include "node/revocation_follower.h"

namespace ridge {

RevocationFollower::RevocationFollower(RpcServer& server, ClusterConnection& connection)
    : server_(server), connection_(connection) {
  apply_known_revocations();
  tasks_.spawn(follow_map());
}

void RevocationFollower::apply_known_revocations() {
  const std::span<const uint64_t> key_ids = connection_.get_revoked_key_ids();
  server_.revoke_keys(key_ids.subspan(std::exchange(applied_count_, key_ids.size())));
}

Task<> RevocationFollower::follow_map() {
  for (;;) {
    apply_known_revocations();
    co_await connection_.wait_for_map_change(connection_.get_map()->epoch);
  }
}

Task<Result<EmptyReply>> RevocationFollower::apply_revocations(const Identity& /*caller*/,
                                                               ApplyRevocationsRequest request) {
  RIDGE_CO_TRY(co_await connection_.require_map_epoch(request.map_epoch));
  apply_known_revocations();
  co_return EmptyReply{};
}

}  // namespace ridge
