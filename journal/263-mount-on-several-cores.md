# One mount on several cores, and FUSE over io_uring

## Problem and roofline

G18 asks one mount to write and read large files at the rate of the stream probe with 4 streams: 3.1 to 4.3 GB/s in the runs below.
22a004f with TLS reached 0.7 and 1.0 GB/s, with its one thread saturated. TLS, checksums and parity already use `run_bulk_work`. That
left the copies to and from /dev/fuse, and the wake-ups of the pool: with them, wake-ups were a third of the loop's profile.

## Changes

- A request's size is unknown until it is read. So the mount reads on up to four pool threads while the last 32 requests include large
  writes of two threads. A lone writer waits for each copy, and would only pay two more wake-ups. Replies to direct reads follow the
  same rule. Replies that fill the page cache stay on the loop, because they must not pass a recall.
- A pool thread polls for 100 µs before it sleeps. The pool starts only in a busy process, so a light mount still has one thread.

## Figures

One mount, 16 storage servers on tmpfs, 8+2, TLS, `posix_burst` with blocks of 1 MiB, on an idle 32-core virtual machine. MB/s, in three
alternating runs. Each pair of rows is one commit.

| 16 threads, files of 3.75 MB | Write | Read | Cores of the mount, writing; reading |
| --- | --- | --- | --- |
| 22a004f with TLS | 658 to 746 | 874 to 1,010 | 1.0; 1.0 |
| FUSE copies on the loop | 1,873 to 1,920 | 1,414 to 1,495 | 4.3; 1.9 |
| FUSE copies on the pool | 2,072 to 2,127 | 1,853 to 1,918 | 5.2; 2.7 |
| No polling | 2,052 to 2,184 | 1,682 to 1,850 | 5.2; 3.1 |
| Polling. **Kept** | 2,260 to 2,428 | 1,886 to 2,261 | 6.2; 4.2 |

With 4 threads and files of 800 MB, polling took writes from 2,021-2,070 to 2,157-2,336 and reads from 2,842-2,922 to 3,114-3,224. Only the
mount polled in these runs. Storage servers use the same pool, and their gain was not measured.

G18 is missed for mounts. With 16 threads the loop is still 70 to 90% busy. A writer also does more than the probe: it copies from FUSE,
encodes parity and sends 1.25 bytes for each byte. One thread with one file reaches 0.9 GB/s writing and 0.8 reading on a disturbed
machine, because the kernel sends its requests one at a time, and splits an unaligned 1 MiB buffer in two.

Writes below 896 KiB are still copied a second time. Shrinking the request buffer with `realloc` would avoid that, but each freed tail is
too small for the next buffer. It was not tried.

## FUSE over io_uring: no gain

The prototype is `ring_transport.h` in b8ae971, removed in a21ff3c. libfuse 3.14 has no support, so it rebuilds each request for
`fuse_session_process_buf`. One ring on the loop serves the queues of all CPUs, with 8 entries each. `fuse.enable_uring` was on for this run only.

| 4 mounts, 32 threads, small files, a saturated machine, three alternating runs | /dev/fuse | io_uring |
| --- | --- | --- |
| CPU of the mount for a write, µs | 823 to 827 | 883 to 925 |
| For a read | 360 to 408 | 463 to 547 |
| Peak memory of a mount, MB | 35 to 36 | 58 to 61 |

It replaces two system calls with one, but the cost of a request is its wake-ups. The kernel's gain comes from a server thread on each
CPU, and the client's state lives on one. Each entry also has its own buffer, so requests touch cold memory.

## The profile of a small file

In `bench checkpoint --workload small --tls --interface mount`, a mount spends 19% in replies, mostly waking the caller, 11% in `sendto`, 6% in
`epoll_wait` and 5% reading requests. No function of ours is above 1%. The remaining FUSE requests are one lookup for each path component, and
those that the semantics need. Only the kernel's name cache could remove the lookups, and a paused mount could not invalidate it.
