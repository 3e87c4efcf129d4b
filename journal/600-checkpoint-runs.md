# Checkpoint runs of bd50131b and 8d5bd20

[The manual](../docs/performance.md#checkpoint-bursts) has the method, and [695](695-checkpoint-runs.md) has later runs. Rounds alternated, 8d5bd20 first. Each ran `large` through mounts,
the library's `large` and `small`, and then `small` through mounts. Times are in seconds, and CPU times in µs for a file.

## Mounts

| Burst | Commit | Round | Durable | Protected | Read back | Stream limit | Empty FUSE servers | Metadata CPU | Its busiest thread |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `small` | bd50131b | 1 | 40.68 | 40.76 | 40.17 | 2.31 | 3.71 | 414.39 | 30.97 |
| | | 2 | 47.40 | 47.50 | 45.79 | 2.46 | 3.95 | 491.34 | 35.60 |
| | | 3 | 46.26 | 46.37 | 46.81 | 2.72 | 4.62 | 469.53 | 35.28 |
| `large` | bd50131b | 1 | 5.74 | 5.85 | 5.79 | 1.52 | 1.13 | 5,296 | 483 |
| | | 2 | 5.94 | 6.04 | 6.51 | 1.61 | 1.20 | 5,251 | 398 |
| | | 3 | 5.43 | 5.54 | 5.19 | 1.43 | 1.14 | 5,076 | 453 |
| `large` | 8d5bd20 | 1 | 11.76 | 11.86 | 13.06 | 1.55 | 1.28 | 11,174 | 1,032 |
| | | 2 | 6.81 | 6.94 | 6.24 | 1.36 | 1.17 | 8,362 | 698 |
| | | 3 | 6.74 | 6.90 | 6.27 | 1.51 | 1.17 | 8,228 | 630 |

`small` on 8d5bd20 ran only in round 1, to save time. My timeout of 290 s for the whole program ended it without a result, so these runs give no speed-up for it.
An earlier, separate run of 8d5bd20 took 25 times the limit until protected and 22 times to read back, with 1,830 µs of metadata CPU and 114 µs on the busiest thread.

## Library

The benchmark of bd50131b uses deep paths and a quota, and that of 8d5bd20 does not. No run had a wrong read.

| Burst | Commit | Durable | Protected | Stream limit | CPU of all processes | Peak memory, GB |
| --- | --- | --- | --- | --- | --- | --- |
| `small` | bd50131b | 8.16, 8.26, 8.06 | 8.22, 8.36, 8.16 | 2.38, 2.18, 2.44 | 483, 493, 481 | 13.78, 13.75, 13.79 |
| | 8d5bd20 | 8.87, 8.64, 8.17 | 8.92, 8.74, 8.28 | 2.51, 2.62, 2.49 | 518, 525, 498 | 13.80, 13.76, 13.78 |
| `large` | bd50131b | 3.16, 3.11, 3.31 | 3.27, 3.19, 3.39 | 1.52, 1.39, 1.48 | 23,782, 23,428, 24,677 | 12.52, 12.48, 12.35 |
| | 8d5bd20 | 3.57, 3.40, 3.16 | 3.64, 3.46, 3.30 | 1.56, 1.43, 1.40 | 26,293, 26,163, 24,392 | 12.55, 12.67, 12.66 |

The ranges of the two commits overlap, so these runs show no gain for the library.

## Noise

The host had other tenants. The virtual CPUs waited for the host's for 1,117, 11 and 7 s in the rounds of 8d5bd20, and for 63, 181 and 183 s in those of bd50131b.
The rounds took 456, 128 and 126 s, and 259, 273 and 272 s, on 32 cores.
