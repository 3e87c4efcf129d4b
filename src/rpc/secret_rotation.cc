#include "rpc/secret_rotation.h"

#include "runtime/runtime.h"

namespace ridge {
namespace {

Status check_state(const ClusterSecret& cluster_secret, std::string_view expected_state) {
  const std::string_view state = get_rotation_state(cluster_secret);
  if (state == expected_state) return {};
  return make_error(
      ErrorCode::kRefused,
      "the cluster secret is in state '{}', but this step needs state '{}'; the order is stage, "
      "activate, retire",
      state, expected_state);
}

}  // namespace

std::string_view get_rotation_state(const ClusterSecret& cluster_secret) {
  if (!cluster_secret.alternate) return "stable";
  return cluster_secret.alternate->generation > cluster_secret.generation ? "staged" : "activated";
}

Result<ClusterSecret> stage_secret(ClusterSecret cluster_secret) {
  RIDGE_TRY(check_state(cluster_secret, "stable"));
  cluster_secret.alternate = AlternateSecret{.generation = cluster_secret.generation + 1};
  get_runtime().fill_secure_random(cluster_secret.alternate->secret);
  return cluster_secret;
}

Result<ClusterSecret> activate_staged_secret(ClusterSecret cluster_secret) {
  RIDGE_TRY(check_state(cluster_secret, "staged"));
  std::swap(cluster_secret.secret, cluster_secret.alternate->secret);
  std::swap(cluster_secret.generation, cluster_secret.alternate->generation);
  return cluster_secret;
}

Result<ClusterSecret> retire_previous_secret(ClusterSecret cluster_secret) {
  RIDGE_TRY(check_state(cluster_secret, "activated"));
  cluster_secret.alternate.reset();
  return cluster_secret;
}

}  // namespace ridge
