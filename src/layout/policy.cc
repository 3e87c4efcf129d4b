#include "layout/policy.h"

#include <absl/strings/numbers.h>

#include <algorithm>

#include "base/ids.h"
#include "base/units.h"
#include "layout/file_layout.h"

namespace ridge {
namespace {

// Smaller units store less parity for a small file, and cost more requests. See journal/004-baseline.md.
constexpr uint64_t kMinUnitSize = 8 * kKiB;

}  // namespace

PoolId get_policy_pool(const Policy& policy, size_t index) {
  return policy.pool_ids.empty() ? kDefaultPool
                                 : policy.pool_ids[std::min(index, policy.pool_ids.size() - 1)];
}

Result<Geometry> parse_geometry(std::string_view text) {
  const size_t plus_index = text.find('+');
  Geometry geometry;
  if (plus_index == std::string_view::npos ||
      !absl::SimpleAtoi(std::string(text.substr(0, plus_index)), &geometry.data_unit_count) ||
      !absl::SimpleAtoi(std::string(text.substr(plus_index + 1)), &geometry.parity_unit_count) ||
      !geometry.has_parity()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "parity geometry '{}' is not K+P with positive numbers, such as 8+2", text);
  }
  RIDGE_TRY(validate_geometry(geometry));
  return geometry;
}

std::string format_geometry(Geometry geometry) {
  return fmt::format("{}+{}", geometry.data_unit_count, geometry.parity_unit_count);
}

Status validate_geometry(Geometry geometry) {
  if (geometry == Geometry{}) return {};
  if (!geometry.has_parity() || geometry.parity_unit_count > kMaxParityUnitCount ||
      geometry.data_unit_count < geometry.parity_unit_count || geometry.data_unit_count > kMaxDataUnitCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "parity geometry {} is out of range: P must be 1 to {}, and K must be P to {}",
                      format_geometry(geometry), kMaxParityUnitCount, kMaxDataUnitCount);
  }
  return {};
}

Status validate_policy(const Policy& policy, uint32_t domain_count) {
  if (policy.data_mirror_count < 1 || policy.data_mirror_count > kMaxDataMirrorCount) {
    return make_error(ErrorCode::kInvalidArgument, "mirror count {} is out of range: it must be 1 to {}",
                      policy.data_mirror_count, kMaxDataMirrorCount);
  }
  if (policy.sync_mode > SyncMode::kImmediate) {
    return make_error(ErrorCode::kInvalidArgument, "unknown sync mode {}", policy.sync_mode);
  }
  if (policy.pool_ids.size() > 1 && policy.pool_ids.size() != policy.data_mirror_count) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the policy has {} pools and -N {}; name one pool, or one for each data mirror",
                      policy.pool_ids.size(), policy.data_mirror_count);
  }
  RIDGE_TRY(validate_geometry(policy.geometry));
  const uint32_t required_count = get_required_domain_count(make_file_layout(policy));
  if (required_count > domain_count) {
    return make_error(ErrorCode::kRefused,
                      "policy -N {}{} cannot be placed: it needs {} failure domains, and the cluster has {}",
                      policy.data_mirror_count,
                      policy.geometry.has_parity() ? " --ec " + format_geometry(policy.geometry) : "",
                      required_count, domain_count);
  }
  return {};
}

Policy get_default_policy(uint32_t domain_count) {
  if (domain_count >= 100) return {.geometry = {8, 3}};  // See journal/530-placement-groups.md.
  if (domain_count >= 11) return {.geometry = {8, 2}};
  if (domain_count >= 7) return {.geometry = {4, 2}};
  return {.data_mirror_count = domain_count >= 2 ? 2U : 1U};
}

uint32_t get_unit_count(uint64_t byte_count, Geometry geometry) {
  if (!geometry.has_parity()) return 1;
  return static_cast<uint32_t>(std::clamp<uint64_t>(byte_count / kMinUnitSize, 1, geometry.data_unit_count));
}

}  // namespace ridge
