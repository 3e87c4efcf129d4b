# Metadata backup and restore

## One instant for all shards

Independent snapshots would split a cross-shard rename: a file with two names or none.

| Option | Verdict |
| --- | --- |
| Independent snapshots, repaired by fsck | The repair cannot tell which side is right |
| Markers carried by cross-shard requests | Touches every such request, and misses orders that only clients see |
| Pause all leaders, then snapshot them | Chosen. It equals a simultaneous crash, which the shards already survive |

A paused leader keeps running transactions in memory and serving reads. It only stops appending, for about one commit.
After its snapshot it confirms that it still leads, so no other leader committed during the pause.

The first test of this passed with the pause removed: its requests reached all leaders within one round trip. It now
delays one node's requests by 100 ms, and fails without the pause.

## Ids after a restore

Targets hold blobs, and clients remember inode numbers, from after the backup. The restored counters must skip them,
but their last values are lost.

- A fixed skip fails when one backup is restored twice.
- Asking the targets needs all of them to be up, and says nothing about inodes.
- A skip computed on each node would make the replicas differ.

So the nodes store only a marker, and each group's first leader skips a generous rate times the backup's age plus 30
days. The clock matters only for repeated restores. Wrong first guess: a counter of at least "seconds since 1970 times
the rate". Two restores of a backup taken after an earlier restore then gave the same value.

The skipped grants look closed and empty, so targets would at once collect everything newer than the backup. Restoring
the wrong backup would then destroy data for good. Shards therefore answer "keep" for those grants for 24 hours.

## Reporting changed files

The restore makes every shard check its blobs, so a file whose old blobs are gone is listed as lost. A file that changed
while its old blobs survive, such as one with a fresh patch, silently returns to its old contents. Blobs do not name
their inode, so the newer blobs cannot be attributed. Naming the inode in each blob's header would allow a full report.
(It would not; journal/114 has the change log that does.)
