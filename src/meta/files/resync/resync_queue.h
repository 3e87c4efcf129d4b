#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <array>
#include <deque>

#include "meta/files/totals.h"
#include "runtime/synchronization.h"

namespace ridge {

using SectionCounts = std::array<uint64_t, kQueueSectionCount>;

inline constexpr std::array kRunnableSections = {QueueSection::kExposed, QueueSection::kRedundant};
inline constexpr std::array kParkedSections = {QueueSection::kRetrying, QueueSection::kUnplaceable,
                                               QueueSection::kLost};

constexpr bool is_parked(QueueSection section) { return section >= QueueSection::kRetrying; }
inline bool is_parked(const std::optional<QueueEntry>& entry) { return entry && is_parked(entry->section); }

// True if resync may still have work for what was saved before the timestamp `barrier`.
inline bool is_pending_at(const InodeContents& contents, uint64_t barrier) {
  return contents.queue_entry &&
         (contents.queue_entry->pending_since <= barrier || contents.layout.chunk_counts.degraded > 0);
}

struct QueuedFile {
  InodeId inode_id{};
  std::optional<QueueEntry> entry;  // Where the file was read from the queue, without `pending_since`.
};

// The durable list of the files that need background work. Each section is read by a cursor, so a scan never
// crosses the erased keys behind it, and is not scanned at all while its reader keeps up.
class ResyncQueue {
 public:
  explicit ResyncQueue(FileTotals& totals);

  // Returns strictly increasing microseconds. They start at the wall time of the election, unless an earlier
  // leader was past it, and then follow the monotonic clock.
  uint64_t take_timestamp();
  Duration get_age(uint64_t timestamp) const;

  // Replaces the file's entry. `new_entry` has the old position and section, or a new timestamp as position.
  void set_entry(Transaction& transaction, InodeId inode_id, std::optional<QueueEntry>& entry,
                 std::optional<QueueEntry> new_entry);
  SectionCounts get_lengths() const;
  static std::string make_entry_key(const QueueEntry& entry);

  // Returns the first file of `section` at or after `position`, and advances `position` past it.
  static std::optional<InodeId> find_next_file(Transaction& transaction, QueueSection section,
                                               uint64_t& position);
  // Returns the files of all sections from `position` on, at most `limit` of each, and advances `position`
  // past them, or to UINT64_MAX at the end. A file only moves to higher positions, so a scan misses none.
  std::vector<InodeId> scan_all_sections(Transaction& transaction, uint64_t& position, size_t limit) const;

  // Returns the next file behind the section's cursor. The file may have left the section since.
  std::optional<QueuedFile> pop(Leadership& leadership, QueueSection section);
  // Makes pop() return a file before the others of its section, the lowest `fault_tolerance` first. This
  // order is bounded and only in memory. Without it, the file still has its position.
  void prioritize_file(InodeId inode_id, uint32_t fault_tolerance);
  bool has_unread(QueueSection section) const;
  // Makes the section's present entries unread. A parked section is only read after this call.
  void rewind(QueueSection section);
  // Notified when there may be something to pop.
  Condition& get_work_condition() { return work_added_; }

  // Starts to count the present entries until each leaves the queue or has been synchronized past this
  // moment. Returns a timestamp that identifies the barrier. If there are too many, the least recently used
  // one is merged into the next later one, which covers more.
  uint64_t add_barrier();
  // Returns null for a barrier that is unknown in this term.
  const SectionCounts* find_barrier(uint64_t timestamp);

 private:
  struct Reader {
    std::deque<std::pair<InodeId, uint64_t>> buffer;  // With their positions.
    uint64_t next_position = 0;
    uint64_t end_position = 0;  // The stored entries from `next_position` up to here are unread.
  };

  struct Barrier {
    SectionCounts counts;
    TimePoint last_use_time;
  };

  uint64_t read_clock() const;
  void fill_buffer(Leadership& leadership, QueueSection section);
  void count_in_barriers(const QueueEntry& entry, int sign);

  FileTotals& totals_;
  uint64_t last_timestamp_;
  uint64_t start_timestamp_;
  TimePoint start_time_ = get_time();
  std::array<Reader, kQueueSectionCount> readers_;
  absl::btree_map<uint32_t, std::deque<InodeId>> prioritized_files_;  // By fault tolerance. None is empty.
  absl::btree_map<uint64_t, Barrier> barriers_;
  absl::btree_set<uint64_t> merged_timestamps_;
  Condition work_added_;
};

}  // namespace ridge
