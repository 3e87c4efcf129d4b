# What the Raft log carries, and how blobs are tracked

Decided by counting keys and round trips, before there was code to measure.

## Commands or writes in the log

| Option | Outcome |
| --- | --- |
| Replicate commands; every replica executes them | Rejected. Three to five times the reads and layout work, and every rule must be deterministic across versions and cluster maps. |
| The leader executes against an overlay and replicates the resulting writes | Chosen. Followers only write. Leader memory can change in the same step, because a failed commit ends the term and discards it. |

Values that many transactions touch (counters, grant bitmaps, stored replies) are written once for each log
entry, so their cost falls as load rises.

## Threads

One log for a whole node needs a queue between threads on the commit path. Instead each thread has its own
port, log and RocksDB, and shard s is on thread s mod T of every node. The cost is T syncs in flight for each
node, and T connections from each client.

## Finding garbage

| Option | Keys for a small file with two mirrors | Outcome |
| --- | --- | --- |
| A row from each blob id to its file | 2 (10 at 8+2) | Rejected |
| The inode number in each blob's header | 0 | Rejected. A put does not know its inode yet, and a split changes it. |
| A bitmap of referenced blobs in each grant | Shared by a log entry | Chosen. It also makes attaching a blob twice impossible. |

## Finding a failed target's files

A row for each chunk, keyed by its set of targets, costs one insertion at the write and a deletion and an
insertion at resync. The index is coarse instead: (target, group of neighbouring inodes) to a blob count.
Sessions get runs of inode numbers and placement is sticky, so a burst touches few rows.

## Immediate sync of a partial chunk

Writing the copies and parity of a patch conditionally needs a read-modify-write in the client and a retry loop
under contention. Instead only whole chunks carry their copies in the commit. After a partial write the client
asks the shard to resync now, and waits. `fsync` still returns with every mirror in sync, for one more commit.

## Reserving space for resync

A shard's view of free space is a second old, which is gigabytes during a burst. Each target instead reserves
the redundancy of its own fresh blobs until resync has read them. Placement is symmetric, so the sum is right,
and no message is needed.
