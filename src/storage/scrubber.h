#pragma once

#include <cstdint>
#include <string>

#include "runtime/task_group.h"
#include "storage/engine.h"
#include "storage/target.h"

namespace ridge::storage {

// The contents of the file "scrub".
struct ScrubState {
  bool is_running = false;
  uint64_t started_sequence = 0;
  uint64_t completed_sequence = 0;
  SegmentId last_segment_id{};  // The pass is done with this segment and all earlier ones.
  SegmentId final_segment_id{};
  uint64_t scrubbed_bytes = 0;
  uint64_t damaged_blob_count = 0;
  WallTime finish_time;  // Of the last pass, or the time of formatting.
};

// Reads every blob in disk order, periodically and on request, at a limited rate. A pass resumes after a
// restart. Blobs that compaction moves past its end were verified by that move.
class Scrubber {
 public:
  // Returns the initial state if the file is missing or unreadable.
  static Task<ScrubState> load_state(const TargetDirectory& directory);

  Scrubber(Engine& engine, const TargetOptions& options, ScrubState state);

  // See Target::request_scrub().
  void request_pass(uint64_t sequence);
  // A running pass starts again.
  void begin_pass();
  const ScrubState& get_state() const { return state_; }

 private:
  Task<> run_passes();
  Task<> retry_damaged_blobs();
  Task<> scrub_segment(SegmentId segment_id);
  // Returns the time that a read of `byte_count` bytes takes at the scrub rate.
  Duration get_read_duration(uint64_t byte_count) const;
  // Returns the time from the start of the last read, of `byte_count` bytes, to the start of the next.
  Duration compute_read_interval(uint64_t byte_count);
  Task<> save_state();

  Engine& engine_;
  Duration interval_;
  uint64_t bytes_per_second_;
  ScrubState state_;
  TimePoint next_save_time_;
  bool is_superblock_due_ = false;
  uint64_t begun_pass_count_ = 0;
  uint64_t last_transfer_count_ = 0;  // Of the scheduler, after the previous read.
  Condition requested_;
  TaskGroup tasks_;
};

}  // namespace ridge::storage
