# Blob accounting on the shard

## Problem

Each blob must be findable by its target, for repair, and by its grant, for garbage collection. A key for each
blob would add two to ten writes to every small file.

## Target index

| Option | Writes for a log entry | Verdict |
| --- | --- | --- |
| A key for each (target, chunk) | One for each blob | Not built |
| A key for each (target, group of inodes) | Close to one for each blob, unless placement is very sticky | Not built |
| A key for each group, with a count for each target | One for each group that changed | Chosen |

Finding a target's files then reads every group key, one for 128 small files, and only the inodes of matching
groups. One pass serves any number of targets, which matters after a restart of the whole cluster. Inode ids come
in runs for each session, so a group has the few targets of one client. Blobs marked missing are counted under
target 0, so `lost list` needs no further index.

Measured with 80,000 files on 16 servers: `status` with one server down (13,899 degraded files) took 0.15 s,
their repair 3.0 s, and `fsck` with reads of 120,000 blobs 3.6 s, on a machine with a load average near 100.

## Map changes

Comparing a target's present state with the last scanned one misses a target that fails and returns in between,
although chunks were stored with flags from the failed state. So a shard adopts a map and records the rechecks
that it causes in one transaction, and derives flags only from the adopted map.

A blob can be stored, lost by a restart with an old disk, and committed after the reconciliation has passed. A
commit from a grant older than the target's last restart therefore schedules another pass.

## Chunks of many layers

In a shared file each commit decoded and encoded every layer of each chunk that it touched. Chunks with at least
8 layers now stay decoded and are written once for each log entry.

`bench checkpoint --workload shared --scale 0.1 --clients 200 --storage 30 --record-size 47008`, alternately;
`perf` samples in the commit and the deferred write, at 1 ms each:

| Version | Leader CPU (ms) | Time to protected (s) |
| --- | --- | --- |
| Decode and write at each commit | 940, 816, 853 | 4.03, 3.58, 3.00 |
| Cached | 363, 361, 342 | 2.97, 3.05, 4.00 |

The time to protected did not change measurably at this size on a loaded machine. What remains is linear in the
layer count: three copies of the chunk and two sorted blob lists for each commit.

## An exact check of a live shard

`fsck` cannot stop writers or hold a snapshot across steps. It recounts one range of inodes in each transaction,
and every later change behind its cursor is applied to the recount too, so the totals must match at the end. A test
removes and plants keys of the chunks, indexes, grants and counters, and requires a report for each.
