# sendfile, splice and copy_file_range returned old bytes

## Problem

On Linux 7.3, with a descriptor open on one mount and four saves on another, `sendfile` returned `later` after
`the longest` was saved, and `copy_file_range` returned `the l`. `fuse_splice_read` uses the page cache even with
FOPEN_DIRECT_IO, and both calls clamp to the kernel's cached size. A patch that makes splice bypass the cache was
posted to fuse-devel in May 2026; this kernel does not behave that way. Where it does, the reads are direct and the
mount serves them.

## Options

| Option | Outcome |
| --- | --- |
| Invalidate when another client saves | Rejected by reasoning. A paused mount cannot. |
| Invalidate right after each page cache READ | Rejected by reasoning. It races with the reader, which then reads again. It needs a thread that waits for page locks, which a SIGKILL would leave blocked with /dev/fuse open. It also raises the inode's attribute version, after which the kernel ignores a short read and returns zeros past the end. |
| Keep the kernel's size above the real one | Rejected by reasoning. `lseek(SEEK_END)` returns that size. |
| Raise the kernel's size with a NOTIFY_STORE of zero bytes | Built, and had no effect: the copy still ended after 1 of 5 bytes. A store of one byte would wait for a page lock on the event loop. |
| Refuse to fill the page cache except for a mapping | Chosen. EINVAL is the error after which sendfile(2) tells programs to use `read`. It reaches the caller on Linux 7.3. |

A page cache READ has no lock owner, but nothing says whether a fault or a splice caused it. The mount reads the
thread's system call from /proc. For that the thread must be waiting, so FUSE_ASYNC_READ is off: the kernel's
read-ahead for a mapping is now synchronous, while the mount's own is not. Read-ahead advice is refused too, because
it would fill the cache for a later splice.

`copy_file_range` reads one byte more than the kernel asked for. If that byte exists and the caller asked for more
than the kernel did, the kernel's size is old, and the call fails.

## What remains

At or past its cached size the kernel returns 0 before it calls the file system, and pages that a mapping has read
are used without a request. No reply of the mount can change either. The first is a strict expected failure in
`test_mount_kernel_copies.py`. The cost of the choice: a program with no fallback, such as nginx with `sendfile on`,
needs `-o page_cache`.

## The modes of special files

The kernel opens FIFOs, sockets and devices itself, and checks their mode only with `default_permissions`, which adds
a GETATTR for each path component. By default the mount checks the mode at LOOKUP, with the access that the caller's
system call needs. That misses io_uring and 32-bit programs, so `dev` implies `default_permissions`.
