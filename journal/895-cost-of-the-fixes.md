# The cost of the bug fixes: checkpoint runs of dd35b1a8 and 7ffb4314

dd35b1a8 has the bug fixes, and 7ffb4314 is 0.5.0. Three rounds alternated on an otherwise idle 32-core AMD EPYC virtual machine, 7ffb4314 first, without a warm-up. The method is that of [821](821-checkpoint-runs.md), with TLS and the data on tmpfs.
Each round ran `small` (250,000 files) and `large` through 400 mounts, with a program outside this repository. Then it ran `ridge bench checkpoint --tls --directory /dev/shm --workload small` (500,000 files), and `large`.
All 24 bursts exited with 0, and none read a wrong byte.

Cells are the three rounds. Times are in seconds, and CPU times in µs for a file. The limit is the stream limit, plus the time on empty FUSE servers for mounts.

| Burst | Commit | Protected | Read back | Limit | Metadata CPU |
| --- | --- | --- | --- | --- | --- |
| `small`, mounts | dd35b1a8 | 15.25, 15.95, 16.22 | 13.28, 13.21, 13.33 | 3.70, 3.59, 3.69 | 284, 301, 301 |
| | 7ffb4314 | 17.89, 16.31, 18.07 | 18.52, 14.49, 16.42 | 3.40, 3.50, 3.53 | 324, 298, 343 |
| `large`, mounts | dd35b1a8 | 5.48, 5.58, 5.11 | 4.94, 4.71, 5.53 | 2.50, 2.54, 2.66 | 4,064, 4,081, 3,868 |
| | 7ffb4314 | 5.27, 5.05, 5.58 | 6.42, 4.77, 5.92 | 2.56, 2.60, 2.83 | 4,356, 4,086, 4,634 |
| `small`, library | dd35b1a8 | 7.67, 7.45, 8.16 | 4.49, 4.21, 4.64 | 2.38, 2.28, 2.55 | 91, 89, 95 |
| | 7ffb4314 | 8.23, 7.67, 8.86 | 4.26, 4.01, 4.24 | 2.47, 2.48, 2.52 | 104, 100, 112 |
| `large`, library | dd35b1a8 | 3.02, 2.87, 2.92 | 2.68, 2.58, 2.76 | 1.46, 1.39, 1.52 | 1,969, 1,805, 1,806 |
| | 7ffb4314 | 3.06, 2.91, 3.31 | 2.82, 2.53, 3.07 | 1.49, 1.43, 1.64 | 2,013, 1,817, 2,185 |

## Against 7ffb4314

Percentages compare medians. The difference includes all changes since 0.5.0, so also the speed work.

- Through mounts, `small` takes 11% less time until it is protected and 19% less to read. The ranges do not overlap. Those of all other writes and reads do.
- Metadata CPU is 12% lower for the library's `small`, and 7% lower for `large` through mounts, whose ranges almost touch. The other two overlap.
- **The library's `small` needs 3% more peak memory:** 13.97, 14.01 and 14.02 GB against 13.66, 13.57 and 13.68. 821 has the same for 5d4209b6.
- **The library's read of `small` is 6% slower,** and slower in each round, though the ranges overlap. The write of `large` through mounts is 4% slower, within the noise.

## Against 5d4209b6

Its medians are from 821. **The two commits did not alternate,** so a cost of a few percent would not show. Cells are dd35b1a8, then 5d4209b6.

| Burst | Protected | Read back | Metadata CPU |
| --- | --- | --- | --- |
| `small`, mounts | 15.95, 15.94 | 13.28, 13.34 | 301, 299 |
| `large`, mounts | 5.48, 5.55 | 4.94, 5.02 | 4,064, 4,028 |
| `small`, library | 7.67, 7.62 | 4.49, not in 821 | 91, 89 |
| `large`, library | 2.92, 2.94 | 2.68, not in 821 | 1,806, 1,739 |

**No cost of the fixes shows beyond the noise.** The times differ by less than 2%. Only the metadata CPU of the library's `large` is outside the earlier range, with a median 4% higher, but that of the unchanged 7ffb4314 is 8% higher than in 821.

## Noise, and what was not run

The host had other tenants. The virtual CPUs waited for the host's for 7, 7 and 16 s in the rounds of dd35b1a8, and for 10, 6 and 40 s in those of 7ffb4314.

Not run: leases, the lone caller, the metadata phases, and anything on disks.
