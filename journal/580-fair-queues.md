# 580. Fair queues, and scans that yield

## Problem

A metadata thread started every request as it read it, and each shard ran a scan step in each iteration of the loop. One client's storm, `fsck` or `rm -r`
raised an analyst's p99 by 20 to 60 times. A disk served each class in the order of arrival.

## Decision

- One two-level start-time fair queue (user, then client) serves both metadata threads and disks. A request's cost is the measured mean time of its method, or its bytes.
- The queue only matters if the loop reads new requests before it has run the old ones, so requests start in slices. Short slices make small Raft batches, so they are used only while several users or unequal clients are active.
- The gate is in the dispatcher, not in `Shard::run_encoded`, because handlers plan before that call and some rely on it not suspending. It reads two fields of the header without decoding the request.
- Scans take turns on a thread and pause for twice their step's time. The pause lets a request finish all of its loop iterations between two steps. `fsck` steps went from 512 inodes to 128, and its pages of names from 2,048 to 256.
- Fair order did not suffice on disks, because 18 MiB were already in the device. So a light reader shrinks the other users' windows.

Rejected, by reasoning: a pause for resync and reclamation too, which would slow a lone burst's protection; and a job id in each request, since the clients of a job already have their own queues.

## Measurements

One metadata thread, 2 shards, 12 servers in memory, 150,000 files in 8+2. The analyst calls `stat` on a mount every 2 ms. Three alternating runs of each build.
**The machine had a load average of 77 to 135 on 32 cores**: the idle p99 varied from 0.9 to 18 ms, so the p99 target of 3 times idle could not be tested. The idle median was 0.4 to 0.6 ms in all but one sample (3.3).

| Beside | Median before (ms) | After | p99 before | After | Duration before (s) | After |
| --- | --- | --- | --- | --- | --- | --- |
| `fsck` | 6.8 to 9.8 | 0.8 to 1.8 | 42 to 62 | 14 to 17 | 5.1 to 5.6 | 12.2 to 14.4 |
| A restart's scan | 15 to 22 | 0.8 to 1.5 | 27 to 46 | 11 to 18 | 1.4 to 2.1 | 1.7 to 2.3 |
| Four `layout -r` | 9 to 15 | 4.1 to 5.9 | 378 to 432 | 31 to 40 | 9.8 to 12.3 | 8.4 to 9.0 |
| `rm -r` | 3.5 to 9.7 | 0.8 to 1.2 | 17 to 28 | 7 to 10 | 3.4 to 4.0 | 9.5 to 10.6 |
| 100,000 creates | 0.5 | 0.7 to 0.8 | 32 to 35 | 21 to 32 | 10.2 to 11.3 | 10.3 to 11.6 |

Without the analyst, 150,000 creates took 12.8, 13.8 and 13.8 s before, and 12.8, 13.9 and 13.4 s after. A lone `fsck` went from 4.5 to 5.4 s to 6.3 to 7.6 s, because it has more round trips.

In the simulation, beside 16 MiB of reads on a disk of 20 MiB/s, the analyst's longest read took 794 ms without the windows, and under 50 ms with them in each of 100 seeds.
Its `stat` ended after all 2,000 of a storm in arrival order, and before the first 1,000 with the queue.

## Limits

A request is never divided, so the analyst waits for a whole page of a listing. That is the likely rest beside `layout -r`; it was not profiled.
The work that a create storm causes later (applying the log, resync results) is not in the queue.
