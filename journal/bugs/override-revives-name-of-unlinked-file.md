# An override restores the name of a removed, open file

**Found by:** a model that did not write the code, on real processes in 2 of 2 runs. The name works and takes saves. The last close deletes the file, and `lost list` is empty.

**Cause:** the entry and the inode are on different shards, and the repair of entries and `fsck` skip an inode without links.

**Fix:** the scan, `fsck` and each request that uses the name [record it in the inode](../400-links-after-an-override.md).

**Tests:** `RestoredNameOfAnOpenFileKeepsItsSaves` and `CreateRecordsTheRestoredNameOfAnOpenFile`. Both fail on 8d5bd20.
