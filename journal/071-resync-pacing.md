# Writers first or resync first

## Problem

With 1,000 processes on one disk, the time to durable equalled the time to protected (41 s both): resync starts
at each commit, and took half of the disk during the burst. A target's own I/O weights cannot help, because it
does not see the other processes' use of the disk.

## Options

| Option | Verdict |
| --- | --- |
| Resync first | Least exposure. Kept as `resync_share_percent = 0`. |
| No resync until the burst ends | Not built: continuous writers would starve it, and parity, which is cheap, would lose the holder's cache. |
| Credit: commits earn a share of their bytes, tasks spend what they write | The default. 8+2 parity of large files needs 25%, so it never waits. |

The credit applies only under contention (tasks above 50 ms) and to a queue younger than 30 s, and never while
a file needs repair. It stops the dispatcher, not the tasks, so waiting files stay on disk.

## The first pacer

`ridge bench checkpoint --workload small -N 2 --scale 0.1 --resync-share N`, alternately, on 32 cores shared
with other builds and tests (load average 94 to 160). The noise is larger than the effect, so this shows only that
pacing separates the two times and raises exposure.

| Share | Durable (s) | Protected (s) | Disk limit (s) | Exposure p99 (s) |
| --- | --- | --- | --- | --- |
| 0 | 11.72 | 11.88 | 3.56 | 4.10 |
| 35 | 4.26 | 8.05 | 3.63 | 5.79 |
| 0 | 5.50 | 5.51 | 3.59 | 2.05 |
| 35 | 3.17 | 3.64 | 3.42 | 2.44 |
| 0 | 3.51 | 3.51 | 3.62 | 0.86 |
| 35 | 3.84 | 4.32 | 3.20 | 2.66 |

## Pacing behind the writers of all shards

Two thirds of the copies were done when the last writer ended, because a shard whose own clients had finished stopped
pacing. Workers now report when any client last wrote to them.

The next two tables are `small --scale 0.35 --storage 600 --clients 400 --meta 5` on an otherwise idle 32-core virtual
machine, alternately. Each cell has the runs in order. They were taken on different hosts and commits, so compare only
within a table.

| Pacer | Share | Durable, s | Protected, s | Exposure p99, s |
| --- | --- | --- | --- | --- |
| Own commits only | 35 | 4.33, 4.97, 4.48 | 4.77, 5.83, 5.88 | 2.7, 3.8, 3.8 |
| All writers; the limit doubles every 50 ms afterwards | 35 | 3.31, 4.10, 4.26 | 5.45, 6.36, 6.56 | 3.2, 3.8, 3.8 |
| The same | 10 | 3.15, 3.39, 3.70 | 6.04, 6.49, 7.28 | 4.1, 4.5, 5.3 |

The signal and the gradual release, not measured apart, gain 5 to 24% of the time to durable. We guessed that the time
to protected would not move, because the bytes are the same. It rose by 9 to 14%. The share is now 25, between the two
measured values, and what 8+2 parity needs.

## Ending the pacing: a failed attempt

On 128 separate, capped disks, where a task takes a second, the disks idled for about 2 s behind the last writers: the
pacer waited two mean task times after the last write. `3ad9f8d` judged each task alone instead, and lowered the limit
while more than one task in eight was slow and met a writer. With 200 processes it equalled the mean (durable 2.82 and
2.57 s, against 2.92 and 2.37). With 1,000 it hardly paced:

| Contention judged by | Durable, s | Protected, s | Exposure p99, s | Close p99, s |
| --- | --- | --- | --- | --- |
| Nothing (resync first) | 8.26, -, 8.10 | 8.28, -, 8.10 | 4.5, -, 4.5 | 3.2, -, 3.0 |
| Single tasks | 6.31, 15.79, 6.87 | 13.91, 16.21, 7.84 | 10.6, 11.6, 5.3 | 1.7, 3.9, 1.7 |
| The mean task time | 5.48, 9.84, 4.86 | 9.91, 18.12, 8.03 | 5.3, 11.6, 4.9 | 2.0, 3.5, 1.9 |

The first two rounds waited 362 and 228 s for the host's CPUs, and the third 2 s. The likely cause is that fast tasks end
more often than slow ones, so they dominate a count of tasks. A mean over fewer samples when few tasks run was worse too
(3.27 and 2.89 s with 200 processes).

`b6050f1` returns to the mean. It keeps from the attempt that replies, not a timer, raise the limit, and it waits only
300 ms and one task after the last write.

## At full size

`small` at scale 1, `3e48eb0`, alternately on an otherwise idle 32-core virtual machine, without the disk probe:

| | Durable, s | Protected, s | Exposure p99, s | Disk reads / logical bytes | Peak memory, GiB |
| --- | --- | --- | --- | --- | --- |
| Writers first | 26.7, 18.4, 30.3 | 52.9, 36.1, 45.2 | 42, 19, 30 | 0.50 to 0.52 | 15.3 to 16.2 |
| Resync first | 29.6, 52.9, - | 29.6, 52.9, - | 6, 12, - | 0.01 to 0.02 | 12.9 to 13.1 |

Identical runs differ by up to 1.8x, so these do not show what pacing costs in time to protected. It probably costs some,
because half of the data is read again. It makes the time to durable 0.51 to 0.67 of the time to protected.

## The test of the queue age

`Resync.WritersGoFirstOnSlowDisksUntilTheQueueIsOld` required one sample of the oldest queue age to be below 12 s, with
`max_paced_age` = 10 s. It began to fail, and we suspected slower resync. Seeds 1 to 100 show no difference:

| Commit | Mean age, s | Standard deviation, s | Seeds at or above 12 s | Mean files written |
| --- | --- | --- | --- | --- |
| `7ffb4314` | 11.21 | 0.65 | 10 | 5,008 |
| `fa817d22` | 11.24 | 0.61 | 15 | 5,014 |

The test now bounds the largest of 60 s of samples by 15 s (12.1 to 14.0 in six seeds), and their median on both sides. It is 10.77 to 11.65 s in 100 seeds. With
`max_paced_age` = 11 s, 13 of 24 seeds exceed the bound. The last check, an empty queue 3 s after the last write, is
unchanged and still depends on the seed: it fails in 7 of 100, and the shorter test failed it in 2 of 60 at `7ffb4314`.

## Decision

Writers first, because compute nodes wait for the time to durable. `resync_share_percent = 0` stays for sites that value
exposure more.
