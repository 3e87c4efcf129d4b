# 810. What a small file costs the metadata nodes (H0, H3, H11)

[690](690-where-the-time-goes.md) found 0.3 ms and 4 KB for a file, and a flat profile. The aim was half of each. **The bytes fell by 61 to 66%. The CPU time of a mounted write fell by less than the noise.**

## Counts

Five nodes with one thread each, 20 shards, TLS, tmpfs and a quota. 16 mounts with 32 ranks write files of 64 bytes with two mirrors. The host had a load average of 45 to 270 on 32 cores.
A file took 259 µs and 3,963 bytes, as at full size. 7ffb4314 was not cheaper than 52723454: 265 against 230 µs, in one simultaneous run.

| Key in the log | Writes for a file | Bytes |
| --- | --- | --- |
| Inodes: the file's twice, a third time if its second mirror is late, and its directory's | 3.3 | 454 |
| Stored results | 0.13 | 226 |
| The directory's usage | 2.1 | 84 |
| The stored open: writable, read-only, erased | 3 | 57 |
| The entry | 1 | 35 |
| Others | 1.3 | 55 |

Transactions were 21% of the samples, and applying entries and writing tables 10%. System calls and wake-ups for messages and log writes were 30%.

## Changes

| Change | Its own gain |
| --- | --- |
| Entries of 1 KiB or more are compressed with LZ4, once, by the leader | Bytes sent for a file: 3,697 to 3,786 before, 1,550 to 1,570 after. With fuller entries 3,409 to 3,469 and 1,245 to 1,256. For a removal 2,018 to 2,078 and 671 to 711. It takes 1.2% of the samples, and the CPU time is equal within the noise |
| One key holds a session's opens of 64 consecutive inode numbers | Writes of such keys: 2.95 for a file before. After: 0.06 with 64 ranks of a mount on one shard, and by the code about 1 with one rank. Bytes of a read-back: 654 to 727 before, 601 to 651 after |
| [Overwrites in the write buffer](811-overwrites-in-the-buffer.md) | Less than half as many tables |
| A cache of 8,192 values that were read from tables, since a read-back loads the inode three times | The store's share of a read-back's samples: 14.6, 15.3 and 14.8% before; 10.7, 10.3 and 8.7% after. "Before" also lacks the packed opens |

Both formats are of version 6. A compressed list starts with bytes that an older program rejects.

All four together, in three simultaneous runs. Cells are µs of the metadata nodes for a file. "After" also has other changes of the same hour.

| Load | Before | After |
| --- | --- | --- |
| Mounted write, 20 shards | 295, 296, 318 | 287, 296, 302 |
| Mounted write, one shard | 163, 155, 144 | 153, 143, 158 |
| Its read-back, from the buffer | 125, 99, 105 | 96, 101, 99 |
| Its removal | 78, 84, 88 | 61, 60, 79 |
| The library's creates | 88, 104, 103 | 78, 107, 96 |

The runs follow their count of messages, which the scheduler decides. No run was long enough for compaction, and none had a tunnel. Those two should gain most at full size.

## Not built

| Option | Why not |
| --- | --- |
| A second small entry in flight | By the times of 690 it saves about 6 of a file's 163 ms, and doubles the rounds. Four loops at 80% leave no room for that. The idle third of those hosts is cores without a loop, so more threads would use it. This is an estimate: the kernel here has no `netem` |
| The same only for an analyst's open | It saves half of one round in five. The urgency is known for a thread and not for a request, so it would add entries to all of the thread's groups |
| A read-only open without a log write | The next leader would delete a file that a paused client has open |
| Less spacing of rounds | It starts at 16 runnable threads more than CPUs, which a dedicated node does not reach. Only the 4 ms of [665](665-readers-beside-a-burst.md) apply there, and an analyst suspends them |
| A journal for the directory's inode and usage | About 3% by the profile, for a second replay in each new leader and restore |
| The same followers for all groups that a thread leads | They would share messages, but existing replicas would have to move. With 15 nodes, 15 shards instead of 60 gained nothing in one run: 429 against 384 µs |
