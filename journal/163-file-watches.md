# Keeping the kernel's size and pages of an open file current

## Problem

[160](160-kernel-copies.md) left a hole in P2. In the source of Linux 6.12, three paths compare the offset with the
cached `i_size` and return 0 before any FUSE request:

| Function | Calls |
| --- | --- |
| `generic_copy_file_checks`, in the VFS | `copy_file_range` |
| `filemap_splice_read` | `sendfile` and `splice` without `O_DIRECT`, where `fuse_splice_read` uses it |
| `fuse_direct_IO` | libaio and io_uring reads, which 160 had missed: with `O_DIRECT` in that source, and on Linux 7.3 also without |

Mapped pages were also never dropped. No FUSE flag makes these paths ask. Before the change, 13 of 18 new tests in
`test_mount_kernel_copies.py` failed.

## Options

| Option | Outcome |
| --- | --- |
| Keep `i_size` above the real size, so that every call asks | Rejected from the source. `lseek(SEEK_END)` returns `i_size` after a GETATTR whose reply the kernel discards if any other reply came first, and `O_APPEND` takes its offset from it. |
| Raise `i_size` only while the mount is cut off | Rejected from the source. A mount cannot tell a cut from a failover. An `O_APPEND` write takes its offset from `i_size` before it sends its request, so a write that rides out the failover would leave a wrong file offset, or fail with EFBIG at the maximum size. Restoring the size before the reply is too late. |
| fanotify permission events before each read | Rejected from the source. They need root, and `copy_file_range` clamps before them. |
| A save waits for the other mounts that have the file open | Chosen. |

So a stopped mount cannot be made right: one `i_size` serves calls that need the true size and calls that do not ask.
`test_paused_mount_has_the_old_kernel_size_until_it_resumes` shows the call returning while the mount is stopped. The
alternative to the 3 s timeout is that a stopped reader blocks writers forever.

## How the mount sets the size

`NOTIFY_INVAL_INODE` does not touch `i_size`. `NOTIFY_STORE` only raises it, overwrites a byte of a dirty mapped page,
and waits for page locks inside a write to /dev/fuse, which SIGKILL cannot end. Only replies set the size in both
directions. So a helper thread without descriptors looks up a secret name, and the mount answers with the file. The
kernel discards that reply if a write finished meanwhile, so the reply carries a marked modification time, the thread
reads it back with `AT_STATX_DONT_SYNC`, and a repeat delays the replies to writes.

## Where the save waits

Waiting inside the shard's commit would need no client code, but can deadlock: a refresh waits for a locked page, whose
read waits for that mount's commit, which waits for the other mount's refresh. So the commit only reports `is_watched`,
and `fsync` sends a second request. Background commits notify nobody.

One long poll for each mount and shard carries the notifications. Opens were already in the leader's memory, so an
unshared file costs nothing. The watch's existence is stored, so a new leader waits for it.

A window remains that the mount cannot observe: the kernel applies the reply to a create or `O_TRUNC` unconditionally,
so a thread that is descheduled for a whole remote save just then keeps the old size until the next save or `stat`.

## Two faults in the first version

An independent audit found healthy mounts that lost their watches, and then had stale mappings of other files.

| Cause | Fix |
| --- | --- |
| During a truncation, `fallocate` or copy, `FUSE_I_SIZE_UNSTABLE` makes the kernel discard other replies. Two mounts that resized one file each waited 3 s for the other's refresh. I had read that flag and missed the cycle. | Neither kernel can take a size before its own call returns, so one side cannot wait. The refresh then drops the pages with an `open`, and is repeated after the call. A setattr reply carries the newest size. |
| Every accepted getattr or lookup reply discards the refresh's, as a write does. Eight processes that called `fstat` starved it. | A repeated refresh delays those replies too. |

A refresh that is stuck for another reason is now acknowledged after 2.5 s and continues, so it affects only its file.

The audit also found that on Linux 7.3 `stat` returns an old size during a local resize (91 of 211 calls; 810 of 1,623
with a write-only descriptor). I did not find that code in the sources that I read; the behaviour shows that it uses `i_size`. The
reply to such a `stat` now waits for a helper's `lseek(SEEK_END)`, which takes the inode's lock and so runs between
resizes. The same probe then gave 0 of 121 and 0 of 148. A resize whose request has not arrived yet cannot be seen.

## Checks on real processes

| Check | Result |
| --- | --- |
| The other mount's `i_size` after each `O_SYNC` append, while each metadata node is killed, then paused | Current after all 3,406 saves; with leases, after all 2,579. The slowest save took 1.2 s and 1.7 s |
| An `open` that races with another mount's save | Current in 500 of 500 |
| Two mounts read one shared mapping in a loop, and each calls `msync` 200 times | No lost store; the slowest call took 0.3 s, so none reached the timeout |

## sendfile still fails with EINVAL, and `-o page_cache` is removed

With watches it seemed possible to let `sendfile` use the page cache, and to stop reading /proc/TID/syscall. But
`fuse_change_attributes` raises `i_size` before it drops the zero-padded last page. With `-o page_cache`, one mount
appending 200 times 10 bytes, and on the other a loop of `fstat` beside a loop of reads:

| Reader | Zeros among 2,001 bytes, none of which was written |
| --- | --- |
| `sendfile` | 240 |
| `pread` | 30 |

Dropping the page first only narrows that: a reader may already hold it. A refusal is better than a wrong byte, so the
refusal stays, and the option that gave wrong bytes to plain `read` is gone. The cost is that shared mappings need
Linux 6.6. `copy_file_range` no longer reads /proc or fails. Debian's 6.12.124 has the kernel patch that makes splice
bypass the cache, and there the refusal never applies.
