# A failover stalled mounts that shared open files

**Found by** a model-run tester, on 0.5.0. 80 mounts had the same 3,000 files open for writing. After a failover, an `fsync` took over a minute.

**Cause.** Each mount leased each file again as a whole, which recalled the lease of the previous mount: 240,000 recalls for no buffered byte.
None could finish before its mount had leased all files. Each poll still visited all recalls of its mount, and for each of them all recalls of that file.

**Fix.** A mount leases only the files that have buffered writes. For the others it does what it does for a recall, which needs no request.
A poll of a mount that is still reclaiming visits nothing, and a file's recalls are indexed by session.

| The longest `fsync` after the failover, one run each on a loaded host | Time |
| --- | --- |
| Before | 57.8 s |
| After | 9.7 s |

**Tests.** `RangeLeasing.FailoverReclaimsOnlyTheFilesWithBufferedWrites`, and the planted bug `reclaim-skips-buffered-writes`.

**Cost.** The first write to an idle file after a failover can need one more recall and a log write.
Each mount still opens each of its files again, and saves wait for that. So the stall is linear in the open files of the shard.
