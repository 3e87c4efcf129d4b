#pragma once

#include "protocol/upgrade_messages.h"
#include "root/state.h"

namespace ridge {

// Raises the cluster's format version: to kMinFormatVersion at once, and further when an operator asks.
class FormatUpgrade {
 public:
  explicit FormatUpgrade(RootState& state);

  Task<Result<MapEpochReply>> finalize_upgrade(const Identity& caller, FinalizeUpgradeRequest request);

 private:
  Status raise_version(uint32_t format_version);

  RootState& state_;
};

}  // namespace ridge
