# Truncation and SEEK_DATA with dirty mapped pages

## Problem

Eight processes made random calls on a few names through two mounts: open, write, truncate, rename, lock, `sendfile`, and
shared mappings in children that were sometimes killed. The run hung within 15 s, and `/proc/PID/stack` showed a
truncation waiting for its reply while the mount's threads waited in `folio_wait_writeback`.

I first took it for a cycle between the two mounts. It needs only one process: `mmap(MAP_SHARED)`, one store, `ftruncate`.

The kernel holds back all write-back of an inode while its SETATTR with a size is in flight. Since journal 274 the mount
drops the pages before a reply with another size, and a drop must write dirty pages back. The sequential tests missed it, and the
simulation has no kernel.

## Options

| Option | Outcome |
| --- | --- |
| Never drop before the reply to a truncation | Not built. It brings back the zeros in `sendfile` that journal 274 measured, for read-only servers too |
| Wait for the drop with a short timeout | Not built. Every program that maps, writes and truncates pays it for each file, and a loaded host overruns it |
| Cancel the drop at the timeout | Wrong: it has cleared `has_pages`, so the next recall would be acknowledged with the pages still there |
| Skip the drop if pages were read through a writable handle. Otherwise wait 1.5 s for a drop that goes on | Chosen. The timeout is reached only if one handle read the pages and another dirtied them |

FUSE does not tell a mount that a page became dirty, so the handle's mode is the best evidence. The kernel drops the pages itself after
the reply.

After the change, six runs of 20 to 30 s (68,607 calls) ended. In the two runs on one hot file, a shard waited for a content lease to expire
three times. That fits two mounts that truncate at once with dirty pages: each waits for the other's drop, for 3 s. I left it.
Acknowledging the recall early would end that wait, but would also let any third client's save return while pages are old.

## SEEK_DATA

A comparison with ext4 found that `SEEK_DATA` reported a store into a hole as a hole. The kernel writes dirty pages back before a
direct read or a hole punch, but not before FUSE_LSEEK. The mount now drops the pages first, if the file has had a writable handle.
