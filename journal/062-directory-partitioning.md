# Partitioning large directories

## Problem

One checkpoint may be one directory, and one shard is one thread. A listing must also stay stable while it changes.

| Option | Outcome |
| --- | --- |
| Partition every directory from the start | Rejected by reasoning. Every listing, mkdir, rmdir and chmod would visit all shards. |
| Repeated binary splits | Rejected by reasoning. Entries move several times during the burst, and clients must track a changing map. |
| Leave old entries in place, and spread only new ones | Rejected by reasoning. Every exclusive create would have to ask two shards. |
| One step from one shard to all, moving the entries | Chosen. A client needs one bit for a directory, and the bit never becomes wrong. |

Entries are stored in hash order from the start, so a cursor is a hash and means the same before and after.

## The threshold: a wrong guess

Inodes do not move, so a moved entry costs two round trips to look up and a two-phase commit to unlink. The first
threshold for a directory with one writer was 16,384 entries. A profile showed `GetInodeRequest` where only lookups were
expected: the benchmark's directories had 18,750 files, so each was partitioned just before it was complete. The
production target, 20,000 files for each client, is the same worst case. The threshold is now 65,536. A directory that
several sessions add to is still partitioned at 2,048.

`ridge bench checkpoint --workload metadata --storage 3 --meta 5 --clients 32 --scale 0.3` (600,000 empty files), run
alternately, three times each. The 32 cores were shared with other work (load average 96 to 119), so the times say
little, and the goal of 400,000 creates a second was neither reached nor fairly tested.

| Version | Metadata CPU for a file, all replicas | Time to durable | Slowest create | Reading it all back |
| --- | --- | --- | --- | --- |
| Threshold 16,384 | 65, 57, 53 µs | 10.3, 8.3, 6.9 s | 1.5, 1.3, 1.4 s | 8.4, 10.7, 6.4 s |
| Threshold 65,536 | 36, 38, 32 µs | 5.5, 6.4, 5.2 s | 0.24, 0.23, 0.23 s | 2.5, 4.1, 2.5 s |
| The same, `--single-directory` | 66, 65, 62 µs | 11.2, 12.0, 10.7 s | 0.8, 1.0, 0.8 s | 5.1, 4.6, 4.1 s |

The two binaries were built five minutes apart from the main branch, so other changes may share in the gain.

## Where a create's time goes

A profile of the metadata threads in the single-directory run, including the reading back: the create body is 14% of the
samples, of which building and storing the inode is 4% and the rest is mostly the one read of the name. Applying log
entries to the store's write buffer is 24%. The rest is lookups, RPC and the event loop. So the next gains are in the store
(entry keys arrive in random order) and in batching (with one directory, each client talks to every shard).
