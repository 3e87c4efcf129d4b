# After an override, removing an entry that `fsck` named deleted a live directory

Found by a model that did not write the code.

- **Symptom.** An override discarded one shard's half of a directory's rename, which left two entries. `fsck` reported one, and the documented `rm -r` of it deleted the files below both.
- **Cause.** `fsck` reported an entry of a live directory with another link in the same words as an entry of a discarded inode, and did not repair it.
- **Fix.** `fsck` removes only that entry, after it has relinked inodes without one. The transaction locks both entries, the inode and directory moves, and requires a path from the root.
- **Test.** `TwoShardIncarnations.FsckRemovesTheSecondEntryOfADirectory`.
- **Open.** Until `fsck` runs, both names list the same files, and deleting them through one deletes them from both
  (`known_issue_two_entries_after_override`). No fix was attempted: each lookup would have to compare the entry with the inode's link.

A model that did not write the code then found that `fsck` kept the entry, without its warning, if `/lost+found` existed with another mode. It now asks the shard
for the removal after any failed relink (`FsckRemovesASecondEntryWithoutAPrivateLostAndFound`, which failed before).
