# A put above 32 GiB dropped the mirrors and links of the file

**Found by:** a review of the documented limits.

**Symptom:** the name got a new inode with the directory's policy and a default mode. Other hard links kept the old
contents, and a symbolic link was replaced.

**Cause:** one commit holds at most 4,096 chunks, so a larger put publishes an unnamed file.

**Fix:** `cp` counts only chunks with data, so a sparse source is one commit. A larger put over an existing file writes an unnamed staging file on that file's shard, with the same mirrors.
One transaction then truncates the file, deletes the staging file, and starts a [transfer](../../docs/formats/file-metadata.md#transfers) of its chunks,
as [a split](h7-restore-and-split-of-large-files.md) does. The old contents stay the retained snapshot until the new ones are protected.

**Earlier attempt:** the new inode got the old one's mirrors, owner, mode and extended attributes, and the put failed with `EFBIG` if the file was open or had hard links,
mirror flags or mixed parity. That lost nothing, but refused ordinary puts.

**Tests:** `WholeFile.OversizedPut*`, `ChunkTransfers.*Put*`, `OversizedPut.*`, `UnfinishedTransfer.RestoreFinishesAPut` and `test_huge_sparse_upload_keeps_inode`.
The layout model has such replacements, and in the simulation every put above four chunks is one.

**Cost:** reads and saves of the file wait during the transfer. The put waits for the shard's rechecks of targets. If the name changes during the upload, the upload is repeated.

**Failed attempt:** the first version made the other mirrors of a file with immediate sync stale until the client had resynced them. One of 3,000 simulated runs found that.
