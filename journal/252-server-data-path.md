# The server's data path

## Problem

A put was received into fresh heap memory and copied into its batch. A target had one batch in progress, on one kernel
worker, and its event loop computed the checksums. So one target reached 0.9 GB/s (G18). A server had up to four ports, which
multiplied every client's connections.

## Changes

| Change | Why this way |
| --- | --- |
| A blob of 192 KiB or more is received into pooled, aligned memory and written from there | Its header ends at a block boundary. Recovery already skipped zeros, so the format is unchanged. The padding is at most 2% |
| Up to four batches at once, each in its own segment | File systems serialize writes to one file, and recovery relies on one doubtful batch in a segment. Only a disk that writes a batch within 15 ms gets them, so reads on a slow disk wait no longer |
| Six kernel workers once 6 MiB are pending; checksums through `run_bulk_work` | A lightly loaded server keeps one worker |
| One event loop and port for each server | The bulk work no longer needs more. `storage_thread_count` restores them |
| `statvfs` every 3 s on a helper thread, not every 100 ms on the loop | See [251](251-failing-disks.md) |

The server already checksummed a put once. A read of part of a blob still takes a second pass for the reply's checksum.

## Measurements

An idle 32-core machine, TLS, targets on tmpfs, which is no evidence of durability. Each row changes one thing. The first run was on untouched memory.

| One target: `large -N 1 --storage 1 --clients 8 --scale 0.5`, 7.5 GB | Write, s | Read back, s | Server CPU for a file, ms |
| --- | --- | --- | --- |
| As built | 4.35, 3.32, 3.12 | 2.59, 2.51, 2.39 | 7.2, 6.7, 6.3 |
| One batch at a time | 6.96, 6.36, 6.19 | 2.63, 2.54, 2.31 | 6.3, 6.4, 5.7 |
| No preallocation for large batches | 2.80, 2.94, 2.83 | 2.45, 2.53, 2.42 | 6.5, 6.7, 6.3 |

| 180 servers: `large --scale 0.3`, before write sets | Protected, s | Server CPU for a file, ms | Server memory, GiB |
| --- | --- | --- | --- |
| As built | 3.20, 2.01, 2.10 | 63.7, 36.5, 37.7 | 4.0, 3.8, 3.7 |
| With the copy | 2.07, 2.08, 2.02 | 37.7, 37.9, 36.8 | 3.7, 3.7, 3.7 |
| No preallocation for large batches | 2.05, 2.11, 2.13 | 36.5, 38.7, 38.4 | 3.8, 3.8, 3.7 |

So parallel batches double one target's writes, to 2.3 to 2.4 GB/s. It reads 2.9 to 3.1 GB/s.

**Wrong guess:** removing the copy gained nothing measurable on 180 servers. Handshakes and page allocation dominate their profile.
It matters where one event loop is the limit. The following runs had 16 clients and 6 GB, on a machine with a load average of 60 to 90:

| One target, busy machine | Write, s | Read back, s |
| --- | --- | --- |
| The stream probe with 4 streams | 3.42, 3.67 | |
| As built | 4.89, 4.81 | 2.67, 2.87 |
| With the copy | 7.61 | 4.65 |
| 8 batches, 48 MiB in progress, 10 workers | 4.36, 3.80 | 3.78, 2.25 |

G18 is met for reads and missed for writes, at 70 to 76% of the probe. The probe was not run on the idle machine.
Two further steps would narrow the gap, and neither was taken:

- Without preallocation, writes are 10% faster on tmpfs. But ext4 completes an extending direct write synchronously, which
  would hold the worker that reads need.
- Eight batches were 11 to 21% faster. They need three times the bound of the disk scheduler, which would also triple the queue of a slow disk.

On the machine's real disk, under a load average of 32 to 55, `large --scale 0.15` with TLS was protected in 1.94, 1.90 and 2.67 s. The program
before these changes, which also had the disk window, took 2.05, 2.36 and 2.99 s. The analysts' p99 was 57, 82 and 46 ms against 83, 26 and 25 ms.

## Found by the profile

- `allocate()` called `fallocate` from offset 0, so each step walked the whole segment again: 22% of the single server's samples.
  The tables above include the fix.
- `std::ranges::copy` from constant characters is a loop in libstdc++ 12. `ByteChain::copy_to` was 4% of the servers' samples in `small`.
  It now calls `memcpy`. That gain was not measured by itself.

## Memory and small puts

An idle server has 3.9 MB of private memory, and 6.2 MB after its first write, which maps one huge page. With `--sync immediate`,
the peak was 8.0 MiB a server for `large --scale 0.3` and 8.9 MiB for `small --scale 0.2`. That extrapolates to about 5 GiB for 600.
In that `small` run, 26% of the servers' samples allocated and filled tmpfs pages, and 16% were socket and `epoll` calls.
No further change was made for small puts.
