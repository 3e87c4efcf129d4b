# Memory during a burst

## Problem

The 1,000-process `small` run peaked at 20.3 to 20.8 GiB, against a goal of 20. We blamed the resync cache, which may
hold 600 x 16 MiB.

That was mostly wrong. At scale 0.35 the storage processes peaked at 11.2 to 11.5 GiB with that cache, and at 9.9 to
10.1 GiB with none. When pacing ends, each worker loads up to 32 MiB of small files at once and sends them to one or two
destinations, which buffer them again. A smaller cache only turned cached bytes into read buffers.

## Each change's gain

`small` at scale 0.1 (60 servers, with the load for each server of scale 1), with pacing forced on. Single runs on a busy
machine; the time to protected was 2.7 to 3.1 s in all.

| Cache | Small files in progress at a worker | Storage memory, GiB | Kept |
| --- | --- | --- | --- |
| 16 MiB | 32 MiB | 2.03, 1.66 | |
| 10 MiB | 32 MiB | 2.01 | |
| 10 MiB | 64 from each shard | 1.75 | No: the shards add up |
| 16 MiB | 64 | 1.60 | |
| 8 MiB | 64 | 1.28 | Yes, as 2 MiB, so that tiny files on slow disks are not held back |
| 8 MiB | 32 | 1.19 | No: little gain for half the batch size |

The 8 MiB applies only to local clusters of 512 targets or more, which share 4 GiB.

At scale 1, `small` now peaks at 16.2, 15.4 and 15.3 GiB (`3e48eb0`, which has other changes too). The price is that
resync reads half of the data from disk, and no longer a fifth.

## Idle, and with a backlog

Means of 8 storage servers with 8 MiB of cache and 3 metadata nodes, from `/proc/PID/smaps_rollup`, in one run. Files have
1,000 bytes and resync is paused.

| Stale files | Storage, anonymous MiB | Storage, PSS MiB | Metadata, anonymous MiB |
| --- | --- | --- | --- |
| None, after the start | 3.3 | 3.5 | 16 |
| 100,000 | 18.6 | 18.7 | 67 |
| 200,000 | 19.9 | 20.2 | 118 |
| 400,000 | 22.2 | 23.5 | 217 |
| None, 25 s after they were resynced | 14.2 | 15.5 | 141 |

RSS is 22 MiB higher in every row: the executable and its libraries, which all processes share.

Once its cache is full, a target grows by about 100 bytes for each blob. That covers the index and the space reservation,
of which it keeps at most 262,144. A metadata node grows by 0.5 KB for each file here. Its resync queue is on disk, so we
attribute that to the bounded write buffers and log, but this run does not reach those bounds.
