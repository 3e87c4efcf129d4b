# H7: `lost restore` and `mirror split` of a large file were one transaction

Found by a model that did not write the code. The restore is fixed, and the split is open.

**Symptom.** On a file of 1 TiB, the transaction outlasted the election timeout. Larger files were refused.

**Fix of the restore.** The shard checks the chunks in pages of 256. The decision requires the same snapshot, mirrors and failed targets, and reads the
page with the lost bytes again. It records a sweep, which `normalize_chunk` applies for readers until each chunk is stored. The restore stays one transaction
if the primary mirror does not hold the snapshot, because the file would have no in-sync mirror during the sweep.

**Tests.** `Restore.OfManyChunksStoresFewInOneStep` and `LostRestore.BringsBackEveryChunkOfALargeFile`. On real processes, one run restored a file of 140,000 chunks.

**Failed attempt.** The first version dropped pending truncations at the decision, so a mirror that was not restored kept truncated bytes. The layout model
found that when all of its files were made large.

**Cost.** A restore reads the unchanged chunks too, and all of them within one request's timeout. That of a large file raises its generation by 2^20.
Mirrors cannot be deleted or split until the sweep ends.

**The split** has had no attempt in code. A sweep is not enough, because each blob belongs to one inode at any time. The new file would have to wait for, or read
through to, the records of the old one, also after the deletion of either, in `fsck` and in the replay of a change log. A mistake there would lose data.
