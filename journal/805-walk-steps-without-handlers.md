# Steps of a path walk without a handler

**Problem.** A file costs a mount about 960 µs at full size ([690](690-where-the-time-goes.md)), and 14 of its 23 FUSE requests only pass through a directory.
Each of those ran eight coroutines, built a `Request`, and asked about 20 tables for the state of its thread.

## Two set-ups

Variants of the mount ran at the same time on four cores, against one cluster with TLS, 3 metadata nodes and 24 servers. The files have 64 bytes and paths 8 deep, and each mount has 16 ranks.
Compilers kept the host at a load average of 140 to 200, and a file mounted over `/proc/loadavg` gave each variant its load. Equal variants differ by up to 3% in the first set-up and 10% in the second.

| Set-up | The mount, µs for a written file | Its context switches |
| --- | --- | --- |
| **Dense**: the ranks never pause, and the mount [batches](682-batched-replies.md) | 500 to 550 | 3 to 4 |
| **Sparse**: a rank sleeps about 80 ms after its open and its `fsync`, as it waits at full size | 1,100 to 1,300 | 25 to 28 |

The sparse one has the cost of the full-size run. There a mount sees a file every 12 ms, so nothing is batched, and each kind of request starts with cold caches.
0.5.0 cost the same as the code before these changes: 1,492, 1,204 and 1,350 µs against 1,504, 1,366 and 1,271, with another 15 ms between a rank's files.

## Design

`Dispatcher` answers the lookup of the next directory, and the getattr that follows it, before it starts a handler. `WalkTracker` makes the same checks for both paths with the same functions.
A call's first getattr has a handler, which ends whatever the thread's earlier requests have left. No other request of the thread can fall between two steps, so the steps need not ask again.
A lookup with a handler ends that permission. Leases, aliases, rate limits and a retried rename keep the handlers.

| The mount, µs | Write, before | After | Read, before | After |
| --- | --- | --- | --- | --- |
| Dense | 559, 554, 531 | 531, 523, 481 | 548, 441, 405 | 485, 391, 390 |
| Sparse, two runs | 1,240, 1,224 | 1,161, 1,202 | 1,085, 1,084 | 1,056, 1,070 |

## Measured, and not kept

| Attempt | Result for the mount |
| --- | --- |
| An endless timeout for the attributes in the lookups of five directories, which removes their getattr requests. A prototype without the checks below | Dense: 0 to 10%; 4 to 12%. Sparse: -1 to 4%; 0 to 1% |
| jemalloc with a rarer collection of its thread cache, also with `thp:always` | Within the noise of both set-ups |
| The program's text on a tmpfs with huge pages, also with `thp:always` | Within the noise, sparse |
| `SCHED_BATCH`, now that replies are batched | 0 to 5%, dense. [681](681-lone-calls-on-busy-hosts.md) has its cost |

The endless timeout needs no clock only for a directory that no process can reach without a lookup. So a descriptor, a working directory or a symbolic link in or below it would have to end the timeouts
for as long as the kernel keeps the node, and so would a call that has it as its last directory. One `cd` would undo the gain.

Wrong guess: that the number of FUSE requests is the cost. After the first step of a walk its code is warm, and the other steps are cheap.

## What remains

In the sparse profile, 61% of the mount's time is user code. No function has 2%. The first run of each handler is the cost: the write has 4.4%, the start of the save 3.3%, the release 3.0%.
The sends on TCP have 10%, with the receiver's side on loopback, and `/proc` with the caller's memory has 6%. The kernel's seven requests besides the path are the second check of the directory, the create,
the check of the new file, the write, the `fsync`, the flush and the release. Only a timeout removes the checks, and the flush releases POSIX locks.
