# Release runs: checkpoint bursts of 095910cc and 7ffb4314

095910cc precedes 0.6.0 only by the last small fixes, and 7ffb4314 is 0.5.0. Three rounds alternated on an otherwise idle 32-core AMD EPYC virtual machine, 7ffb4314 first, without a warm-up.
[The manual](../docs/performance.md#checkpoint-bursts) has the method. Each round ran `small` (250,000 files) and `large` through 400 mounts, and then the library's `small` (500,000 files) and `large`.
The rounds of 095910cc ended with `small` through mounts with `-o leases`. All 27 bursts exited with 0, none read a wrong byte, and none is left out here.

Cells are the three rounds. Times are in seconds, and CPU times in µs for a file.

## 400 mounts

| Burst | Commit | Durable | Protected | Read back | Stream limit | Empty FUSE servers | Metadata CPU | Its busiest thread |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `small` | 095910cc | 15.48, 16.05, 15.92 | 15.57, 16.14, 16.01 | 12.73, 13.79, 12.86 | 1.26, 1.39, 1.34 | 2.16, 2.34, 2.17 | 290, 302, 304 | 21.9, 23.4, 23.9 |
| | 7ffb4314 | 16.06, 17.79, 16.78 | 16.15, 17.89, 16.87 | 16.29, 15.35, 14.33 | 1.14, 1.30, 1.31 | 2.11, 2.26, 2.21 | 291, 323, 324 | 21.3, 27.3, 26.0 |
| `small`, `-o leases` | 095910cc | 18.67, 18.44, 17.98 | 18.76, 18.54, 18.07 | 13.48, 13.49, 12.08 | 1.31, 1.27, 1.23 | 2.24, 2.17, 2.27 | 391, 387, 374 | 25.8, 29.4, 28.4 |
| `large` | 095910cc | 5.47, 5.34, 5.22 | 5.56, 5.44, 5.32 | 4.86, 4.96, 4.90 | 1.38, 1.45, 1.45 | 1.04, 1.17, 1.18 | 3,847, 4,061, 3,913 | 290, 315, 316 |
| | 7ffb4314 | 4.88, 5.77, 5.26 | 4.95, 5.87, 5.34 | 6.72, 6.02, 5.19 | 1.32, 1.64, 1.46 | 1.02, 1.25, 1.12 | 4,164, 4,983, 4,540 | 298, 392, 315 |

## Library

| Burst | Commit | Durable | Protected | Read back | Stream limit | CPU of all processes | Metadata CPU | Peak memory, GB | Analyst's p99 when idle, ms | In the burst, ms | Its median in the burst, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `small` | 095910cc | 7.51, 7.93, 7.50 | 7.61, 8.03, 7.59 | 4.63, 4.75, 4.23 | 2.47, 2.49, 2.32 | 460, 485, 459 | 89, 93, 91 | 14.14, 14.02, 14.11 | 3.6, 4.1, 3.7 | 111, 127, 106 | 23, 23, 26 |
| | 7ffb4314 | 8.03, 8.56, 8.16 | 8.12, 8.67, 8.26 | 4.16, 4.84, 4.16 | 2.37, 2.56, 2.31 | 484, 515, 501 | 104, 109, 107 | 13.69, 13.63, 13.71 | 4.5, 4.2, 4.3 | 113, 122, 132 | 24, 26, 28 |
| `large` | 095910cc | 3.16, 2.87, 2.64 | 3.24, 2.95, 2.78 | 3.04, 2.90, 2.56 | 1.49, 1.41, 1.37 | 23,689, 22,124, 20,440 | 2,018, 1,866, 1,714 | 12.66, 12.61, 12.45 | 5.4, 4.8, 3.8 | 143, 112, 186 | 29, 27, 25 |
| | 7ffb4314 | 2.93, 3.28, 2.82 | 3.05, 3.37, 2.92 | 2.68, 3.07, 2.74 | 1.44, 1.63, 1.46 | 22,589, 24,596, 21,932 | 2,022, 2,267, 1,897 | 12.59, 12.70, 12.72 | 6.0, 5.8, 4.4 | 162, 183, 187 | 35, 41, 38 |

## Against 7ffb4314

Percentages compare medians. The difference includes all changes since 0.5.0, so also the speed work.

- `small` is protected in 5% less time through mounts, and in 8% less through the library. The ranges almost touch, and both gains are smaller than or close to the spread of the runs of 7ffb4314.
- `large` is protected in 2% more time through mounts, and in 3% less through the library. The ranges overlap.
- Reads through mounts take 16% less time for `small` and 19% less for `large`. The ranges do not overlap.
- **The library's reads are slower:** `small` by 11% and `large` by 6%. The ranges overlap, but [895](895-cost-of-the-fixes.md) also has a slower read of `small`, by 6%. The cause was not examined.
- **The library's `small` needs 3% more peak memory,** as in 895.

## What the fixes cost

The medians of dd35b1a8 are from 895, and those of 5d4209b6 from [821](821-checkpoint-runs.md). **These commits did not alternate,** so a cost of a few percent would not show.
Cells are 095910cc, dd35b1a8 and 5d4209b6.

| Burst | Protected | Read back | Metadata CPU |
| --- | --- | --- | --- |
| `small`, mounts | 16.01, 15.95, 15.94 | 12.86, 13.28, 13.34 | 302, 301, 299 |
| The same with `-o leases` | 18.54, not run, 18.56 | 13.48, not run, 12.56 | 387, not run, 391 |
| `large`, mounts | 5.44, 5.48, 5.55 | 4.90, 4.94, 5.02 | 3,913, 4,064, 4,028 |
| `small`, library | 7.61, 7.67, 7.62 | 4.63, 4.49, not in 821 | 91, 91, 89 |
| `large`, library | 2.95, 2.92, 2.94 | 2.90, 2.68, not in 821 | 1,866, 1,806, 1,739 |

**No cost of the fixes shows in the time to protected,** whose medians differ by at most 2%. The read with leases and the library's read of `large` are 7 and 8% slower, with overlapping ranges.
The peak memory of the library's `small` is 14.11, 14.01 and 13.99 GB.

## Noise, and what was not run

The host had other tenants. The virtual CPUs waited for the host's for 21, 17 and 9 s in the rounds of 095910cc, and for 6, 49 and 6 s in those of 7ffb4314. The second round of 7ffb4314 has its slowest write of every burst.

Not run: leases on 7ffb4314, the lone caller, the metadata phases, separate machines, and anything on disks.
