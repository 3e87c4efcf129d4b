# Tree walks and a client's own changes (G19, G20)

## Problem

G19 asks for `rm -rf`, `ls -lR` and `du` at 5 times the speed of 22a004f. **That goal is missed.**

## Changes

| Change | Why |
| --- | --- |
| A client drops a name or inode from its cache before its own unlink, rename, commit or change of attributes, and gets no recall | Each unlink recalled the sender's leases and suspended them for 2 s, so `rm` paid a lookup for each file |
| A lease that is released this way does not count as an open | The file is erased at once, not 6 s later in a second transaction |
| A walked directory's attributes are leased, and subdirectories are prefetched | Each directory cost a round trip for each `stat`, `opendir` and `fstat` |
| The prefetch batch keeps its size from one directory to the next | It started again at 1 |
| A client that reads a shard 4 times in 200 ms renews its validity period | Lookups in a shared directory get no lease, so each needed a round trip to the followers |

A cancelled change can arrive after the client has cached the name again. So reads and changes carry an epoch, which rises
at each unknown outcome, and the shard recalls as usual for an older one. A read that overlaps an own change is not
cached. The planted bug `lease-overlaps-own-change` fails 6 of 60 seeds.

## Counted work

1,600 files in 19 directories, from a cold mount, under `strace`. `du` ran just after `ls`.

| Job | FUSE requests for a file | Socket writes, 22a004f | Now |
| --- | --- | --- | --- |
| `ls -lR` | 6.2: a lookup for each of 5 path components, and a getattr | 290 | 230 |
| `du` | 2.1 | 132 | 65 |
| `rm -rf` | 3.2 | 5,176 | 1,869 |

## Times

2,000 files, TLS, on disk, on a busy machine (load 18 to 30), three alternating runs, in seconds. I got no run at full
size or on an idle machine. The last column is an unsafe two-line experiment that lets the kernel cache directory names
for 1 s and file attributes for 10 ms.

| Job | 22a004f | Now | With kernel caches |
| --- | --- | --- | --- |
| `ls -lR` | 1.80, 2.49, 2.48 | 1.25, 1.32, 1.76 | 0.39, 0.37, 0.53 |
| `du` | 0.57, 1.21, 0.63 | 0.46, 0.39, 0.92 | 0.28, 0.53, 0.32 |
| `rm -rf` | 3.05, 6.88, 5.76 | 2.71, 5.97, 4.19 | 2.71, 4.00, 2.95 |

## What limits it

- **`ls` and `du`** wait for FUSE round trips. In the mount's profile 68% is the kernel, 45% in task switches, and 21% is the
  program. I had expected the metadata requests to matter more than they do.
- **`rm`** makes one durable unlink at a time. One synced 4 KiB write took 0.35 ms on this disk, so 100,000 need 35 s before
  any message or wake-up, and the goal is 38 s.

## Not built

| Option | Why not |
| --- | --- |
| Reply to an unlink before it is durable | It is the only way to 5x for `rm`, and breaks "durable when it returns" |
| Kernel caches with a timeout | The timeout counts from the reply, so a paused mount would serve old names |
| Let the kernel cache directory names, and check each request's chain of parents in the mount, with ESTALE for a wrong one | It could give `ls` most of the last column. But it spends the kernel's one retry, which moved directories need, and skips each user's search permission |

## A shared directory

64 processes on 8 mounts each created and then unlinked 60 empty files in one directory, at a load of about 55. The
figures are medians in ms. They show no clear gain over 22a004f. Unlinks stay serial in each mount, under the kernel's
directory lock.

| Version | Create | Unlink |
| --- | --- | --- |
| 22a004f, one run | 16.1 | 23.7 |
| Without the renewal for frequent reads | 15.7, 22.1, 20.8 | 24.1, 37.2, 23.8 |
| With it | 14.8, 16.4, 14.7 | 38.6, 32.0, 21.3 |
