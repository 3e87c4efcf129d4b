# Small files through a mount: batched steps (G17, G7, G3, G20)

## Problem

`small` through 400 mounts took 12 to 14 times the stream limit, and 2.0 ms of CPU a file against 0.42 for the native client. `perf stat`
during the burst, with 24 mounts of 8 threads, 30 storage servers and 3 metadata nodes on 4 cores, counted this for one file:

| FUSE requests | Context switches | `send` calls of all processes | System calls |
| --- | --- | --- | --- |
| 9: four lookups, mknod, open, write, flush, release | 27 | 9.3 to 10.0 | 73 to 78 |

There is no getattr, getxattr, close message or lease message. The mount's profile is flat: our code 38% with no function above 2%,
/dev/fuse 10%, `send` 9%, `epoll_wait` 8%, jemalloc 8%, TLS 9%, /proc 2.5%. The same code is several times cheaper in the native client, which has 256
files in progress. So the cost is the wake-up of a cold process, and each message has its own.

## Roofline

G17 allows about 0.77 ms a file. The native client needs 0.42, and the generator alone 0.23 to 0.27 for its nine FUSE requests. That leaves
0.1 ms for the mount's side of them, even if eight threads were batched as well as 256 files. The lookups need the kernel's name cache, which
a paused mount cannot invalidate.

## Changes

1. **Late redundancy goes out with the next mutation.** A second copy that lands after the commit was a Raft round of its own.
2. **Group commit in the mount.** A thread that reaches the create or the save waits for the threads that have finished the step before. Their
   replies then arrive together, so the group stays together.
3. **The directories of a mount's ranks share a shard.** Otherwise their requests have nothing to share.

The same set-up, on a busy machine, one run each:

| Variant | Protected, s | CPU in µs: generator, metadata, mount, storage | Sends | Switches |
| --- | --- | --- | --- | --- |
| None | 4.30 | 252, 349, 699, 393 | 9.3 | 27.0 |
| 1 | 4.00 | 231, 322, 662, 365 | 9.0 | 26.9 |
| 1 and 2, a timeout of 8 round trips | 3.13 | 200, 261, 509, 241 | 5.1 | 22.5 |
| 16 | 2.58 | 172, 209, 434, 195 | 4.2 | 21.6 |
| 32 | 2.77 | 187, 237, 449, 197 | 3.6 | 20.8 |
| 32, no backoff after a timeout. **Kept** | 2.33 | 161, 196, 381, 172 | 3.4 | 20.6 |
| 64 | 2.86 | 193, 237, 465, 202 | 3.6 | 20.9 |

`posix_burst` with a directory for each rank: 96 ranks, 8 mounts, 12 shards, 6 servers on tmpfs, 8 busy cores, three alternating runs. CPU and
sends are those of the mounts and servers.

| Variant | Files a second | Sends | CPU, ms |
| --- | --- | --- | --- |
| 1 | 3,030 to 3,220 | 8.3 to 8.6 | 1.72 to 1.93 |
| 1 and 2 | 2,460 to 3,260 | 6.8 to 6.9 | 1.69 to 1.93 |
| 1 and 3 | 3,460 to 4,100 | 5.1 to 5.7 | 1.22 to 1.41 |
| All | 3,490 to 4,540 | 3.0 to 3.1 | 1.08 to 1.42 |

Waiting for threads on other shards gains nothing, so each shard has its own batches. The placement applies only to different, living threads.
A script that makes one directory for each host must not put them all on one shard.

## The timeout

| Rule | Verdict |
| --- | --- |
| The duration of the step | Sends fell only to 7.4 |
| Three to eight times that | As good as the kept rule on a saturated host. On an idle one it would hold a fast rank to the pace of one that computes for milliseconds |
| A multiple of the time from a failed lookup's reply to the create | Kept. No code of the program runs in that time, so it measures only the queue for a CPU |

## Wrong guesses

- The benchmark gives each mount its own session, and so 400 times the scheduler weight of a generator. We expected that to be why the mount
  wakes for each request. In one series of runs the mount's CPU fell from 940 to 600 µs, and that of the metadata nodes rose from 320 to 440. With
  batching the two took the same time, so the benchmark is unchanged.
- Reading /proc for each create looked costly. It is 2.5% of the mount.

## Result

On a busy machine, with TLS in both versions, G20 is 1.2 to 2.1 times 22a004f and G3 is 12,200 to 12,600 files a second (docs/interface-performance.md).
Both are missed, as is G4. These figures include the changes to the Raft round and the storage servers. Overwrites are not batched.

Large files at 4+2 on the disk became slower. In three alternating runs, 2b1ff3c made 198 to 223 durable a second, and 22a004f 248 to 275.
f369422 with all changes of this entry made 253 to 293, so the cause is a later commit.

Nothing was tried for the writes of G18. On the mount's loop, wake-ups take about 20% and copies 5%. On its pool, `send`, the copy from
/dev/fuse, parity, checksums and encryption take most of the time.
