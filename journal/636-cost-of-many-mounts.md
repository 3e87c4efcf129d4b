# The cost of many mounts

## Problem

With 240 shards, four costs still grew with mounts times shards, or mounts times mounts. I found the second by counting TCP segments: 100 mounts that had
closed all files sent five times as many as the idle cluster.

| Cost | Cause | Change |
| --- | --- | --- |
| A new mount asked every shard, and so searched for every leader | It looked for the locks of an earlier mount at its path | A mount registers on one shard, selected by its path, before its first lock. The next mount asks the others only if it finds one that is still in use |
| Each shard was polled for a minute after its last use, and each connection with a poll is pinged | Only a second renewal delegated a shard, and only if a file was still open. The end of a delegation resumed the polls | The first renewal delegates. An idle shard is released with one request |
| Keep-alives named each shard that the mount had ever used, to each replica | Sessions never ended | They go to the leader, and end after a minute without a use |
| A writer that streams a shared file kept the shard in continuous rounds of recalls | Each commit of a full chunk extends the file | After a large round, the next one starts when a call waits for it, or after 5 s |

A recall on any shard also made each concurrent open read its file again. Now only one on the file's shard does.

## Not built

| Option | Reason |
| --- | --- |
| The open itself takes the content leases | It would save a renewal and a read at the first use of a shard. But the stored reply of a create would hold a grant, which a failover outdates |
| No recall of the size for a mount with only write-only handles | ROMIO opens a write-only file with `O_RDWR`, for data sieving, as far as I know. And [451](451-page-leases-end-with-a-recall.md) has its obstacles |
| A huge size in a recalled kernel | By reading, `FIONREAD`, `AT_STATX_DONT_SYNC` and the offset after `RWF_APPEND` would show it, with no request that could correct it |
| The attributes in the recall | It saves one of a recall's three requests, but they can be older than what the kernel has |
| Fewer threads | A mount has 7, which sleep. Their number depends on neither mounts nor shards |

So a save that extends a file by itself must still reach each kernel that has the file open: a page fault beyond the cached size gives SIGBUS without a request.

## Measured

Five metadata nodes of four threads, 240 shards, TLS, tmpfs and `-o noleases`. Each cell is one run, at a load of 60 to 1,300 on 32 cores, so differences under a third mean nothing.
The cells are metadata CPU in ms, and TCP segments with data, also between the metadata nodes. The idle rate before each step is subtracted. The mounts have files open on 240, 60 and 8 shards.

| For each | 100 mounts, before | After | 400, before | After | 2,000, after |
| --- | --- | --- | --- | --- | --- |
| New mount | 28; 351 | 12; 122 | 27; 369 | 13; 125 | 26; 363 |
| First open on a shard | 2.8; 46 | 3.0; 62 | 2.9; 46 | 2.3; 51 | 5.2; 123 |
| Second of a mount with those files open | 3.3; 58 | 1.7; 32 | 1.6; 31 | 0.9; 25 | 0.7; 19 |
| The same, 130 to 170 s after their close | | 0.6; 7 | 0.6; 15 | 0.2; 3 | |
| Second of a mount with one file open, soon after using other shards | 3.2; 96 | 1.5; 36 | 2.0; 57 | 0.9; 22 | |
| Lock handover | 1.1; 21 | 6.2; 45 | 0.6; 10 | 0.4; 12 | |
| Create under a quota | 1.1; 27 | 2.8; 64 | 2.5; 57 | 2.2; 59 | |
| Concurrent extending save | 3.2; 90 | 3.3; 22 | 1.2; 49 | 1.9; 56 | |
| Sequential extending save | 21; 732 | 22; 443 | 42; 1,931 | 36; 2,191 | |

The first open now includes the search for the shard's leader, which the start of the mount used to make. The code of locks, quotas and awaited saves did not change, so those rows show the noise:
the run of 100 mounts "after" overlapped that of 2,000. That one overloaded the machine, and I stopped it before its locks and saves, and made none with the earlier build.

The pause between rounds was not measured, because the idle traffic varied by more than its cost. I did not find what the remaining 700 to 1,100 segments a second are after the close; their total hardly depends on the mounts.
A mount had 13 to 28 connections, with 20 metadata threads. An idle mount with open files still sends a keep-alive to each thread that leads one of their shards.
