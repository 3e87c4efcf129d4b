# H7: `lost restore` and `mirror split` of a large file were one transaction

Found by a model that did not write the code.

**Symptom.** On a file of 1 TiB, the transaction outlasted the election timeout. Larger files were refused.

**Fix of the restore.** The shard checks the chunks in pages of 256. The decision requires the same snapshot, mirrors and failed targets, and reads the
page with the lost bytes again. It records a sweep, which `normalize_chunk` applies for readers until each chunk is stored. The mirrors of that sweep count as
in sync, whatever their counters say. Without that rule, the first fix had to stay one transaction if the primary mirror did not hold the snapshot.

**Tests.** `Restore.OfManyChunksStoresFewInOneStep`, `StoresFewChunksInOneStepIfThePrimaryMirrorIsNewer` and `LostRestore.BringsBackEveryChunkOfALargeFile`. On real processes, one run restored a file of 140,000 chunks.

**Failed attempt.** The first version dropped pending truncations at the decision, so a mirror that was not restored kept truncated bytes. The layout model
found that when all of its files were made large.

**Cost.** A restore reads the unchanged chunks too, and all of them within one request's timeout. That of a large file raises its generation by 2^20.
Mirrors cannot be deleted or split until the sweep ends.

**Fix of the split.** A split is now a deletion of the mirror with a [transfer](../../docs/formats/file-metadata.md#transfers): whichever transaction drops a copy from the source's record
gives it to the new file. That covers the sweep, writes, truncations, repair and the deletion of the source with one rule, and `fsck` needs no special case.
The new file cannot be read until the transfer ends. Reading through to the source was rejected, because every reader of chunks would have to know about it.

**Tests of the split.** `test_command_on_a_large_file_causes_no_election`, `ChunkTransfers.*` and `UnfinishedTransfer.RestoreFinishesASplit`.
The simulation's steps of two chunks make its splits transfers. `FileOptions::transfer_step_interval` exists for these tests.

**Failed attempt.** After a restore from a backup that was taken during a split, the replayed steps raised the new file's version to that of the new incarnation.
Its later logged repairs were then skipped, and it was unreadable. The test of that restore found it. A replay now keeps the version.

**Cost of the split.** `repair wait`, and the verification of a restarted target, wait until the shard has no transfer.
