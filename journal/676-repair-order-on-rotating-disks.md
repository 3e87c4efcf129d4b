# 676: What ordered reads could gain for a repair on rotating disks

Repair reaches 20% of the sequential rate, against a goal of 70% ([660](660-rotating-disks.md)). Each read of a 469 KB unit takes a seek, which costs as much as 2.5 MB.

I traced the reads of the repair in `rotating_disk_simulation direct`, sorted each disk's reads by segment and offset, and computed their time with the simulated disk's rule: the head passes a gap or seeks,
whichever is faster. That is the best possible order. It needs all reads of the repair at once, and it ignores the writes.

| Servers in a group | MB on each disk | Share of a survivor's bytes that is read | Rate as issued | Rate in the best order |
| --- | --- | --- | --- | --- |
| 12 | 400 | 73% | 20% | 72% |
| 25 | 240 | 34% | 20% | 36% |

The rate in the best order is about the share that is read, because the head passes the rest. That share is 8/(N - 1) for one lost server of N, and 12 times less for one of a server's 12 disks.
So 70% needs a group of at most 12 servers that loses a whole server. In the default groups of 25 the limit is 36%. For groups of 60 the share is 14%, and for a single disk 3% or less (calculated),
so the rate stays near the 16% of one seek for each unit.

I built no ordering. It would gain at most 1.8 times in a default group, and only for a whole server. All shards would have to advance together in the order of writing, which none of them knows, and which compaction changes
differently on each disk. Only larger units reach the goal: 5.8 MB, which means stripes across files.
