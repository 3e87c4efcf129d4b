#pragma once

#include <absl/container/btree_map.h>

#include "protocol/load_messages.h"
#include "runtime/runtime.h"
#include "runtime/task.h"

namespace ridge {

// Sums the clients' load reports by client, user and job. It is not stored, so a failover resets it.
class LoadRegistry {
 public:
  static constexpr size_t kMaxRowCount = 16384;  // Of one dimension: once for user keys, once for the others.
  static constexpr size_t kMaxUserRowCount = kMaxRowCount / 4;  // Created by the user keys of one uid.
  static constexpr size_t kMinUserRowCount = 64;  // A uid gets these, however many the others have.

  Task<Result<EmptyReply>> add_report(const Identity& caller, ReportLoadRequest request);
  Task<Result<GetLoadRequest::Reply>> get_load(const Identity& caller, GetLoadRequest request);

 private:
  struct Row {
    Load total;
    Load current_period;
    Load previous_period;
    TimePoint report_time;
    std::optional<uint32_t> creator_id;  // The uid, if a user key created the row.
  };

  void advance_period();
  void add_load(const Identity& caller, LoadDimension dimension, std::string_view name, const Load& load);

  std::array<absl::btree_map<std::string, Row>, kLoadDimensionNames.size()> tables_;
  absl::btree_map<uint32_t, size_t> created_row_counts_;              // By Row::creator_id.
  std::array<size_t, kLoadDimensionNames.size()> user_row_counts_{};  // Of the rows with a `creator_id`.
  TimePoint period_start_time_ = get_time();
  TimePoint previous_period_start_time_ = period_start_time_;
};

}  // namespace ridge
