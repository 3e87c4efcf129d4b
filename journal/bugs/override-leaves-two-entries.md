# After an override, removing an entry that `fsck` named deleted a live directory

Found by a model that did not write the code.

- **Symptom.** An override discarded one shard's half of a directory's rename, which left two entries. `fsck` reported one, and the documented `rm -r` of it deleted the files below both.
- **Cause.** `fsck` reported an entry of a live directory with another link in the same words as an entry of a discarded inode, and did not repair it.
- **First fix.** `fsck` removed the entry that the inode did not record. Until it ran, both names listed the same files. A rename of the second entry gave the inode
  two links, which `fsck` could not repair.
- **Fix.** An overridden shard makes every shard scan its entries of other shards' directories. Until that scan ends, a lookup, listing, rename or removal first repairs the
  entries that it uses. The directory keeps the recorded name if that has a path from the root, and otherwise the other one. The transaction locks both entries, the inode and
  directory moves. A rename of a name that the directory does not record is refused.
- **Rejected.** Serving nothing until the scan has ended: one shard without a leader would stop all. Always keeping the recorded name: after `mv a/b b; rmdir a`, that is in no path.
- **Tests.** The `TwoShardIncarnations` tests from `OverrideLeavesOnlyTheNewNameThatTheInodeRecords` on. Two of them run `fsck` before the scan, to test its own removal.
  On real clusters with 40 moved directories and four of eight shards overridden, a walk through a mount met no directory twice in 9 runs.
- **Cost.** One scan of all entries after an override, and one more request for each such entry until it ends. Meanwhile a listing waits 3 s for a shard without a leader,
  and fails if the repair of one of its entries needs that shard.
- **Limit.** A shard serves its entries unchecked until the overridden shard's first request reaches it. It could only avoid that by asking every shard before each reply.

A model that did not write the code found that `fsck` advised "run fsck again" with "has no lost name" if `/lost+found` had mode 0755. It now names only
that mode (`FsckNamesALostAndFoundThatIsNotPrivate`).
