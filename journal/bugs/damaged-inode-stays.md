# Damaged records that outlasted their files

Found by model-run mutations of stored records, and by a review. [Journal 850](../850-removal-of-damaged-inodes.md) has the options.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A file with a damaged inode could not be removed | The unlink loaded the inode | It uses the valid fields, and skips the trash | `InodeThatDoesNotDecodeCanBeRemoved`, `InvalidInodeStaysUntilItsLastNameIsRemoved` |
| `resync wait` did not end | Only the inode knew its queue entry | The job parks the key that it was read from | `InvalidInodeLeavesTheResyncQueue`, `InodeWithAnotherIdLeavesTheResyncQueue` |
| A wrong `deferred_bytes` refused all writes, or reserved space for good | The total wrapped around, or kept a remainder | The subtraction saturates, an empty queue clears the total, and `fsck` stores its recount | `WrongDeferredBytesAffectNoOtherFile`, `MissingDeferredBytesReserveNoSpaceAfterTheResync`, `CheckCorrectsTheCounters` |
| A split or put to a damaged inode dropped its blobs | It was taken for a deleted one | The chunks are stored beyond the file's own | `TransferToADamagedInodeKeepsItsBlobs` |
| A damaged policy hid a tree | The directory was quarantined | It gets two data mirrors, and `fsck` names it | `DirectoryWithAnInvalidPolicyKeepsItsTree` |
| A damaged link ended `fsck` | The lookup's error was returned | It is a finding | `CheckReportsDamagedLinks` |
| A trash entry that did not decode ended each term | The purger asserted | It is skipped | `ScansSkipAnEntryThatDoesNotDecode` |

**Cost.** One more read for a queued file that is deleted before its job starts.
