#include "root/format_upgrade.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace ridge {
namespace {

// A node that is only down counts. A removed or failed one must register again, which checks its version.
uint32_t get_common_format_version(const RootState& state) {
  uint32_t version = UINT32_MAX;
  for (const MetaNodeRecord& node : state.get_records<MetaNodeRecord>()) {
    if (!node.info.is_removed || node.info.is_up) version = std::min(version, node.info.max_format_version);
  }
  for (const TargetRecord& target : state.get_records<TargetRecord>()) {
    const ServerRecord& server = state.get_records<ServerRecord>()[to_integer(target.info.server_id) - 1];
    if (target.info.state != TargetState::kFailed)
      version = std::min(version, server.info.max_format_version);
  }
  return version;
}

}  // namespace

Task<> run_format_upgrades(RootState& state) {
  for (;; co_await state.wait_for_new_epoch(TimePoint::max())) {
    const uint32_t version = get_common_format_version(state);
    if (version <= state.get_header().format_version) continue;
    spdlog::info("all nodes support format version {}, so the cluster now uses it", version);
    state.put_format_version(version);
    state.commit_without_waiting();
  }
}

}  // namespace ridge
