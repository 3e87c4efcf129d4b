# Fifty million files with contents (G15)

docs/scaling.md has the set-up and the figures of two runs on 16 machines. Each measure was taken once in each run, not alternately three times: the store cannot be
emptied in between, and the second run had to be shortened.

| Full store against empty | 2142576 | 79a27fa with quotas |
| --- | --- | --- |
| Time of 2,000,000 creates | 0.92 just after the preload, then 0.97 | 1.18 |
| Their metadata CPU for a file, µs | 39 and 26 against 23 | 27 against 24 |
| Time of their deletion | | 1.25 |
| Time of 50,000 small files | 1.14 | 1.31 |
| Their metadata CPU for a file, µs | 229 against 193 | 438 against 155 |
| Lookup, median; p99 | 0.87; 0.90 | 1.10; 1.59 |

G15 is met for creates, deletions and median lookups, and is at its limit for small files. The second burst of small files followed the deletion of 2,000,000 files, so
its CPU probably includes their compaction. That was not profiled. The round trips of 2 ms hide most of a lookup's cost: on one host, journal 044 saw it double.

At 41 million files, during the preload, compaction is 33% of a metadata node's samples. The lookup that proves a new name absent is 13%, mostly in Bloom filters.
A cache of key ranges that the tables lack was rejected by reasoning: in a burst of 40 million files, a directory reaches the tables after its first few files.

## Left open

The check of a restarted server's blobs reads 1.2 to 1.3 records for each, at any size. But it runs as fast as it can on the shards' threads. After 23 servers were
restarted within 40 s, it read over 130 million records in 3 minutes. Meanwhile the median write took 66 ms and the median read 47 ms, where an idle lookup takes 5 ms.
It should yield to clients, as resync does.

A metadata node that is stopped does not hand over its groups first, so each such restart costs an election of 1.0 to 1.5 s.
