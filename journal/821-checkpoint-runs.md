# Checkpoint runs of 5d4209b6 and 7ffb4314

The raw runs of [the manual's figures](../docs/performance.md#checkpoint-bursts), which has the method. 7ffb4314 is 0.5.0. Rounds alternated on an otherwise idle host with 32 cores, 7ffb4314 first, without a warm-up.
Each ran `small`, `large` and `small` with leases through mounts, then the lone caller, the metadata phases, and the library's `small` and `large`. Every run completed, and none read a wrong byte.
Times are in seconds, and CPU times in µs for a file.

## 400 mounts

`small` has 250,000 files, half as many as in [695](695-checkpoint-runs.md).

| Burst | Commit | Round | Durable | Protected | Read back | Stream limit | Empty FUSE servers | Protected over limit | Read over limit | Metadata CPU | Its busiest thread |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `small` | 5d4209b6 | 1 | 14.98 | 15.07 | 13.34 | 1.21 | 2.18 | 4.45 | 3.94 | 279 | 19.3 |
| | | 2 | 25.17 | 25.26 | 22.60 | 1.35 | 2.47 | 6.61 | 5.91 | 453 | 36.1 |
| | | 3 | 15.84 | 15.94 | 13.11 | 1.35 | 2.39 | 4.26 | 3.51 | 299 | 22.6 |
| | 7ffb4314 | 1 | 19.10 | 19.20 | 19.54 | 1.28 | 2.30 | 5.36 | 5.45 | 352 | 28.7 |
| | | 2 | 17.81 | 17.91 | 15.38 | 1.31 | 2.27 | 5.01 | 4.30 | 330 | 26.3 |
| | | 3 | 17.08 | 17.18 | 14.33 | 1.31 | 2.30 | 4.76 | 3.97 | 324 | 25.7 |
| `small`, `-o leases` | 5d4209b6 | 1 | 17.81 | 17.89 | 12.56 | 1.34 | 2.31 | 4.91 | 3.45 | 370 | 27.5 |
| | | 2 | 18.99 | 19.08 | 13.00 | 1.34 | 2.52 | 4.94 | 3.37 | 395 | 27.1 |
| | | 3 | 18.47 | 18.56 | 12.25 | 1.20 | 2.22 | 5.42 | 3.58 | 391 | 24.7 |
| | 7ffb4314 | 1 | 21.15 | 21.24 | 12.72 | 1.25 | 2.20 | 6.16 | 3.69 | 441 | 37.4 |
| | | 2 | 19.57 | 19.69 | 12.52 | 1.28 | 2.68 | 4.97 | 3.16 | 427 | 33.8 |
| | | 3 | 18.66 | 18.75 | 11.65 | 1.31 | 2.39 | 5.07 | 3.15 | 406 | 28.3 |
| `large` | 5d4209b6 | 1 | 5.74 | 5.82 | 5.20 | 1.48 | 1.11 | 2.25 | 2.01 | 4,298 | 362 |
| | | 2 | 5.47 | 5.55 | 5.02 | 1.53 | 1.09 | 2.12 | 1.91 | 3,814 | 347 |
| | | 3 | 5.31 | 5.40 | 4.84 | 1.42 | 1.09 | 2.15 | 1.93 | 4,028 | 365 |
| | 7ffb4314 | 1 | 5.23 | 5.35 | 6.78 | 1.48 | 1.10 | 2.07 | 2.63 | 4,232 | 317 |
| | | 2 | 5.69 | 5.79 | 5.28 | 1.49 | 1.26 | 2.10 | 1.92 | 5,058 | 474 |
| | | 3 | 5.15 | 5.25 | 5.48 | 1.48 | 1.16 | 1.99 | 2.08 | 4,383 | 315 |

- By the medians, `small` takes 11% less time until it is protected, 13% less to read, and 9% less metadata CPU. **Its second run is the slowest of all six.** That round had the most [noise](#noise-and-what-was-not-run), which is the probable cause.
- **The write of `large` is 4% slower** by the medians, and further from its limit in each round. The times' ranges overlap. Its read is 8% faster.
- **With leases the write is still slower** than without: by 19 and 16% in rounds 1 and 3. It takes 6% less time than with 7ffb4314, and the read takes the same.

## The latest speed work, and link-time optimization

52723454 precedes the changes of [805](805-walk-steps-without-handlers.md) to [811](811-overwrites-in-the-buffer.md). It ran `small` earlier, on a host of the same type, and alternated with a build of itself with `-flto=thin -fno-plt`.

| Build | Protected | Read back | Limit | Metadata CPU |
| --- | --- | --- | --- | --- |
| 52723454 | 16.21, 15.42, 15.89 | 15.65, 13.54, 13.64 | 3.36, 3.38, 3.25 | 304, 295, 313 |
| With `-flto=thin -fno-plt` | 15.23, 15.60, 15.11 | 12.75, 12.87, 12.93 | | |

**5d4209b6 shows no gain over 52723454 here:** the medians are 15.94 and 15.89 s, and 299 and 304 µs. The two did not alternate, so a few percent would not show.
The gain over 0.5.0 is therefore probably from earlier changes. Those of 805 to 811 aim at separate machines, whose mounts have idle CPUs and whose stores compact.

**Link-time optimization was not kept.** It gained 4% for the write and 6% for the read. Each test program would have to be linked that way, or the code compiled twice, and CI takes 22 of its 25 minutes. That cost was not measured.

## Library

Cells are the three rounds.

| Burst | Commit | Durable | Protected | Stream limit | CPU of all processes | Metadata CPU | Peak memory, GB | Analyst's p99 when idle, ms | In the burst, ms | Its median in the burst, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `small` | 5d4209b6 | 7.94, 7.56, 7.27 | 8.02, 7.62, 7.35 | 2.44, 2.49, 2.35 | 479, 461, 450 | 93, 89, 87 | 13.99, 13.87, 14.04 | 4.5, 4.6, 3.9 | 130, 119, 109 | 25, 25, 23 |
| | 7ffb4314 | 8.11, 8.19, 7.45 | 8.20, 8.32, 7.50 | 2.44, 3.11, 2.29 | 493, 492, 455 | 103, 104, 96 | 13.66, 13.75, 13.68 | 4.1, 4.4, 4.1 | 116, 130, 115 | 23, 24, 23 |
| `large` | 5d4209b6 | 2.86, 2.83, 2.84 | 2.95, 2.94, 2.91 | 1.51, 1.45, 1.46 | 21,708, 21,608, 21,955 | 1,734, 1,739, 1,804 | 12.66, 12.54, 12.70 | 6.1, 4.7, 4.1 | 148, 168, 131 | 31, 25, 27 |
| | 7ffb4314 | 3.04, 2.89, 2.72 | 3.11, 2.99, 2.79 | 1.54, 1.57, 1.38 | 23,189, 22,066, 20,986 | 2,015, 1,870, 1,765 | 12.72, 12.64, 12.65 | 6.1, 5.8, 4.3 | 185, 137, 168 | 40, 34, 37 |

The ranges of the times and of the analyst's p99 overlap. `small` takes 14% less metadata CPU, and **2% more memory**.

## A lone caller

The method is that of [641](641-checkpoint-runs.md#a-lone-caller): the spinning processes compete with the servers too. Cells are the three rounds, in ms.

| Host | Call | Commit | Calls | Median | p99 | Mean |
| --- | --- | --- | --- | --- | --- | --- |
| Idle | Create | 5d4209b6 | 1,598, 1,522, 1,608 | 1.66, 1.78, 1.64 | 3.99, 3.89, 3.92 | 1.88, 1.97, 1.86 |
| | | 7ffb4314 | 1,572, 1,552, 1,430 | 1.70, 1.73, 1.92 | 4.11, 3.90, 4.00 | 1.91, 1.93, 2.10 |
| | `stat` | 5d4209b6 | 2,379, 2,371, 2,407 | 0.72, 0.73, 0.72 | 1.95, 1.93, 1.91 | 0.84, 0.84, 0.83 |
| | | 7ffb4314 | 2,276, 2,195, 2,255 | 0.77, 0.79, 0.78 | 2.03, 2.03, 1.95 | 0.88, 0.91, 0.89 |
| Spinning | Create | 5d4209b6 | 920, 889, 886 | 2.01, 2.29, 2.25 | 10.5, 10.8, 10.8 | 3.26, 3.37, 3.39 |
| | | 7ffb4314 | 75, 146, 117 | 20.0, 16.0, 12.0 | 124, 100, 100 | 40.3, 20.6, 25.8 |
| | `stat` | 5d4209b6 | 933, 1,218, 711 | 1.20, 0.79, 1.38 | 8.49, 7.76, 9.84 | 2.14, 1.64, 2.81 |
| | | 7ffb4314 | 139, 379, 326 | 8.00, 4.00, 0.76 | 80.0, 76.0, 80.0 | 14.4, 5.29, 6.22 |

Beside spinning processes a create takes 1.7 to 1.8 times as long as idle, by the mean, instead of 11 to 21 times. [681](681-lone-calls-on-busy-hosts.md) has the cause. The p99 of `stat` is still 4 to 5 times idle.

## Metadata phases

**These are not the IO500 phases.** IOR and mdtest were not available on that host, and CephFS did not run, so H4 stays unmeasured. Eight Python processes on 4 mounts imitate mdtest on the lone caller's cluster, with 500 files each.
"Easy" is empty files in a directory for each process, and "hard" is files of 3,901 bytes in one directory. Each later phase uses another mount than the create.
The last two rows are the bursts' generator with 8 threads, files of 3,901 bytes and no `fsync`. A phase lasts 0.2 to 2.4 s. Cells are files a second in the three rounds.

| Phase | 5d4209b6 | 7ffb4314 | 5d4209b6, `-o leases` | 7ffb4314, `-o leases` |
| --- | --- | --- | --- | --- |
| Easy create | 3,476, 3,435, 3,674 | 3,508, 3,332, 3,479 | 5,110, 5,256, 4,826 | 5,431, 4,945, 5,125 |
| Easy `stat` | 4,881, 4,285, 4,840 | 4,783, 4,258, 4,416 | 13,323, 13,515, 14,239 | 13,683, 16,847, 14,649 |
| Easy delete | 3,984, 3,636, 4,038 | 3,846, 3,591, 3,753 | 6,370, 6,025, 6,320 | 6,305, 6,218, 6,495 |
| Hard create | 1,916, 1,692, 1,868 | 1,827, 1,705, 1,744 | 2,008, 1,904, 1,907 | 1,949, 1,895, 2,094 |
| Hard `stat` | 4,106, 3,882, 4,114 | 4,258, 3,759, 3,906 | 5,405, 4,545, 5,034 | 5,225, 5,073, 5,320 |
| Hard read | 2,650, 2,377, 2,620 | 2,650, 2,430, 2,495 | 3,914, 3,638, 4,064 | 4,054, 3,930, 4,361 |
| Hard delete | 2,670, 2,488, 2,711 | 2,703, 2,538, 2,649 | 2,399, 2,262, 2,347 | 2,593, 2,268, 2,712 |
| Write, in a directory for each thread | 2,138, 1,953, 2,031 | 2,080, 1,974, 2,084 | 2,385, 2,189, 2,461 | 2,520, 2,347, 2,629 |
| Its read | 2,582, 2,534, 2,585 | 2,514, 2,568, 2,598 | 8,326, 9,502, 9,310 | 9,496, 9,556, 9,822 |

All ranges overlap. **With leases, five phases are slower in each round,** by 3 to 9% of the median: easy `stat`, hard read, hard delete, and the last two.

## Noise, and what was not run

The host had other tenants. The virtual CPUs waited for the host's for 26, 363 and 22 s in the rounds of 5d4209b6, and for 38, 54 and 12 s in those of 7ffb4314. The rounds took 277, 302 and 275 s, and 300, 293 and 279 s.

Not run: 2,000 mounts on one host (H6), the 500,000 small files through mounts, and anything on disks.
