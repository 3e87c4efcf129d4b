# After an override, removing a moved file's old name deleted the new one too

Found by a model that did not write the code.

- **Symptom.** An override discarded the inode's half of a rename. Both names read correctly, and `rm -r` of the source directory destroyed the file. `fsck` repaired nothing.
- **Cause.** The inode recorded one link for two entries. The [scan after an override](override-leaves-two-entries.md) and `fsck` repaired only directories.
- **Fix.** Both now add such an entry to the file's links. They remove neither name, because a discarded `link` leaves the same state.
  A rename onto a directory's second entry removed that directory, if it was empty. It now waits for the repair.
- **Tests.** In `TwoShardIncarnations`: `BothNamesOfARenamedFileBecomeHardLinks`, `InodeRecordsADiscardedHardLinkAgain`, `FsckRecordsTheSecondEntryOfAFile` and
  `RenameOntoASecondEntryKeepsItsDirectory`. Each fails without the fix.
- **Cost.** The scan, and each lookup or listing during it, sends one request for each entry of another shard's file. The added link can exceed a quota.
- **Open until 0.5.0** ([the fix](../400-links-after-an-override.md)). Removing the recorded name still deleted the file if neither the scan, `fsck` nor a lookup had reached the other name.
  Only the other shard knows that name. Refusing deletions until all shards have finished their scans was rejected without a trial: one shard without a leader would stop them for good.
