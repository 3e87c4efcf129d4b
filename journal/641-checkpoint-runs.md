# Checkpoint runs of 5564f37d and 6290acdb

[The manual](../docs/performance.md#checkpoint-bursts) has the method, and [695](695-checkpoint-runs.md) has later runs. They time the changes of [640](640-cpu-of-a-mounted-burst.md) on an otherwise idle host with 32 cores.
The commits also differ by an hour of other changes, so no difference is attributed to one change. Rounds alternated, 6290acdb first, without a warm-up.
Each ran the lone caller, `large` and `small`, and for 5564f37d then `small` with `-o leases`. Every byte of each completed run was read back through another mount, and none was wrong.

## 400 mounts

Times are in seconds, and CPU times in µs for a file.

| Burst | Commit | Round | Durable | Protected | Read back | Stream limit | Empty FUSE servers | Protected over limit | Read over limit | Metadata CPU | Its busiest thread |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `small` | 5564f37d | 1 | 28.11 | 28.20 | 27.33 | 2.56 | 4.03 | 4.28 | 4.14 | 247.38 | 21.21 |
| | | 2 | 33.63 | 33.73 | 31.77 | 2.50 | 4.09 | 5.12 | 4.82 | 301.29 | 28.18 |
| | | 3 | 29.41 | 29.50 | 26.12 | 2.53 | 3.97 | 4.54 | 4.02 | 259.72 | 21.90 |
| `small` | 6290acdb | 1 | 43.60 | 43.69 | 44.36 | 2.36 | 3.96 | 6.92 | 7.02 | 456.46 | 32.31 |
| | | 2 | 46.83 | 46.91 | 41.59 | 2.25 | 4.08 | 7.41 | 6.57 | 480.20 | 35.87 |
| | | 3 | 47.04 | 47.13 | 43.14 | 2.52 | 4.17 | 7.05 | 6.45 | 485.62 | 36.47 |
| `small`, `-o leases` | 5564f37d | 1 | 32.60 | 32.68 | 19.75 | 2.33 | 3.92 | 5.23 | 3.16 | 360.24 | 25.42 |
| | | 2 | 39.38 | 39.47 | 22.95 | 2.71 | 4.45 | 5.51 | 3.20 | 423.71 | 30.61 |
| | | 3 | 33.56 | 33.66 | 21.16 | 2.60 | 4.27 | 4.90 | 3.08 | 376.52 | 30.32 |
| `large` | 5564f37d | 1 | 5.19 | 5.29 | 5.14 | 1.45 | 1.09 | 2.08 | 2.02 | 4,318 | 376 |
| | | 2 | 5.19 | 5.28 | 5.25 | 1.53 | 1.18 | 1.95 | 1.94 | 4,788 | 392 |
| | | 3 | 5.49 | 5.68 | 5.24 | 1.51 | 1.14 | 2.14 | 1.98 | 4,874 | 462 |
| `large` | 6290acdb | 1 | 7.25 | 7.33 | 8.79 | 1.47 | 1.13 | 2.82 | 3.38 | 5,656 | 379 |
| | | 2 | 5.34 | 5.50 | 5.20 | 1.44 | 1.07 | 2.19 | 2.07 | 5,806 | 498 |
| | | 3 | 5.27 | 5.37 | 5.42 | 1.43 | 1.14 | 2.09 | 2.11 | 4,845 | 404 |

By the medians, `small` takes 37% less time to write and to read, and 46% less metadata CPU. The ranges of `large` overlap, so it shows no gain.
With leases the read is faster than with default options, but **the write is slower in each round**, by 14 to 17%. Commit a85373aa removes extra requests with leases; it is later, and was not timed.

## 2,000 mounts

5564f37d ran each burst once with 2,000 mounts and 16,000 threads, on another idle host. **Neither gave a result.** `large` exceeded a timeout of 160 s for the whole program, and `small` one of 250 s.
With 400 mounts the whole program takes 40 s, and 100 to 112 s. It includes the two limits, the start of the cluster and the mounts, the write, the read and the clean-up.
Neither run exited within 40 s of SIGINT, so both were killed, and the phase that they had reached is unknown. Processes of `large` may have survived into the run of `small`.
On average only 12 and 11 of the 32 cores were busy. Repeat them with a longer timeout and a timestamp for each phase.

## A lone caller

One Python thread calls one mount with default options, by paths 8 deep. The same host runs 3 metadata nodes and 8 storage servers, with TLS and on tmpfs.
A create is `open`, a `write` of 4 KiB and `close`, with two mirrors. Creates ran for 3 s, and then `stat` of those files for at most 2 s.
"Spinning" adds one busy process bound to each core, like MPI ranks that poll. They compete with the servers too. Cells are the three rounds, in ms.

| Host | Call | Commit | Calls | Median | p99 | Mean |
| --- | --- | --- | --- | --- | --- | --- |
| Idle | Create | 5564f37d | 1,704, 1,748, 1,678 | 1.56, 1.52, 1.58 | 3.53, 3.51, 3.93 | 1.76, 1.71, 1.78 |
| | | 6290acdb | 1,263, 1,639, 1,526 | 2.13, 1.59, 1.75 | 5.63, 4.04, 3.93 | 2.37, 1.83, 1.96 |
| | `stat` | 5564f37d | 2,545, 2,462, 2,510 | 0.68, 0.70, 0.69 | 1.86, 1.96, 1.89 | 0.78, 0.81, 0.80 |
| | | 6290acdb | 2,085, 2,357, 2,276 | 0.85, 0.74, 0.76 | 2.08, 1.97, 2.02 | 0.96, 0.85, 0.88 |
| Spinning | Create | 5564f37d | 81, 60, 40 | 16.0, 36.9, 84.0 | 104, 100, 121 | 37.3, 50.1, 76.0 |
| | | 6290acdb | 75, 67, 136 | 17.1, 20.1, 16.0 | 108, 108, 92 | 40.7, 46.1, 22.3 |
| | `stat` | 5564f37d | 243, 77, 120 | 3.2, 12.0, 0.8 | 80, 84, 80 | 7.3, 26.7, 13.9 |
| | | 6290acdb | 75, 38, 128 | 12.0, 68.0, 12.0 | 88, 84, 80 | 26.7, 52.6, 16.2 |

On the idle host, 5564f37d is no slower. Beside spinning processes, both commits take 9 to 62 times as long as idle, by the mean.
There **a create may have become slower**: two of its three medians and means are above all those of 6290acdb. `stat` moved the other way. The calls are few and the ranges overlap, so neither is established.
Many values are multiples of 4 ms, which suggests waits for the scheduler's tick, but the cause was not traced. Longer runs, with the servers on other cores, would separate the mount's share.

## Noise

The host had other tenants. The virtual CPUs waited for the host's for 13, 38 and 58 s in the rounds of 6290acdb, and for 14, 130 and 18 s in those of 5564f37d.
These are the runs with 400 mounts. The rounds took 204, 192 and 197 s, and 254, 281 and 263 s.
