# The lease on a file's pages ends with its recall

## Problem

Each save recalled every mount that had the file open, so one step of N writers cost N² recalls on one metadata thread.

## Design

A content lease covers two things, and only one of them tells the mount when it is used.

- **Pages** enter the kernel only through a request. So a recall ends their lease, and the next page read opens the file again first. A save that
  keeps the size and mode recalls only the holders of that lease.
- **The size** is used without any request: a fault beyond it gives SIGBUS, and an asynchronous read beyond it returns nothing. A mount cannot know
  that it has not been used, so a change of the size still recalls every mount.

No message gives a lease up, so a late or repeated one can only cause one more recall. Each open grants the lease, and so do a failover and the end of
a lease on the inode, under which a mount opens without a request. A read whose request is overtaken by a recall does not repeat it: the
drop of that recall covers the read.

## Measured

Metadata CPU for one `pwrite` of 4 KiB and its `fsync`, from mounts in turn, with `O_RDWR`. The load average was about 40. Each version
ran once, with the cases in turn.

| Mounts | File | 0.4.0 | Now |
| --- | --- | --- | --- |
| 16 | Size set before | 3.4 and 3.0 ms | 0.9 and 0.9 ms |
| 128 | Size set before | 18.4 and 16.0 ms | 2.2 and 1.2 ms |
| 128 | Each save extends it | 18.1 ms | 19.4 ms |

The planted bug `pages-cached-without-lease` was found by the first seed.

## Options for saves that extend the file, not built

| Option | Obstacle |
| --- | --- |
| No recall of the size for a mount with only write-only handles | A write at the kernel's old size needs its flags, so a caller that cannot be inspected would get EINTR regularly instead of in a race. The offset after an append would be old, also under a lock |
| Give a recalled kernel a huge size, so that each use sends a request | A fault beyond the real size, `RWF_APPEND` and each reply with attributes need new rules. It should wait for the simulated kernel |
