#include "root/revocation_recovery.h"

#include <absl/container/btree_map.h>

#include "base/simulation_hooks.h"
#include "protocol/key_messages.h"
#include "runtime/task_group.h"

namespace ridge {

std::vector<TargetId> RevocationRecovery::list_absent_targets() const {
  std::vector<TargetId> target_ids;
  for (const TargetRecord& target : state_.get_records<TargetRecord>()) {
    if (target.info.state != TargetState::kUp && !target.info.is_declared_lost)
      target_ids.push_back(target.info.id);
  }
  return target_ids;
}

std::string RevocationRecovery::describe_absent_targets(std::span<const TargetId> target_ids) const {
  const ServerId server_id = state_.get_target(target_ids.front()).info.server_id;
  return fmt::format(
      "{} of them, such as target {} of {}, are not up; start them, or run 'ridge server fail NODE --config "
      "node.toml' for each server that is lost",
      target_ids.size(), target_ids.front(),
      state_.get_records<ServerRecord>()[to_integer(server_id) - 1].info.name);
}

Status RevocationRecovery::check_caller(const Identity& caller) const {
  if (caller.role == Role::kServer || !is_pending() || RIDGE_IS_BUG_PLANTED("restored-root-accepts-keys"))
    return {};
  const std::vector<TargetId> absent_ids = list_absent_targets();
  return make_error(ErrorCode::kBusy,
                    "after a restore or an override, no key is accepted until each shard has a leader and "
                    "the targets have reported the revoked keys{}",
                    absent_ids.empty() ? "" : ": " + describe_absent_targets(absent_ids));
}

Task<Status> RevocationRecovery::collect_revocations(std::vector<TargetId> evacuated_target_ids) {
  std::vector<TargetId> absent_ids = list_absent_targets();
  std::erase_if(absent_ids, [&](TargetId id) { return std::ranges::count(evacuated_target_ids, id) > 0; });
  if (!absent_ids.empty() && !RIDGE_IS_BUG_PLANTED("restore-ignores-late-targets")) {
    co_return make_error(ErrorCode::kDataUnavailable, "the targets must report the revoked keys, and {}",
                         describe_absent_targets(absent_ids));
  }
  absl::btree_map<Address, ApplyRevocationsRequest> requests;
  for (const TargetRecord& target : state_.get_records<TargetRecord>()) {
    if (target.info.state == TargetState::kUp)
      requests[target.info.address].reporting_target_ids.push_back(target.info.id);
  }
  std::vector<Task<Result<EmptyReply>>> calls;
  calls.reserve(requests.size());
  for (const auto& [address, request] : requests) calls.push_back(client_.call(address, kNodeRoute, request));
  for (const Result<EmptyReply>& reply : co_await when_all(std::move(calls))) {
    // With its own code, the caller would take the error for one of the root group's leader.
    if (!reply) {
      co_return make_error(ErrorCode::kDataUnavailable,
                           "a storage server has not reported the revoked keys: {}", reply.error().message);
    }
  }
  co_return {};
}

}  // namespace ridge
