# One request opens a file and leases it

## Problem

Apart from its directories, an open through a mount sent Lookup, GetInode for the kernel's permission check, and GetInode for
FUSE_OPEN. A writer added two LeaseRange requests, to register and to release. A new file sent Lookup, Create, GetInode, those two
and its commit, and one more GetInode at its second sequential write.

## Design

| Change | Requests that it removes, by the code | Rule that keeps it right |
| --- | --- | --- |
| The open or create returns the range lease | 1 for a writer, and the size request of a new file | The open has a number. A recall or release of the file takes a higher one, and so ends a lease whose reply is not used yet |
| A release goes with the next request to the shard | 1 for a writer | It has no effect on a higher number. After 5 ms it is sent alone, because a mount that stops with a lease delays other writers by 30 s |
| Each lookup of an `open` call opens a regular file, if its mode permits | 1 for an existing file | The mount needs no path: a regular file is the last component, or the call fails |
| The getattr of that call sends nothing | 1 | The thread has the same registers, and no other reply has given the kernel another mode or size |
| Up to 256 descriptors of `/proc/TID/syscall` stay open | None | A descriptor refers to its thread, and the kernel checks the privilege at each read |

Equal registers do not prove that the call is the same. An open of `file/name` fails after its lookup, and the next call can open
`/proc/self/fd/N` from the same buffer, without a lookup. So FUSE_OPEN also requires that the content lease shows no change, and otherwise
asks the shard. An old mode would need that sequence and a stopped clock. The contents never depend on it, because each read asks the shard.

## Not built

[491](491-one-request-for-a-call.md) has since built both.

**A lookup before `O_CREAT` that sends nothing.** Its ENOENT is the result of the call unless the kernel then sends a create, and the mount
cannot prove that it will:

- FUSE_LOOKUP does not say whether the name is the last component. The path in the caller's memory does not show symbolic links on other
  file systems, and needs a helper thread to read.
- `lookup_open()` decides before the lookup whether the caller may create: by the directory's mode, a read-only bind mount and security
  modules. If not, ENOENT becomes EACCES or EROFS, although the file exists and may be opened.

So a new file costs three requests, not two. The third costs about 85 µs of CPU, by the slope of an earlier profile.

**The getattr of `stat` from its lookup.** It has the same counterexample with `/proc/self/fd/N`, and no lease to detect it.

## Measured

One caller writes 500 files of 4 KiB with `fsync` in a mount's root, and reads them back. `ridge.requests` gives, for each file:

| | Lookup | Create | Commit or GetLayout | GetInode of the root | LeaseRange, ReleaseRanges |
| --- | --- | --- | --- | --- | --- |
| Write | 1 | 1 | 1 | 2 | 0.00 |
| Read | 1 | | 1 | 1 | 0.00 |

CPU of the mount and three metadata nodes, in µs a file, for all changes together. The three runs alternated, at a load average of
about 100 on 32 cores, so the noise is as large as the gain. The CPU of each change by itself was not measured.

| | Before | After |
| --- | --- | --- |
| Write | 2,989; 2,511; 2,075 | 1,600; 1,152; 2,243 |
| Read | 1,522; 717; 596 | 762; 437; 715 |

The planted bug `open-keeps-recalled-range-lease` was found at seed 138.
