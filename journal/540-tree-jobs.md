# `rm -r` as a job on the servers

## Problem

The command sent one request for each file from one thread, at about 9 µs of its CPU time: 40 million files take at least 6 minutes, whatever the
cluster. It checked only once for each page that a directory still had its name, so it could remove files after their directory had been moved out.

## Options

| Option | Why not, or why |
| --- | --- |
| A stored cursor for each directory, forwarded between shards | Log writes for each directory, and a cleanup after a cancellation. A removal needs no cursor: what is done is gone. Not built |
| The client walks the directories and sends pages | It ends with the client, and background rules could not use it. Not built |
| One stored record, and a coordinator that walks in memory | Chosen. A failover starts again at the root |
| A mark on each directory that refuses renames and creates | It refuses other users' calls, and each failure must clear the marks. Not built |
| Each step carries its path, as ordinary requests do (`AncestorCopies`) | Chosen. It needed no new state, and a rename is never refused |

Idempotent steps were not enough. A delayed step of a cancelled job would remove files that were created afterwards. So a shard joins a job, and the
coordinator ends each membership before it reports the end. The simulated network delays a duplicate by only a few messages, and its fault did not find
the missing guard in 100 s of seeds. The workload now repeats a step itself, and finds it with seed 2.

## Measurements

Files of 64 bytes on tmpfs, 3 metadata nodes and 11 servers on one host with a load average of 45 to 110 on 32 cores. Times vary by a factor of two there;
CPU time is the better figure. Two runs each, alternating. Metadata CPU is that of all three replicas.

| Tree | Version | Time | Metadata CPU for a file | Command's CPU for a file |
| --- | --- | --- | --- | --- |
| 300,000 files in 3,000 directories | Before | 3.9 s; 5.2 s | 31; 32 µs | 8.4; 8.8 µs |
| | Job | 1.4 s; 1.6 s | 23; 21 µs | 0.07; 0.06 µs |
| 600,000 files in 4 partitioned directories | Before | 10.9 s; 12.9 s | 53; 47 µs | 9.6; 8.7 µs |
| | Job, a two-phase commit for each file of another shard (one run) | 6.9 s | 69 µs | 0.05 µs |
| | Job, one for 16 such files (one run) | 6.5 s | 39 µs | 0.03 µs |

The first version made the partitioned tree cost more than before. Files that predate the partitioning have their inode on another shard than their name,
which was about 40% of that tree.

At 22 µs, 40 million files need 880 s of metadata CPU, or 8 cores for 2 minutes. That is extrapolated; the largest run had 600,000 files.

The p99 of a `stat` through a mount was 51 to 95 ms beside the old command and 38 to 62 ms beside the job, but 11 to 42 ms without either. The host was too
loaded to show the effect of the turns. One coordinator thread sends at least two requests for each directory, so a tree of nearly empty directories will not
scale with the shards; that was not measured.
