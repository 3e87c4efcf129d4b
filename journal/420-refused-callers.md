# A mount refuses what it cannot serve correctly

**Problem.** FUSE gives every caller outside the mount's PID namespace the thread id 0. For those, two mounts could both succeed in one
`rename` of a FIFO, a synchronous `RWF_NOAPPEND` was appended, and groups, capabilities and signals were unknown. A user's mount that was
lazily unmounted had no path to its own files, so it could not lower the kernel's sizes. Each had an expected failure in the tests.

| Option | Result |
| --- | --- |
| Narrow the races further | Tried in 0.4.0: anonymous lookups, file aliases and reading the rename's paths from the caller's memory. Eight README rows remained, whole or in part |
| Refuse only lookups and opens with thread id 0 | The first design. A descriptor that is passed out of the namespace would still write with unknown flags. A refused lookup also makes the kernel invalidate the name for all callers |
| Refuse every request with thread id 0, except flush, release, write-back and statfs | Chosen. It is one test in `start_request`. With `default_permissions` the getattr of the root fails first, so no name is invalidated |

The error is EACCES, which FUSE itself gives to other users of a private mount.

**`default_permissions` is always set.** The kernel then sends a getattr before each path component, so only `rename` makes two lookups in a row, and
the mount needs no `/proc` to recognize it. The checks of FIFOs and sockets through `/proc`, the access request and the reattachment of directories after a denied lookup are gone.
The record of a thread's last lookups was in a cache that empties itself at 8,192 entries, which could drop it between the two lookups. Now only ended threads are erased.

It has one consequence that the design had not listed. The kernel checks the local uid, and the shard that of a user key. If they differ, the user
cannot write the files that they create. Such a mount is refused at its start.

**Detached mounts.** An open needs the private bind mount or the mount point. If only the mount point was ever available, files can already be open when it goes.
Their short page reads are refused, because the kernel pads those with zeros up to a size that the mount can no longer lower. Refusing all
user mounts without user namespaces was rejected: some distributions deny those by default.

**Requirements at the start.** `close_range` was unchecked, and without it no helper thread ran. The search for others of its kind found:

| Requirement | Without it |
| --- | --- |
| `statx` | The C library substitutes `fstatat`, which sends a request from the event loop |
| `capget` | Capabilities are ignored, and root's writes without CAP_FSETID keep set-id bits |
| `/proc` of the mount's PID namespace | Under `unshare --pid` alone, a caller's id named an unrelated host process, whose groups were used. The old tests ran that way |
| FUSE 7.35, and the flags for locks, asynchronous direct I/O, set-id bits and large requests | The mount requested what was offered, and so could run with local locks only |

These are from reading the code. The tests inject ENOSYS; no old kernel was run.

**File handles** are refused with FUSE_NO_EXPORT_SUPPORT. A handle holds a node id, and a directory's node id lasts only while the kernel references it.
Before Linux 6.9 that flag is missing, so each directory's entry has a generation that makes a handle of an earlier mount stale instead of naming another directory.

**SIGHUP** is ignored, not treated as SIGTERM: log rotation would unmount, and systemd does not restart a server after a clean exit.
