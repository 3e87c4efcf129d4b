# A put above 32 GiB dropped the mirrors and links of the file

**Found by:** a review of the documented limits.

**Symptom:** the name got a new inode with the directory's policy and a default mode. Other hard links kept the old
contents, and a symbolic link was replaced.

**Cause:** one commit holds at most 4,096 chunks, so a larger put publishes an unnamed file.

**Fix:** `cp` counts only chunks with data, so a sparse source keeps the inode. Otherwise the new inode gets the old
one's mirrors, parity, sync mode, owner, mode and extended attributes, and write permission is checked. A put that would
lose hard links, mirror flags, mixed parity or the owner fails with `EFBIG` before it stores anything.

Open descriptors kept the old inode, and their later saves were lost with it. So the transaction that replaces the name also refuses
if the file may be open. The put repeats it for 15 s, because a shard learns of a close late.

**Still open:** such a put changes the inode number, and there is no retained snapshot. Chunks are keyed by inode, so keeping it needs
a commit that spans transactions, which was not attempted (`known_issue_oversized_put_of_linked_file`).

**Test:** `WholeFile.OversizedPutKeepsLayoutAndMetadata`, `OversizedPutDoesNotReplaceAnOpenFile`, and `test_huge_sparse_upload_keeps_inode`.

**Cost:** those puts are refused.
