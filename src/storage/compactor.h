#pragma once

#include <optional>

#include "runtime/task_group.h"
#include "storage/engine.h"

namespace ridge::storage {

// Returns the space of deleted blobs and of padding. It removes empty segments, and empties sparse ones by
// appending their blobs again. A segment is removed only after the new records are durable.
class Compactor {
 public:
  explicit Compactor(Engine& engine);

  // For a write that does not fit: starts at once what can be compacted. Returns false if nothing can.
  bool request_space();

 private:
  Task<> run_compactions();
  void update_load();
  bool should_yield_to_burst();
  bool has_excess_garbage();
  bool is_worth_compacting(const SegmentInfo& segment, bool is_space_low) const;
  std::optional<SegmentId> select_segment();
  Task<Status> compact_segment(SegmentId segment_id);
  Task<Status> move_blobs(SegmentId segment_id);
  Task<Status> append_records(NewRecordList records, uint64_t byte_count);

  Engine& engine_;
  // Whether clients and resync wrote much in the last window.
  bool is_busy_ = false;
  TimePoint busy_start_time_;
  TimePoint window_start_time_;
  uint64_t window_start_byte_count_ = 0;
  bool is_compacting_ = false;
  bool is_space_requested_ = false;
  Condition space_requested_;
  TaskGroup tasks_;
};

}  // namespace ridge::storage
