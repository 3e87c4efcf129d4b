#pragma once

// The keys of docs/formats/file-metadata.md.

#include <string>
#include <string_view>

#include "meta/records.h"

namespace ridge {

enum class FileKey : uint8_t {
  kFailedSave = 'A',
  kTargetGroup = 'B',
  kChunk = 'C',
  kDeletedFile = 'D',
  kFoldableChunk = 'F',
  kGrant = 'G',
  kScanCursor = 'H',
  kIndexBuildCursor = 'I',
  kTotals = 'K',
  kFullChunk = 'L',
  kTargetMarks = 'M',
  kColocatedChunk = 'N',
  kOpenGrant = 'O',
  kTransfer = 'P',
  kQueueEntry = 'Q',
  kLoggedSave = 'R',  // Only format version 4 wrote it, kSavePosition and kSaveLogBounds.
  kTruncatedFile = 'S',
  kGroupOfTarget = 'T',
  kSavePosition = 'U',
  kSaveLogBounds = 'V',
  kChunkWork = 'W',
  kDeletionBatch = 'X',
  kParkedDeletions = 'Y',
};

// The index of the chunks with ChunkFlags::is_displaced. `components` are an inode id and a chunk index, or
// none.
template <typename... Components>
std::string make_displaced_chunk_key(Components... components) {
  return make_key(KeyPrefix::kExtended, ExtendedKey::kDisplacedChunk, components...);
}

// Calls visitor(key, value), until it returns false, for the keys with `prefix` from prefix + `first_suffix`
// on. It passes each key without the prefix.
template <typename Visitor>
void scan_key_suffixes(Transaction& transaction, const std::string& prefix, std::string_view first_suffix,
                       Visitor&& visitor) {
  transaction.scan(make_key(prefix, first_suffix), get_prefix_end(prefix),
                   [&](std::string_view key, std::string_view value) {
                     return visitor(key.substr(prefix.size()), value);
                   });
}

// Returns once every earlier transaction of the term is committed.
inline Task<> wait_for_earlier_commits(Leadership& leadership) {
  leadership.begin_transaction();
  leadership.mark_transaction_as_write();
  co_await leadership.commit_transaction();
}

}  // namespace ridge
