# Small files through a mount

## Problem

G3 needs 28,800 durable and 22,000 protected files a second, G12 47,000 reads, and G7 0.6 ms of CPU for a file.
journal/170 measured 12,000, 18,000 and 1.45 ms.

## Roofline

400 threads at 28,800 files a second leave 13.9 ms for a file. A FUSE server that does nothing needs 0.07 ms of CPU.
Two mirrors at that rate are 1.9 GB/s, and the disk takes 2.5 to 2.8 GB/s in 4 MiB writes. A file needs three durable
writes in series: its name, its blob and its commit.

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

## First comparison (the code of d2253b8, before its rebase)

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

## Second comparison (3b60a0d)

Three runs each; CPU is the median. This machine was about 5% slower than the first.

| Variant | Durable/s | Protected/s | CPU | Reads/s | CPU |
| --- | --- | --- | --- | --- | --- |
| `-o noleases` | 13,298 to 14,783 | 12,955 to 14,334 | 440, 281, 471 | 21,628 to 22,192 | 240, 134, 451 |
| Leases, with ReadIndex for each miss | 15,879 to 17,408 | 15,399 to 16,856 | 323, 265, 409 | 38,757 to 39,792 | 85, 112, 292 |
| No ReadIndex for a valid holder (88dc921). **The default** | 15,683 to 17,803 | 15,209 to 17,201 | 327, 267, 415 | 43,014 to 44,107 | 61, 109, 285 |
| 16 mounts, `--meta-threads 2 --shards 6` | 16,953 to 19,338 | 16,333 to 18,544 | 200, 226, 310 | 44,002 to 45,874 | 42, 107, 248 |
| 8 mounts, the same cluster; the base of the next table | 18,317 to 20,998 | 17,494 to 19,856 | 176, 195, 240 | 38,120 to 38,500 | 42, 97, 193 |

These were temporary edits or settings. The host delayed the virtual CPUs during them, and their reads, which most of
them do not change, were up to 20% below the base. So they could hide a gain of that size.

| Attempt | Durable/s | Protected/s | CPU |
| --- | --- | --- | --- |
| Seal a log entry without waiting for the previous one | 16,531 to 19,845 | 15,826 to 18,899 | 201, 200, 248 |
| Submit disk I/O on the loop's thread (no `IOSQE_ASYNC`) | 16,658 to 18,881 | 15,959 to 17,994 | 185, 200, 261 |
| Pin each loop thread to a core | 17,270 to 19,816 | 15,981 to 18,269 | 164, 172, 224 |
| Reply to a create before it is durable (unsafe; bounds any asynchronous create) | 18,614 to 21,449 | 17,660 to 20,177 | 166, 202, 249 |
| Resync paused until the last close | 24,721 to 25,662 | 15,513 to 16,726 | 194, 193, 227 |

Transparent huge pages for the heap changed the CPU of a write by less than 1% (one run beside its base, busy machine).

## What limits it

G3, the small half of G12 and G7 are missed.

- **Writes.** With creates nearly free, the median `fsync` and `close` rose from 12 ms to 17 ms and throughput stayed.
  Without resync beside them they fall to 9 ms. So the queue is behind `fsync`, and resync shares it. The likely place is
  the targets: a mount writes to one at a time, and each has one synced batch in flight. That was not confirmed.
- **CPU.** The profile is flat. In a mount that reads, 55% is the kernel: `epoll_wait` with its task switch 19%, FUSE
  replies 16%, `sendmsg` 11%. Over all processes of a write, task switches are 15% and `sendmsg` 16%. The same work costs
  1.0 ms on 32 mounts and 24 shards and 0.61 ms on 8 and 6, because each wake-up and each Raft round then carries more files.
- **Reads** keep 25 cores busy, and 1,000 threads add nothing. The remaining FUSE requests could go only with the kernel's
  name cache, which breaks P2 for a paused mount, or with `FOPEN_NOFLUSH`, which breaks the release of locks on `close`.

## Wrong guesses

- The separate create round trip looked like a third of a write's time, and so like the next redesign. Removing it moved
  the wait to `fsync`.
- Threads wait for cores while others are idle, but pinning them gains no throughput.
