#include "node/revocation_follower.h"

#include <spdlog/spdlog.h>

namespace ridge {

RevocationFollower::RevocationFollower(RpcServer& server, ClusterConnection& connection, RevocationFile* file)
    : server_(server), connection_(connection), file_(file) {
  apply_known_revocations();
  tasks_.spawn(follow_map());
}

void RevocationFollower::apply_known_revocations() {
  const std::span<const uint64_t> key_ids = connection_.get_revoked_key_ids();
  server_.revoke_keys(key_ids.subspan(std::exchange(applied_count_, key_ids.size())));
}

Task<Status> RevocationFollower::save_revocations() {
  if (file_ == nullptr) co_return {};
  co_return co_await file_->add_keys(connection_.get_revoked_key_ids());
}

Task<> RevocationFollower::follow_map() {
  for (;;) {
    const uint64_t epoch = connection_.get_map()->epoch;
    apply_known_revocations();
    if (const Status status = co_await save_revocations(); !status)
      spdlog::warn("cannot save the revoked keys: {}", status.error().message);
    co_await connection_.wait_for_map_change(epoch);
  }
}

Task<Result<EmptyReply>> RevocationFollower::apply_revocations(const Identity& /*caller*/,
                                                               ApplyRevocationsRequest request) {
  RIDGE_CO_TRY(co_await connection_.require_map_epoch(request.map_epoch));
  apply_known_revocations();
  RIDGE_CO_TRY(co_await save_revocations());
  co_return EmptyReply{};
}

}  // namespace ridge
