#pragma once

// The part of an inode record that describes a regular file's contents.

#include <cstdint>
#include <optional>

#include "layout/chunk.h"
#include "layout/file_layout.h"

namespace ridge {

// The sections of the resync queue. The scheduler consumes the first two. The others are parked: they are
// retried in rounds, after a change of the cluster map or a backoff.
enum class QueueSection : uint8_t {
  kExposed = 0,  // QueueClass::kExposed.
  kRedundant,    // QueueClass::kRedundant.
  kRetrying,     // A source or a worker is unreachable or slow.
  kUnplaceable,  // Too few failure domains, or no space.
  kLost,         // The remaining work has no source.
};

inline constexpr size_t kQueueSectionCount = 5;

// The location of a file in the resync queue. Both numbers are timestamps of ResyncQueue.
struct QueueEntry {
  QueueSection section = QueueSection::kExposed;
  uint64_t position = 0;
  // Everything that was saved before this timestamp is synchronized.
  uint64_t pending_since = 0;

  bool operator==(const QueueEntry&) const = default;
};

// Only format versions up to 4 used it. The next edit of the file empties it.
struct SaveHistory {
  struct Entry {
    SessionId session_id{};
    Generation first_generation = 0;
    Generation last_generation = 0;
    RangeList ranges;
  };

  std::vector<Entry> entries;
  Generation last_dropped_generation = 0;
};

// Only FileStore changes it.
struct InodeContents {
  FileLayout layout;
  std::optional<Chunk> first_chunk;  // Chunk 0, not normalized. The others have their own keys.
  std::optional<QueueEntry> queue_entry;
  // The position in the change log at which the contents last changed. Zero before the first backup.
  uint64_t content_sequence = 0;
  uint64_t layout_change_id = 0;  // Of the last LayoutChange of these contents, or zero.
  SaveHistory save_history;
  bool is_deletion_restored = false;  // See defer_restored_deletions().
};

}  // namespace ridge
