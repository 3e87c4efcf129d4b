#pragma once

#include "protocol/namespace_messages.h"

namespace ridge {

struct PartitionTimes {
  WallTime modification_time;
  WallTime change_time;
  // How often the modification time was set explicitly. One transaction raises it in all partitions.
  uint64_t time_assignment_count = 0;
  // `modification_time` is that of a change of this partition's entries, after the last assignment.
  bool has_entry_time = false;
};

// A read, on the shard of any partition of the directory. Fails with kStaleHandle if it has none.
struct GetPartitionTimesRequest {
  static constexpr MethodId kMethod = 455;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = PartitionTimes;

  RequestHeader header;
  InodeId inode_id{};
};

}  // namespace ridge
