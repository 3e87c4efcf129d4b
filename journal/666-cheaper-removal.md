# 666. A cheaper removal

## Problem

`ridge rm -r` of 40 million files took [299 s](602-forty-million-files.md). The goal is 120 s.

With a million files in four directories, 3 metadata nodes and the trash, point reads took 38% of the nodes' CPU time, compaction 11%, and writing tables 7%.
Probing the partitioned filters alone took 15%. Each removal read its entry again, although the listing had just returned it, and read the inodes in the order of the names' hashes.

## Changes

CPU time of the three metadata nodes until they were idle again, in µs for a file. Each row adds one change. The four variants ran side by side on copies of one cluster, at a load average of 290 to 730 on 32 cores.

| | CPU | Duration, s |
| --- | --- | --- |
| Before | 75, 80, 72 | 32.8, 37.1, 33.0 |
| One filter for each ingested table | 66, 72, 66 | 29.6, 32.3, 29.0 |
| The leader keeps the small pairs that scans have read, until they are written | 60, 61, 59 | 25.3, 26.3, 25.2 |
| A page's files are removed in the order of their inodes | 52, 56, 56 | 23.4, 23.4, 23.3 |

With an expiry after 10 s, one pair of runs took 114 µs before and 93 after.

The kept pairs take up to about 3 MB for each shard that a node leads.
`EmptyRanges::exclude_key` took 1.9% of a node in a burst. It now remembers the gap of the last key. That was not measured again.

## What gained nothing

One run each, with buffers, caches and levels scaled to a tenth. Compaction then takes 34%, which is probably nearer to 40 million files.

| Attempt | CPU for a file |
| --- | --- |
| Compaction at 24 files of level 0 instead of 12 | 97 µs with and without |
| Sorted pages of 2,048 entries | 94 µs against 97 for unsorted pages of 512. A step would take four times as long, so pages stay at 512 |

## What remains

The run of 40 million was not repeated, and these gains alone do not reach the goal. A file still costs five keys on each replica: its entry, its inode, and three of the trash. Its expiry erases four.
A profile of 12 s of the expiry had 57% in compaction, mostly reading what it then dropped, and 16% in the purger. Only a trash entry for a whole directory would avoid that work.

A create does not look up its new inode. The read in `store_new_inode` is of the session's key, in `mark_as_keeping_files_open`.

## RocksDB's warnings

| Warning | Cause |
| --- | --- |
| `Error when reading ... dir` | RocksDB lists a new directory before it creates it. The store now creates it first |
| `SST file opened without unique ID` | An ingestion inspects its table before the MANIFEST has the id. The logger drops the message during an ingestion. Turning the check off would also have lost it for later openings |
| `Stalling writes because we have N level-0 files` | The default limit of 20 is below the store's own 24, and concerns only the unused memtable. It is now 48 |
