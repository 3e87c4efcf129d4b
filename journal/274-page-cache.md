# sendfile and splice through the page cache (M1)

## Problem

From Linux 6.5 on, `sendfile` and `splice` read through the page cache even on a direct I/O file. Debian's 6.1 and
6.12.124 do not. Journals 160 and 163 refused such reads with EINVAL, because they returned zeros during appends. So nginx
served nothing.

## Where the zeros come from

All three are in `fuse_change_attributes`, `fuse_short_read` and `filemap_splice_read` of Linux 6.12.

| Cause | Remedy |
| --- | --- |
| Any reply raises `i_size` before the kernel drops the zero-padded last page | The mount tracks which sizes agree with the pages that it has supplied, and drops the pages before a reply with another size |
| A reader that already holds that page reads `i_size` later | After the drop, the mount waits until each thread that opened the file or read pages sleeps or has had CPU time |
| A short read is padded, and lowers `i_size` only if no other reply came in between | For a splice the mount reads the kernel's size through `/proc/TID/fd`, and holds the reply until it is not larger |

My first version missed a fourth: a smaller size zeroes the rest of the last page in place, while a pipe refers to it.

Four threads called `sendfile` and two called `fstat` in loops, during 1,000 synced appends of 10 bytes, on Linux 7.3 and a
machine with a load of 60 to 100. Each cell is the calls that returned a zero, of all calls, in one run.

| Version | Appends on another mount | On the same mount | With truncations, other | With truncations, same |
| --- | --- | --- | --- | --- |
| No drop before a reply | 12,474 of 10.7 M | 8,640 of 1.4 M | | |
| Drop before a larger size | 0 of 13.9 M | 1 of 10.8 M | 123 of 36.8 M | 161 of 17.4 M |
| And wait for preempted threads | 0 of 13.5 M | 0 of 22.4 M | 145 of 51.9 M | 147 of 25.4 M |
| And drop before a smaller size (100 appends) | 0 of 4.0 M, without `fstat` | | 0 of 4.6 M | 0 of 5.4 M |

One window remains by reading, and was not observed. A thread that has neither opened the file nor read a page is unknown to
the mount. It would have to be preempted between two adjacent steps of `filemap_splice_read` for the whole drop and reply.

## Dropping pages without the cluster

| Option | Outcome |
| --- | --- |
| `NOTIFY_INVAL_INODE` | It waits for page locks with /dev/fuse open, so a killed mount could hang. Used only as the second attempt |
| A helper thread opens the file by a secret name | The first attempt. The lookup needs attributes, so the mount first sends a notification without pages, which makes the kernel discard the reply |
| Fail the reads that hold page locks | Rejected from the source: the second failure is SIGBUS |

The open blocks at a page whose read waits for the network, or behind a create in the root directory. After 150 ms the
mount sends notifications for the ranges around the reads in progress, and those reads start again.

An open keeps the cached pages if the file is already leased and no drop is running.
