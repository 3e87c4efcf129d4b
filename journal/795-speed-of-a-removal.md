# 795. The speed of a removal, alone and beside a burst

## Problem

[690](690-where-the-time-goes.md) changed three things at once, and `rm -r` of 40 million files beside a burst went from 227 to 539 s. The goal is 120 s.
Since a job [runs only with its command](bugs/removal-outlives-its-command.md), trees of small directories were slower too.

## Set-up

3 metadata nodes with one thread each, 12 shards, tmpfs, the default trash and a quota. The tree has 480,000 files of 64 bytes, in directories of 1,250 that are 8 deep. The burst is `ridge cp -r` of 960,000 such files.
Buffers, caches and levels had an eighth of their size, so that a store compacts as at full size. The variants of a table ran side by side on the same cores, on copies of one cluster, at a load average of 40 to 200 on 32 cores.
Each cell has three runs. Nothing here ran on separate machines or with five replicas.

## The three parts of 690

The metadata nodes had 1.5 cores for each cluster, so that requests queued. These runs already have the cheaper files of the later sections.

| | `rm -r`, s | Burst, s | Read by compaction, MB |
| --- | --- | --- | --- |
| Scans get a third of a busy thread | 50, 43, 45 | 105, 117, 104 | 1,799, 1,747, 1,760 |
| A sixteenth | 83, 61, 65 | 103, 118, 104 | 1,824, 1,783, 1,787 |
| A third, and compaction at 12 tables with a stall at 24 | 54, 50, 40 | 105, 117, 105 | 2,149, 2,088, 2,122 |
| A third, and no limit on full pages | 49, 45, 43 | 104, 116, 106 | 1,799, 1,743, 1,755 |

- **Compaction at 24 tables stays.** It reads a sixth less.
- **The sixteenth gained nothing.** A removal that ends within the burst costs it the same work at any share.
- **The limit on pages changes no time.** It stays in another form, because it keeps steps within their timeout.

The share is now a sixth. No store stalled in these runs, so the choice against a third is an estimate. A removed file takes about 17 µs of its leader's thread and 8 µs of compaction on each replica.
With five replicas, a third of each thread then needs 0.8 compaction threads for each store, and a node with four stores has three. That fits the stalls of 690's second run. A sixth needs half of that.

| With 2 cores for each cluster | `rm -r`, s | Burst, s | Metadata CPU, s |
| --- | --- | --- | --- |
| Before this entry | 64, 50, 44 | 81, 96, 82 | 119, 120, 117 |
| Its other changes, with a sixteenth | 52, 34, 35 | 80, 97, 84 | 113, 109, 109 |
| With a sixth | 37, 32, 28 | 82, 96, 81 | 111, 111, 108 |

## Small directories

4,000 directories with one file each. The job is bound by round trips.

| | `rm -r`, s |
| --- | --- |
| Before | 2.9, 2.9, 3.1 |
| Neither a poll nor the join of a page waits for a round of Raft | 2.5, 2.2, 2.3 |
| For comparison: a page does not ask for the command at all | 2.6, 2.5, 2.2 |
| The second row with 128 steps on a shard instead of 32 | 1.4, 1.5, 1.1 |

A page still joins its job after it was listed, so the guard is the same. The shard confirms its leadership during the join.
The coordinator had guessed the size of a page from the shard's last one, which could have queued 128 full pages. The shard now counts the entries itself, and works on 1,024 of a job at a time.
A step that has waited 10 s replies without progress, which a coordinator of 0.5.0 also accepts.

## What a file costs

Counted on the leaders, for each file. Keys that are written once for a log entry add 0.2 writes and 10 bytes.

| | Reads of the store | Writes | Bytes written | Requests |
| --- | --- | --- | --- | --- |
| Removal | Its inode, and its part of a listing | Its entry, its inode, and the trash's record, expiry key and age key | 30 + 250 + 118 + 49 + 45 | 0.012 |
| Expiry | The record and the inode | Four erasures, and its part of a batch of blobs | 121 + 28 | 0.005 |

Reading the inode was 16% of all CPU time and half of the leader's step, because a read probes the filter of each table of level 0. The inodes of a directory have neighbouring ids, so a transaction now reads them in one scan.

| A removal alone | CPU without compaction, µs for a file | `rm -r`, s |
| --- | --- | --- |
| Before | 46, 43, 41 | 10.1, 10.8, 9.0 |
| 64 files in a transaction instead of 16 | 42, 40, 37 | 9.7, 10.3, 9.0 |
| **And one scan for their inodes (kept)** | 36, 33, 33 | 8.6, 9.3, 7.9 |
| And pages of 2,048 entries | 32, 31, 27 | 7.4, 8.1, 6.2 |
| The kept row without expiry keys, as an upper bound | 35, 32, 30 | 8.3, 9.0, 8.1 |

Compaction added 20 to 26 µs in each row. The purge uses the same scan. With both changes, an expiry took 61, 64 and 61 µs in all, against 71, 72 and 74.

Wrong guess: that the scan alone would gain. With 16 files it saved 5% at most, since a seek in 24 tables takes about 120 µs.
Larger pages were not kept: a listing would block its thread for about 4 ms, and a killed command would leave four times as many entries to be removed. One expiry key for many files was not built, since it needs a new stored format and gains at most 8%.

## What remains

A removed file still writes five keys on each replica. Only a trash entry for a whole directory avoids that.
Debian's RocksDB 7.8.3 is built with assertions and sync points, which show in each profile of compaction. A release build of it was not measured.
