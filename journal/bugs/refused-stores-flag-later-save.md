# Refused stores made the file of the next lock holder unreadable

Found by a model-run check of the released programs.

**Symptom.** After a lost lock, the stores of the former holder were refused. The next holder saved the file, the former one ended, and each read then gave EIO.

**Cause.** The client chose the flag at the refusal, and sent it when the holder ended.

**Fix.** From format version 6 on, the request says that a lock was lost, and the shard lowers the flag if the file has been saved since. A flag from a metadata outage has no generation, and can still hit a replacement: `WholeFile.DISABLED_LateFlagLeavesAReplacementReadable`.

**Test.** `LockFencing.RefusedStoresLeaveALaterSaveOfTheNextHolderReadable`.

**Cost.** One field.
