# Checkpoint runs of 13467f42 and 8d5bd20

The raw runs of [the manual's figures](../docs/performance.md#checkpoint-bursts), which has the method. Rounds alternated, 8d5bd20 first, without a warm-up.
Each ran `large` through mounts, the library's `large` and `small`, and `small` through mounts with 100,000 files. 13467f42 then ran the full `small`, without and with `-o leases`,
and in its last round both bursts through 2,000 mounts. Every run completed, and none read a wrong byte. Times are in seconds, and CPU times in µs for a file.

## Mounts

There are 400 mounts unless the row says otherwise, and always 8 ranks on each.

| Burst | Commit | Round | Durable | Protected | Read back | Stream limit | Empty FUSE servers | Protected over limit | Read over limit | Metadata CPU | Its busiest thread |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `small` | 13467f42 | 1 | 34.11 | 34.20 | 31.03 | 2.80 | 4.75 | 4.53 | 4.11 | 338 | 27.9 |
| | | 2 | 30.85 | 30.94 | 25.33 | 2.50 | 4.17 | 4.64 | 3.80 | 308 | 26.0 |
| | | 3 | 30.32 | 30.40 | 25.22 | 2.39 | 3.87 | 4.86 | 4.03 | 308 | 26.8 |
| `small`, `-o leases` | 13467f42 | 1 | 42.95 | 43.04 | 25.06 | 2.63 | 4.57 | 5.98 | 3.48 | 481 | 35.3 |
| | | 2 | 34.46 | 34.55 | 21.49 | 2.45 | 4.14 | 5.24 | 3.26 | 384 | 32.7 |
| | | 3 | 34.44 | 34.53 | 21.47 | 2.40 | 4.03 | 5.37 | 3.34 | 384 | 31.4 |
| `small`, 100,000 files | 13467f42 | 1 | 11.04 | 11.14 | 9.97 | 0.62 | 1.50 | 5.25 | 4.70 | 525 | 37.5 |
| | | 2 | 8.94 | 9.02 | 8.03 | 0.61 | 1.43 | 4.42 | 3.93 | 424 | 31.5 |
| | | 3 | 9.05 | 9.14 | 7.32 | 0.59 | 1.26 | 4.95 | 3.96 | 395 | 28.6 |
| `small`, 100,000 files | 8d5bd20 | 1 | 51.95 | 52.05 | 40.22 | 0.74 | 1.87 | 19.96 | 15.43 | 3,865 | 268 |
| | | 2 | 29.56 | 29.64 | 24.20 | 0.66 | 1.45 | 14.03 | 11.46 | 2,690 | 182 |
| | | 3 | 30.49 | 30.57 | 23.75 | 0.56 | 1.42 | 15.44 | 11.99 | 2,915 | 183 |
| `large` | 13467f42 | 1 | 6.96 | 7.09 | 6.64 | 1.68 | 1.27 | 2.40 | 2.25 | 5,335 | 552 |
| | | 2 | 4.95 | 5.03 | 4.86 | 1.39 | 1.05 | 2.06 | 1.99 | 3,771 | 278 |
| | | 3 | 5.17 | 5.26 | 4.85 | 1.37 | 1.05 | 2.17 | 2.01 | 3,726 | 294 |
| `large` | 8d5bd20 | 1 | 11.72 | 11.83 | 10.32 | 2.03 | 1.39 | 3.46 | 3.02 | 11,386 | 792 |
| | | 2 | 7.54 | 7.64 | 7.45 | 1.60 | 1.22 | 2.71 | 2.64 | 9,103 | 745 |
| | | 3 | 6.89 | 7.02 | 5.97 | 1.44 | 1.14 | 2.72 | 2.31 | 8,585 | 709 |
| `large`, 2,000 mounts | 13467f42 | 3 | 14.95 | 15.09 | 20.07 | 1.40 | 3.33 | 3.19 | 4.24 | 13,012 | 1,056 |
| `small`, 2,000 mounts | 13467f42 | 3 | 71.88 | 71.97 | 64.08 | 2.64 | 9.50 | 5.93 | 5.28 | 791 | 63.3 |

- By the medians, 100,000 small files are protected 3.3 times as fast as with 8d5bd20 and read 3.0 times as fast, with a seventh of the metadata CPU.
- `large` is faster in each round, and takes 31% less time by the medians. Its first run is slower than the last of 8d5bd20.
- **With leases the write is still slower** than without, by 12 to 26%, although the extra requests of [655](655-no-extra-requests-with-leases.md) are gone. The read is 15 to 19% faster.
- **The full `small` shows no gain over 5564f37d** in [641](641-checkpoint-runs.md), and its metadata CPU is higher: 308 to 338 µs against 247 to 301.
  Those runs had another host, and the two commits did not alternate, so neither a regression nor the gain of [680](680-where-the-cpu-time-goes.md) is established.
- With 2,000 mounts, the whole program took 93 s for `large` and 217 s for `small`.

## Library

The benchmark of 13467f42 uses deep paths and a quota, and that of 8d5bd20 does not. Cells are the three rounds.

| Burst | Commit | Durable | Protected | Stream limit | CPU of all processes | Peak memory, GB | Analyst's p99 when idle, ms | In the burst, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `small` | 13467f42 | 10.06, 7.85, 7.67 | 10.14, 7.96, 7.78 | 2.65, 2.55, 2.46 | 556, 472, 465 | 13.48, 13.56, 13.63 | 4.4, 4.3, 3.1 | 168, 121, 115 |
| | 8d5bd20 | 10.68, 8.70, 7.88 | 10.74, 8.80, 7.96 | 2.46, 2.72, 2.58 | 578, 520, 481 | 13.62, 13.82, 13.65 | 4.2, 4.0, 4.8 | 551, 391, 312 |
| `large` | 13467f42 | 3.61, 2.80, 2.70 | 3.68, 2.86, 2.79 | 1.36, 1.43, 1.36 | 24,725, 21,522, 21,030 | 12.56, 12.50, 12.56 | 7.3, 4.6, 5.0 | 136, 153, 124 |
| | 8d5bd20 | 4.07, 3.46, 3.33 | 4.17, 3.54, 3.47 | 1.82, 1.56, 1.42 | 28,615, 25,740, 25,863 | 12.54, 12.66, 12.46 | 8.7, 5.5, 5.1 | 303, 250, 217 |

13467f42 is faster in each round, but the ranges overlap.

## Noise, and what was not run

The host had other tenants. The virtual CPUs waited for the host's for 1,010, 103 and 11 s in the rounds of 8d5bd20, and for 420, 21 and 39 s in those of 13467f42.
The rounds took 288, 215 and 200 s, and 414, 360 and 663 s, on 32 cores. The waits fell from round to round, which favours the commit that ran second.

For lack of time, these were not run: the full `small` through mounts of 8d5bd20, the lone caller of 641, the library against ee1b22c, and the IO500 phases against CephFS.
