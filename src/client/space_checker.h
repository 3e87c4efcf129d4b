#pragma once

#include "cluster/connection.h"
#include "layout/file_layout.h"

namespace ridge {

// Compares a planned write with the free space in the cluster map.
class SpaceChecker {
 public:
  explicit SpaceChecker(ClusterConnection& connection) : connection_(connection) {}

  // Returns kNoSpace if `byte_count` new bytes, with the mirrors and parity of `layout`, have no placement.
  Task<Status> check_space(FileLayout layout, uint64_t byte_count);

 private:
  ClusterConnection& connection_;
  TimePoint next_refresh_time_ = TimePoint::min();
};

}  // namespace ridge
