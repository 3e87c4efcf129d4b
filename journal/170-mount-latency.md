# Where the time of a small file goes in a mount

## Problem

400 threads on 32 mounts of a 16-server local cluster write about 12,000 and read about 18,000 small files a
second, with only about 19 of 32 cores busy. A file takes 30 ms to write and 19 ms to read.

**No change was kept.** This entry records the experiments, so that the next attempt starts from them.

## Method

`scripts/bench-mounts` with `-N 2`, 50,000 files of mean 32 KiB in a directory for each thread, commit 661a38d, on
an idle 32-core virtual machine with ext4. Each variant differs from the baseline in one respect, and ran three
times, alternating with the others. The code variants were temporary edits, and ran no tests. CPU is that of the
whole machine, with the generator.

| Variant | Writes/s | CPU of a write, ms | Reads/s | CPU of a read, ms |
| --- | --- | --- | --- | --- |
| Baseline | 10,535, 11,994, 11,928 | 1.43 to 1.60 | 16,108, 17,994, 18,588 | 1.03 to 1.12 |
| No ReadIndex round (unsafe; the upper bound of a leader lease) | 11,313, 12,490, 12,746 | 1.36 to 1.47 | 19,998, 24,551, 26,242 | 0.84 to 0.97 |
| Seal small batches at once | 9,391, 11,617, 12,282 | 1.48 to 1.70 | 16,008, 18,298, 15,768 | 1.02 to 1.21 |
| Metadata log zeroed 1 MiB ahead, not preallocated | 11,726, 12,443, 12,709 | 1.41 to 1.45 | 16,599, 17,892, 18,738 | 1.03 to 1.10 |
| Cluster on tmpfs (not durable) | 14,273, 14,611, 14,848 | 1.35 to 1.36 | 18,883, 18,846, 19,556 | 0.98 to 1.00 |
| `--meta-threads 2`, not 4 | 12,095, 11,777, 12,812 | 1.22 to 1.28 | 18,778, 18,543, 19,487 | 0.90 to 0.92 |
| Baseline, second session | 12,799, 11,498, 12,239 | 1.41 to 1.54 | 18,821, 16,539, 18,498 | 1.03 to 1.10 |
| `openat` on the thread's directory (no lookup in the root), second session | 13,256, 12,749, 13,699 | 1.30 to 1.31 | 22,191, 22,483, 22,939 | 0.89 to 0.90 |

The host delayed the virtual CPUs during the first run of the first three rows.

## Findings

- **One metadata thread is the first limit.** By `/proc/PID/task/TID/schedstat`, the busiest one is running or
  runnable for 97% to 99% of both phases. Without the lookup in the root its CPU falls from 3.1 s to 1.8 s (writes)
  and from 1.6 s to 0.9 s (reads), so it is the leader of the root directory's shard.
- **The run queue is the next.** In the read phase the metadata threads wait for a core longer than they run (13 to
  17 s against 10 to 14 s), although cores are idle. The cause was not found; autogroup scheduling was not tested.
- CPU of a write: mounts 0.55 ms, metadata 0.50 ms, storage 0.29 ms. Of a read: 0.52, 0.26 and 0.15 ms.
- On a loaded machine a mount is scheduled 7 to 8 times for a file, once for each FUSE request. Over all processes,
  `sendmsg` is 17% to 19% of the profile and task switches 13% to 14%, so the number of messages matters most.

## Wrong guesses

- The three syncs in series seemed to explain the writes. On tmpfs `fsync` and `close` fall from 15 ms to 7 ms,
  but throughput rises by only 22%.
- Waiting for the previous commit before sealing a small batch seemed to add latency. Sealing at once gains nothing.
- Zeroing the log gains 4%, and the ranges overlap. That does not justify doubling the log's writes.

## A leader lease: designed, not built

It would gain at most 36% on reads and 5% on writes (medians). The simplest safe form changes no vote. The leader
skips ReadIndex for a time L after it *requested* a round that a quorum then confirmed, and every new leader waits
L times the largest ratio of two clock rates before it starts its service. ReadIndex already proves that a later
leader is elected after that request, also across restarts and leadership transfers.

Today a linearizable read does not depend on a clock, and the whole-cluster simulation runs monotonic clocks at 0.2
to 5 times the true rate. At that ratio of 25, a lease of 20 ms adds 500 ms to each failover, and a frozen virtual
machine whose clock stops would still break it. So it belongs behind a switch, with its own fault test.

## Next

Leases on directory names in the mount remove the root's hot thread: at most 22% on reads and 8% on writes, by the
`openat` row. Neither lease alone brings a write near 0.6 ms of CPU; that takes fewer messages for each file.
