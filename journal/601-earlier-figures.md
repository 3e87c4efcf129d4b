# Figures of 0.3.0 and 0.4.0

These were measured on 0.3.0 or the commits named, with TLS, without a quota, and with shorter paths than [today's benchmark](../docs/performance.md).
Mounts and libraries had leases on, which is no longer the default. Figures are the range of three alternating runs. "Now" is the commit that its section names.
The earlier versions are commit 22a004f (release 0.1.0) with the benchmark of 7453922, and ee1b22c with TLS turned on for loopback.

## 0.4.0 and 0.3.0

Seconds to protected with `--tls --directory /dev/shm --scale 0.25`, on an idle 32-core AMD EPYC virtual machine, without a warm-up run.
Each range is of three runs that alternated with 0.3.0. Commit 8b4a231 has all fixes of 0.4.0, and 6e9d885 has most.
The fixes make small files through mounts about four times as slow. Reading them back takes 15.0 to 17.2 s instead of 2.7 to 4.6 s.
These bursts share no file. The [changelog](../CHANGELOG.md#040) has the cost of small writes to a shared one.

| Burst | Interface | Commit | Its time | 6b000c6 (0.3.0) |
| --- | --- | --- | --- | --- |
| `large` at scale 1 | Library | 6e9d885 | 3.2 to 3.3 | 3.1 to 5.9 |
| `large` | Library | 8b4a231 | 0.81 to 0.85 | 0.77 to 1.24 |
| `small` | Library | 8b4a231 | 1.90 to 1.95 | 1.85 to 2.12 |
| `large` | Mounts | 8b4a231 | 1.16 to 1.24 | 0.90 to 1.06 |
| `small` | Mounts | 8b4a231 | 20.8 to 23.4 | 4.8 to 6.1 |

## 1,000 processes in memory

Commit 9f75bbd on an idle 32-core AMD EPYC virtual machine. Each burst is the first after a start. The slowest library runs came first, without
a warm-up. Most runs of 22a004f failed on that machine, so its library figures are from another machine of that type.

| Measure | `large` | 22a004f | `small` | 22a004f |
| --- | --- | --- | --- | --- |
| Protected, s | **3.4, 3.6, 6.1** | 18.2 to 24.4 | **7.7, 8.2, 10.2** | 11.9 to 15.7 |
| Through 400 mounts, s | **4.0 to 4.3** | 22.0 (one run) | **22.5 to 22.7** | 49.4 (one run) |
| Stream limit, s | 1.4 to 1.6 | 1.3 | 2.4 to 2.6 | 2.2 to 2.5 |
| CPU for a file, ms | 25 to 46 | 144 to 192 | 0.46 to 0.62 | 0.72 to 0.96 |
| Connections opened | 3,800 to 6,200 | 63,000 | 8,100 to 10,000 | 15,200 to 16,400 |
| Network bytes for a byte | 1.26 | 2.2 | 2.10 | 2.13 |
| Peak memory, GiB | 11.6 to 11.7 | 16.5 to 17.3 | 12.5 to 12.6 | 14.8 to 15.0 |

## Other layouts, and one disk

Seconds to protected at `--scale 0.25`, with commit ff6ab01. Each row had its own idle 8-core virtual machine, after one warm-up run.
The machines' speeds differ, so compare only within a row.

| Set-up | Burst | Now | 22a004f | ee1b22c |
| --- | --- | --- | --- | --- |
| Memory | `large`, 8+2 | 3.8 to 4.4 | 25.6 to 26.9 | 12.1 to 12.7 |
| | The same: a first burst; one after 150 idle seconds | 2.6 to 5.2; 6.1 to 7.1 | | |
| | `large`, two mirrors | 6.2 to 7.3 | 30.1 to 32.1 | 11.6 to 13.1 |
| | `small`, two mirrors | 8.3 to 10.0 | 15.9 to 18.2 | 12.1 to 16.2 |
| | `small`, 8+2 | 8.2 to 10.9 | 25.3 to 32.4 | 20.5 to 25.6 |
| | `shared`, commit d847dc1 | 3.2 to 4.2 | 21.1 to 21.5 | |
| | `rewrite`, scale 0.15, commit d847dc1 | 5.1 to 6.2 | 13.6 to 14.0 | |
| Disk | `large`, 8+2 | 3.8 to 4.4 | 22.4 to 24.0 | 9.3 to 11.3 |
| | `large`, two mirrors | 3.5 to 5.5 | 15.0 to 15.4 | 9.2 to 10.0 |
| | `small`, two mirrors | 7.1 to 8.9 | 14.6 to 16.9 | 14.0 to 14.7 |
| | `small`, 8+2 | 9.1 to 10.8 | 30.2 to 36.5 | 22.3 to 25.7 |

## Goals

Most goals are not met. The last column links to the profile and the attempts.

| # | What is measured | Goal | Measured | Met | Journal |
| --- | --- | --- | --- | --- | --- |
| G16 | Protected in memory, as a multiple of the stream limit | 2 | `large` 2.3 to 3.9; `small` 3.1 to 4.0 | No | [364](364-small-file-cpu.md) |
| G17 | The same through mounts | `large` 3; `small` 5 | 2.7 to 3.1; 8.5 to 8.8 | `large`, in two runs | [332](332-batched-steps.md) |
| G18 | One server or one mount, against four bare streams | Equal | A server writes 4.6 to 4.9 GB/s against 4.4 to 4.6; a mount at most 2.5 | Server | [364](364-small-file-cpu.md) |
| G19 | [netCDF, NCO and Fortran jobs; tree walks](../docs/interface-performance.md#programs-on-a-mount), speed-up over 22a004f | 10; 5 | 3.2 to 13; 1.2 to 4.4 | Four of nine jobs | [341](341-fuse-round-trips.md) |
| G20 | [A few ranks on each mount](../docs/interface-performance.md#checkpoints-through-mounts), speed-up over 22a004f | 3 | 1.2 to 2.1 | No | [333](333-exclusive-directory-leases.md) |
| G1 | Protected on 12 capped disks, as a multiple of their time | 1.1 | `large` 1.05 to 1.08, but 1.13 to 1.18 on 16; `small` 1.10 to 1.15 | No | [213](213-write-sets.md) |
| G2 | Durable, as a multiple of their time for the logical bytes | 1.3 | `large` 1.31 to 1.33; `small` 1.32 to 1.34 | No | [231](231-writer-resync.md) |
| G3 | Small files a second through mounts, protected | 22,000 | 12,200 to 12,600 | No | [332](332-batched-steps.md) |
| G4 | The same with 4+2; large files | 18,000; 80% of the disk | 10,500 to 12,200; 1.5 to 1.9 GB/s, [less than 22a004f](302-final-runs.md) | No | [332](332-batched-steps.md) |
| G5 | `rewrite` and `shared`, relative to a create burst | 1.3 | 1.4 to 1.6; 1.2 to 1.5 | No | [240](240-patches-with-redundancy.md) |
| | The [20th burst](../docs/scaling.md#twenty-bursts-with-faults) of `steady` at 80% full | 1.3 | 0.7 to 2 in memory, without ENOSPC | No | |
| G6 | Creates a second; in one directory | 1,000,000; 500,000 | 494,000 to 666,000; 303,000 to 352,000. Deletions: 504,000 to 650,000 | No | [322](322-creates-deletions-and-splits.md) |
| G7 | CPU for a small file; through a mount, ms | 0.3; 0.75 | 0.46 to 0.62; 1.3 | No | [364](364-small-file-cpu.md) |
| G8 | The analysts' p99 in a capped burst, relative to idle | 2 | `small` 1.0 to 2.2; `large` 1.0 to 2.5 | No | [302](302-final-runs.md) |
| G9 | Longest wait when a server fails at peak, s | 1 | A write 0.97 and a read 0.27 on 32 servers; a write 6.0 on 16 almost full ones | Partly | [351](351-slow-disks-at-peak.md) |
| G10 | Split of 40,000 files, s | 1 | 1.5 to 2.1 on a busy machine | No | [322](322-creates-deletions-and-splits.md) |
| G11 | Resync's bytes for each changed byte | 16 | 4.4 to 8.9 | Yes | [240](240-patches-with-redundancy.md) |
| G12 | Small reads a second through mounts | 63,000 | 29,800 to 44,700 | No | [342](342-prefetching-files.md) |
| G13 | Bursts and repair as servers are added | 90% of linear | From 16 to 256 servers: bursts 92% or more; repair 50% | Bursts | [301](301-repair-width.md) |
| G14 | Memory of 1,000 processes, GiB | 10 | 12 to 13; up to 15 with mounts | No | [364](364-small-file-cpu.md) |
| G15 | A store of 50 million files, relative to an empty one | 1.3 | Bursts 0.92 to 1.31; lookups 0.87 to 1.10, their p99 up to 1.59 | Partly | [323](323-fifty-million-files.md) |

| Goal | Command |
| --- | --- |
| G6 | `--workload metadata --storage 16`, and `--single-directory` |
| G10, G11 | `scripts/interfaces/time_mirror_jobs.py DIR split`, and `small-change --policy='--ec 8+2'` |
| G12 | `scripts/bench-mounts build/ridge DIR "-N 2" posix_burst --files 80000` |
| G15 | That of G6, with `--preload COUNT` |

Immediate sync and two mirrors that both have parity are not measured.
