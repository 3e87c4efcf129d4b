#include "admin/conversion.h"

#include <algorithm>
#include <map>
#include <utility>

namespace ridge {
namespace {

// What it takes to reuse a data mirror, cheapest first.
enum class Reuse : uint8_t { kWithNosyncParity, kAsItIs, kWithoutParity, kWithNewParity, kImpossible };

Reuse assess_reuse(const FileLayout& layout, MirrorId mirror_id, Geometry geometry) {
  const Mirror* parity = find_parity_mirror(layout, mirror_id);
  if (parity == nullptr) return geometry.has_parity() ? Reuse::kWithNewParity : Reuse::kAsItIs;
  if (!geometry.has_parity()) return parity->is_nosync ? Reuse::kWithNosyncParity : Reuse::kWithoutParity;
  return parity->geometry == geometry && !parity->is_nosync ? Reuse::kAsItIs : Reuse::kImpossible;
}

MirrorChange make_removal(MirrorId mirror_id) {
  return {.action = MirrorAction::kDelete, .mirror_id = mirror_id, .should_require_synchronized = true};
}

}  // namespace

Policy get_file_policy(const FileLayout& layout) {
  Policy policy{.data_mirror_count = 0, .sync_mode = layout.sync_mode};
  for (const Mirror& mirror : layout.mirrors) {
    if (mirror.kind != MirrorKind::kData || mirror.is_nosync) continue;
    ++policy.data_mirror_count;
    policy.pool_ids.push_back(mirror.pool_id);
    if (!policy.geometry.has_parity()) policy.geometry = get_mirror_geometry(layout, mirror.id);
  }
  return policy;
}

Result<ConversionPlan> plan_conversion(const FileLayout& layout, const Policy& policy) {
  std::vector<std::pair<Reuse, MirrorId>> mirrors;
  for (const Mirror& mirror : layout.mirrors) {
    if (mirror.kind != MirrorKind::kData || mirror.is_nosync) continue;
    mirrors.emplace_back(assess_reuse(layout, mirror.id, policy.geometry), mirror.id);
  }
  std::ranges::sort(mirrors);
  ConversionPlan plan;
  std::map<PoolId, uint32_t> missing_counts;
  for (size_t index = 0; index < policy.data_mirror_count; ++index)
    ++missing_counts[get_policy_pool(policy, index)];
  for (const auto& [reuse, mirror_id] : mirrors) {
    uint32_t& missing_count = missing_counts[find_mirror(layout, mirror_id)->pool_id];
    if (missing_count == 0 || reuse == Reuse::kImpossible) {
      if (const Mirror* parity = find_parity_mirror(layout, mirror_id);
          parity != nullptr && parity->is_nosync) {
        return make_error(
            ErrorCode::kRefused,
            "the conversion would delete mirror {} and its parity mirror {}, which has the nosync "
            "flag; clear the flag or delete that mirror first",
            mirror_id, parity->id);
      }
      plan.removals.push_back(make_removal(mirror_id));
      continue;
    }
    --missing_count;
    if (reuse == Reuse::kWithoutParity)
      plan.removals.push_back(make_removal(find_parity_mirror(layout, mirror_id)->id));
    if (reuse == Reuse::kWithNewParity) {
      plan.additions.push_back(
          {.action = MirrorAction::kAddParity, .mirror_id = mirror_id, .geometry = policy.geometry});
    }
  }
  for (size_t index = 0; index < policy.data_mirror_count; ++index) {
    const PoolId pool_id = get_policy_pool(policy, index);
    if (const uint32_t count = std::exchange(missing_counts[pool_id], 0); count > 0) {
      plan.additions.push_back({.action = MirrorAction::kAddDataMirrors,
                                .count = count,
                                .geometry = policy.geometry,
                                .pool_id = pool_id});
    }
  }
  if (layout.sync_mode != policy.sync_mode) {
    plan.additions.push_back({.action = MirrorAction::kSetSyncMode, .sync_mode = policy.sync_mode});
  }
  return plan;
}

}  // namespace ridge
