#pragma once

#include <cstdint>

namespace ridge {

// The first byte of a shard's keys (docs/formats/metadata.md). 'A' to 'Z' belong to src/meta/files, and 'u'
// to src/audit.
enum class KeyPrefix : uint8_t {
  kActiveSession = 'a',
  kUnresolvedOverride = 'b',
  kCommitDecision = 'c',
  kPendingEntryScan = 'd',
  kEntry = 'e',
  kRetainedPage = 'f',
  kOpen = 'g',
  kShardHeader = 'h',
  kInode = 'i',
  kReplyJournal = 'j',
  kOpenFileList = 'k',
  kFileLock = 'l',
  kMinimumIssueTime = 'm',
  kUsage = 'n',
  kOrphan = 'o',
  kPreparedTransaction = 'p',
  kQuotaTable = 'q',
  kLeaseRecord = 'r',
  kSession = 's',
  kExtended = 't',  // An ExtendedKey follows.
  kNameReservations = 'v',
  kContentLeaseHolder = 'w',
  kXattr = 'x',
  kChangeBatch = 'y',
  kChangeLogState = 'z',
};

enum class ExtendedKey : uint8_t {
  kTrashedFile = 'A',
  kTrashShare = 'B',
  kTrashEntry = 'D',
  kTrashExpiry = 'E',
  kLifecycleGroup = 'L',
  kLifecycleProgress = 'P',
  kLifecycleQueue = 'Q',
  kLifecycleRules = 'R',
  kLifecycleState = 'S',
  kTrashTotals = 'T',
  kLifecycleUse = 'U',
  kLifecycleWalk = 'W',
  kDisplacedChunk = 'g',
  kTreeJob = 'j',
  kLockHolder = 'l',
  kMailbox = 'm',
  kDirectoryWatchers = 'w',
};

}  // namespace ridge
