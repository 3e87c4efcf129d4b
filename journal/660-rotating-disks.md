# Rotating disks

## Problem

The engine was tuned on flash. With a head in the simulated disk (250 MB/s, 10 ms a seek, 8.3 ms a sync), it reached 56% of the sequential rate for writes, 25% for
migration and 15% for repair, and needed 768 s to open a full 20 TB disk. The goal was 70% for the first three.
All times are virtual. [Performance](../docs/performance.md#rotating-disks) has the method and the final figures. "Before" is the same program with `--flash-profile`.

## Changes

| Cause | Change | Measured |
| --- | --- | --- |
| A batch of 4 MiB takes 17 ms, and its sync 8 ms | Batches of 32 MiB, 64 MiB in progress, one stream | Writes: 56% to 75% |
| Each background read took a seek, and small write batches came between them | Sweeps in disk order, which alternate with the batches | With the larger batches, migration: 24% to 38% (400 MB a disk). Repair: 15% to 19% |
| The first reads of a segment each opened it, and the opens ended in random order. One trace had 135 seeks for 144 sorted reads | Open the segment before joining a sweep | Together with the next row, migration: 38% to 70% (800 MB a disk) |
| A rule polls each file with a random backoff, so the checks of neighbouring blobs arrive up to 0.5 s apart | A check waits up to 1 s for its neighbours while the disk is written | |
| A young target's segments had 32 MiB, and each new one costs three syncs and two seeks | They start at 256 MiB. This was the last change | Writes: 76% to 88%. Migration: 69% to 74% |
| Scrub read 512 KiB at a time at its full rate | Reads of 8 MiB, and a tenth of a busy disk | Writes beside scrub: 40% to 76% |
| Compaction sought twice for each 2 MiB | Appends of 16 MiB | 31% to 78% |
| 74,505 footers | Segments of 2 GiB: 9,313 footers | 768 s to 108 s, with the scan of one full open segment |

Compaction and scrub listed a segment by a scan of the whole index, which has 42 million entries on such a disk. They now read the footer if the index has over 16,384 blobs and 16 times those of
the segment, on flash too. The saving was not measured.

## What misses the goal

**Repair.** A rebuilt unit needs eight reads of 469 KB, and 70% needs 5.8 MB for each seek. Traces show that the shards' order is unrelated to the order on a disk if several clients wrote.
With one writer and one shard it is roughly the disk's order, but the workers' queues spread it over 100 MB, and repair reaches 26%.
No order would help a real cluster: in a placement group of 720 disks, about 1% of a survivor's blobs share a stripe with the lost disk (calculated).
Units of 6 MB would need stripes across files, and so one blob in several records. Repair is fast there because all 720 disks take part.

**Migration** meets the goal only as traffic: half of it is the check before a release. From the command to the last release it is 61 to 62%, which includes the rule's delay and the last checks.

| Variation | Writes | Migration |
| --- | --- | --- |
| A sync of 28 ms, as if the file system sought to its journal and back | 73% | 67% |
| 11 MB in flight for each disk, not 45 MB | 68% | |
| One shard, so 50 MB in the rule's window for each disk, not 200 MB | | 48% |

## Options that were not built

| Option | Why not |
| --- | --- |
| A checkpoint of the index, for the start | It would save about 100 s of a 30 minute failure delay, and be a second record that can disagree with the segments |
| An index on the disk | A second seek for each read. The limit in memory is 3.1 GB for 20 TB |
| Verify neighbouring blobs ahead, and answer checks from that | A check could then confirm a blob that was damaged before its command began |
| Trust `queue/rotational` alone | Virtio disks always report 1. A wrong "disk" keeps small files off a pool and triples its failure delay, so known virtual devices count as flash |

The detection was tested only on a model of sysfs.

The first planted bug for the index limit gave clients the last eighth too. 3,000 seeds did not find it, because the resync reserve keeps some entries free as well.

## Index entries for resync

A tester found that the last eighth of the index was too small for resync. Reservations, the deferral budget and the admission of mirrors count bytes, so first copies of 8,000-byte files took
seven eighths of the entries. With `target_index_size = "64K"`, 951 of 2,560 accepted files with three mirrors kept one copy, and resync never finished.

| Option | Result |
| --- | --- |
| Count each missing blob as at least the share of one entry | Exact, but shards would need each pool's share, in three mechanisms. Not built |
| No limit for resync | Leaves the memory unbounded. Not built |
| The limit stops clients, and resync may use ten times as many entries | Chosen: it covers the maximum of eight mirrors. The three cases of `test_index_limit.py` failed before and pass now |

Clients now get the whole limit, so a blob's default share is 224 kB. Pending copies above the factor still stall until the limit is raised; `docs/known-issues.md` lists that.
The simulation's check now sends its puts in batches of 96, because it needs ten times as many.
