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

Five metadata nodes of four threads, 240 shards, TLS, tmpfs and `-o noleases`. Each cell is one run, at a load of 60 to 450 on 32 cores, so differences under a third mean nothing.
The cells are metadata CPU, and TCP segments with data, also between the metadata nodes. The idle cluster's 0.26 cores and 2,370 segments a second are subtracted.

| Measure | 400 mounts, before | After |
| --- | --- | --- |
| A new mount | 27 ms; 369 | 13 ms; 125 |
| Idle with files open on 60 shards, each second | 1.6 ms; 31 | 0.9 ms; 25 |
| Idle, 130 s after their close | 0.6 ms; 15 | 0.2 ms; 3 |
