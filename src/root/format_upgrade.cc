#include "root/format_upgrade.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "cluster/node_versions.h"

namespace ridge {

FormatUpgrade::FormatUpgrade(RootState& state) : state_(state) {
  if (state_.get_header().format_version >= kMinFormatVersion) return;
  state_.put_format_version(kMinFormatVersion);
  state_.commit_without_waiting();
}

Status FormatUpgrade::raise_version(uint32_t format_version) {
  if (format_version <= state_.get_header().format_version) return {};
  const std::vector<std::string> names = list_older_nodes(state_.get_map_changes(0), format_version);
  if (!names.empty()) {
    return make_error(ErrorCode::kRefused,
                      "these nodes do not support format version {}: {}; restart them with the new program, "
                      "or run 'ridge server fail' or 'ridge metadata remove' for one that is lost",
                      format_version, fmt::join(names, ", "));
  }
  spdlog::info("the cluster now uses format version {}", format_version);
  state_.put_format_version(format_version);
  return {};
}

Task<Result<MapEpochReply>> FormatUpgrade::finalize_upgrade(const Identity& /*caller*/,
                                                            FinalizeUpgradeRequest request) {
  const Status status = raise_version(request.format_version);
  const uint64_t epoch = co_await state_.commit();
  RIDGE_CO_TRY(status);
  co_return MapEpochReply{epoch};
}

}  // namespace ridge
