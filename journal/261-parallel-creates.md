# Creates in one directory, without the kernel's directory lock

## Problem

Linux holds a directory's lock across LOOKUP and CREATE. So the 8 ranks of a mount waited for one log write after another: on
22a004f and a saturated machine, the median `open` took 69 ms in a shared directory and 12 ms in private ones. `bench checkpoint
--interface mount` has the same shape, because a client's 8 threads share its directory. Serial creates also cannot share a
`sendmsg` or a wake-up.

The constraint: `open` may return only when the create is durable, and only one `O_EXCL` caller may win.

## Options

| Option | Outcome |
| --- | --- |
| Reply before the create is durable | Breaks the constraint. Measured in journal 262 |
| Reply ESTALE at once, and hold the retry's first lookup until the create is done | Rejected by reading. If the path resolves differently in the retry, a failed `open` leaves a file. A relative name has no lookup outside the lock |
| Answer the negative LOOKUP with a placeholder, and create in OPEN | Rejected by reading. FUSE does not say that a component is the last, so a missing directory would give ENOTDIR. `O_EXCL` would fail |
| Refuse CREATE with ENOSYS. The kernel then sends MKNOD under the lock, and OPEN after it | **The default** (2bee89a) |
| Give a caller a new node of the directory while the present one has a request | **`-o parallel_renames`** (ec6974b). It also covers rename and unlink. But the kernel calls `d_invalidate` on the old node, which ends inotify events and detaches mount points, and it does nothing for relative names |

## Details of the default

- MKNOD must name a node, and a file's node id is its inode id. A table of provisional ids would grow with the kernel's inode cache.
  So the client reserves runs of 1,024 ids, in the reply to an earlier create. The leader keeps a bitmap in memory, and the stored
  high-water mark already keeps a later leader from reusing them.
- The early create is always exclusive. If the name exists, or a new leader refuses the id, OPEN gives ESTALE and the kernel repeats the
  call. That second attempt waits under the lock, with the caller's true flags.
- MKNOD looks the same for `open` and for `mknod(2)`, after which no OPEN comes. So the mount reads `/proc/TID/syscall` for each
  create. That is at most 2.5% of the mount's profile. A caller that cannot be inspected waits under the lock.
- For such a caller the mount cannot know `O_EXCL`, so an existing name gives ESTALE and the kernel decides after its lookup. The first
  version gave EEXIST if the thread had ever had ESTALE before, which the race test caught on a later run. The kernel retries only once,
  so a second race in the same call still gives ESTALE.
- ENOSYS cannot be undone, and costs one more request for each file. So a mount changes over only after four creates that
  overlapped in one directory.

## Figures

`posix_burst --threads 64 --shared-directory 1`, 8 mounts, 16 servers on one disk, `-N 2`, TLS, files a second. Each pair ran back to
back. Other work disturbed every run: the host held back the virtual CPUs for up to a sixth of the time.

| Job | Serial | Parallel |
| --- | --- | --- |
| Create, saturated machine | 378 | 668 |
| Create, three runs | 1,818; 2,688; 2,783 | 4,148; 4,409; 2,438 |
| Create, busy machine | 1,750 | 2,699 |
| Create and rename, busy machine; parallel is the prototype of `parallel_renames` | 834 | 2,339 |

In the pair that shows no gain, the parallel variant's run with private directories was as slow (2,166). Relative to private
directories in the same run, one directory rose from 43 to 94% to 42 to 207%, with medians of 52% and 99%.

Later, on an idle machine, three alternating runs: 4,205 to 5,031 creates against 2,688 to 2,872 for 22a004f, and 5,032 to 5,215 with private
directories. `parallel_renames` took create and rename from 1,259-1,424 to 1,845-2,296.

With 8 ranks in a directory, `strace` counts 8.0 FUSE requests, 1.9 `epoll_wait` and 1.5 sends for a file.

`bench checkpoint --workload small --tls --interface mount --scale 0.06 --clients 100 --storage 40` on tmpfs, at b8ae971, in two alternating
rounds on a busy machine. The last two rows are the prototypes of journal 262.

| Variant | Protected, s | CPU for a file in µs: metadata | Mount | Storage |
| --- | --- | --- | --- | --- |
| Serial creates | 3.80; 9.89 | 425; 710 | 832; 1,125 | 479; 724 |
| Parallel creates | 1.91; 3.84 | 200; 293 | 522; 617 | 277; 333 |
| `create-in-commit` | 1.41; 2.05 | 119; 156 | 379; 426 | 255; 328 |
| `commit-with-blobs` | 2.60; 2.01 | 319; 234 | 766; 565 | 440; 334 |
