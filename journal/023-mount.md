# The mount: no kernel caches, and what signals may interrupt

## Problem

A mount must never serve a stale byte, size or name, also after it was paused. A paused process cannot
invalidate the kernel's caches, so every timeout is zero and files use direct I/O. What remains is to make few
round trips.

## Round trips

| Option | Outcome |
| --- | --- |
| `default_permissions` | Rejected by reasoning. With zero timeouts the kernel would add a GETATTR for each path component. The shards check permissions instead. The cost: the mount reads supplementary groups from /proc (cached for 1 s, never for root), and nobody checks the mode of a FIFO. |
| Full attributes in each lookup reply | Rejected. A directory's inode is on another shard than its name, so each component would take two round trips. The reply's attributes expire at once, so the mount fills them from a small cache. |
| READDIRPLUS | Off. Its results would expire at once. |
| FOPEN_NOFLUSH on read-only files | Rejected. It saves one request in seven, but FLUSH is how POSIX locks end. |

Counted with strace, for a 30 KB file one directory below the root:

| Sequence | FUSE requests | RPCs |
| --- | --- | --- |
| create, write, fsync, close | 7 | 5: two lookups, create, blob, commit |
| open, read, read at the end, close | 7 | 6: two lookups, open, two validations, blob |

Removing the lookups and validations would take leases.

## First figures

A POSIX load generator on 4 mounts, 16 storage servers and 3 metadata nodes. The 32-core machine was saturated
by other work (load average about 118) and the runs are short, so these are lower bounds, and no other system
was run beside them. Reads come from another mount, right after the write.

| Workload | Layout | Durable | Protected | Read |
| --- | --- | --- | --- | --- |
| 10,000 files, mean 32 KiB, 400 threads | `-N 2` | 3,960, 4,450, 3,700 files/s | 2,640, 2,960, 2,500 | 4,600, 4,280, 4,070 |
| 8,000 such files | 8+2 | 2,570, 2,920 files/s | 1,720, 2,110 | 3,150, 3,220 |
| 128 files of 3.75 MB, 32 threads | 8+2 | 640, 690 MB/s | 510, 520 | 960, 930 |

Under that load the mount process alone took 0.37 ms of CPU to write a small file and 0.40 ms to read one. Over
half is in the kernel, mostly waking the calling threads and switching tasks; no user-space function is above 2%.
One mount is one thread, so more throughput on a host takes more mounts or a loop for each core. An idle mount
has 12 MB resident, and one that wrote and read 1.5 GB peaked at 200 MB.

## mmap

Direct I/O refuses shared mappings unless FUSE_DIRECT_IO_ALLOW_MMAP is negotiated (Linux 6.6). libfuse 3.14 does
not know that flag, so the mount sets it in the INIT reply through libfuse's custom I/O hook. For older kernels
`-o page_cache` turns direct I/O off. It is not the default: each read then costs a GETATTR as well, and a change
that keeps both size and modification time goes unseen.

## Wrong guesses and bugs

- **Direct I/O does not cover sendfile, splice and copy_file_range.** A test expected them to see another client's
  save on an open descriptor, and both that it tried returned 0 bytes. The kernel clamps them to its cached size, and
  `fuse_splice_read` reads the page cache; no request reaches the mount, so it cannot be fixed here. The test was then
  narrowed, which was no fix: journal 160 has what the mount can do after all.
- **EINTR duplicated an append.** The first version answered any request with EINTR on SIGINT or SIGTERM while
  the handler ran on. Python repeats the write, and the file held the record twice. Python also takes EINTR from
  close for success, and a batch scheduler's SIGTERM would have broken the checkpoint that it asks for. Now only
  a fatal signal ends a request that changes something. The kernel reports just the first signal and not which one, so the
  mount polls the thread's pending signals in /proc.

## Races that the kernel leaves to the mount

- A rename can replace a file between LOOKUP and OPEN, and the kernel retries after ESTALE only once. The
  retry's lookup therefore keeps its file open for 2 s.
- RELEASE, which ends a flock, is sent after close returns. HDF5 closes and at once reopens with LOCK_NB. On one mount
  a lock request waits for the releases in progress; across mounts a conflict is retried once after 50 ms.
- The kernel never unlocks an open file description lock on FUSE, so RELEASE does.
