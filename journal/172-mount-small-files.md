# Small files through a mount

## Problem

G3 needs 28,800 durable and 22,000 protected files a second, G12 47,000 reads, and G7 0.6 ms of CPU for a file.
journal/170 measured 12,000, 18,000 and 1.45 ms.

## Roofline

400 threads at 28,800 files a second leave 13.9 ms for a file. A FUSE server that does nothing needs 0.07 ms of CPU, and
two mirrors at that rate are 1.9 GB/s, so neither is the limit. A file needs three durable writes in series: its name,
its blob and its commit.

What one file costs the mount, by `strace` with one thread:

| | FUSE requests | `sendmsg` without leases | with leases | `epoll_wait` without leases | with leases |
| --- | --- | --- | --- | --- | --- |
| Write | 7: two lookups, create, write, fsync, flush, release | 5.2 | 3.1 | 12.8 | 7.3 |
| Read | 7: two lookups, open, two reads, flush, release | 6.1 | 2.1 | 13.7 | 6.0 |

There is no getattr or getxattr, the flush sends nothing, and FUSE and the client share one thread. So with leases
(journal/171) the mount sends only the messages that the semantics require.

## Method

`scripts/bench-mounts build/ridge DIR "-N 2" posix_burst --files 80000`: 400 threads, 32 mounts, 16 storage servers, on an
idle 32-core virtual machine with ext4. Variants alternated. CPU is in µs for a file, for the metadata, storage and mount
processes, and for writes it runs until the files are protected.

## First session (d2253b8)

| Variant | Runs | Durable/s | CPU | Reads/s | CPU |
| --- | --- | --- | --- | --- | --- |
| `-o noleases` | 2 | 13,667 to 14,643 | 434, 268, 496 | 19,524 to 22,272 | 236, 132, 482 |
| Leases; the base of the rows below | 6 | 16,472 to 17,316 | 316, 238, 420 | 34,627 to 40,325 | 87, 105, 319 |
| Mounts under `SCHED_BATCH`. **Kept** | 2 | 17,820 to 18,131 | 309, 234, 392 | 41,567 to 43,312 | 81, 102, 278 |
| Poll /dev/fuse for 30 µs before sleeping | 2 | 16,982 to 17,238 | 309, 246, 459 | 35,416 to 38,190 | 84, 109, 383 |
| `--shards 12`, not 24 | 2 | 16,975 to 17,192 | 300, 244, 421 | 37,685 to 39,778 | 84, 106, 319 |
| `--meta-threads 2`, not 4 | 2 | 17,379 to 17,985 | 232, 236, 388 | 36,553 to 40,562 | 67, 105, 313 |
| `--meta-threads 1` | 2 | 16,352 to 16,489 | 167, 226, 357 | 35,370 to 37,977 | 61, 104, 310 |
| `--meta-threads 2 --shards 6` | 1 | 19,091 | 214, 227, 381 | 39,950 | 65, 104, 310 |
| 16 mounts | 1 | 18,626 | 295, 214, 341 | 42,825 | 82, 102, 259 |
| 8 mounts | 1 | 19,594 | 270, 176, 259 | 35,461 | 126, 99, 206 |
| 1,000 threads | 1 | 23,242 | 231, 191, 367 | 39,249 | 74, 99, 309 |
| Cluster on tmpfs (not durable) | 1 | 22,747 | 291, 292, 387 | 41,756 | 80, 96, 308 |

`SCHED_BATCH` might delay a mount on a host whose cores are all busy. With a load average above 90, one thread and both
versions running at once, the median read took 0.60, 1.74 and 0.51 ms with it, and 0.61, 1.56 and 0.67 ms without.
