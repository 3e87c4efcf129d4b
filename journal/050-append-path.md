# The append path on a shared disk

## Problem

In the main benchmark 600 targets share one virtio disk (ext4 without a journal, write-back cache, no FUA). Every
batch costs a data write, a metadata write and a share of a flush, and the goal is 1.3x of a sequential probe.

All figures are from a 32-core machine on which compilers and other tests ran at the same time. The probe (4 threads,
4 MiB direct writes, one sync) varied from 123 to 2,424 MB/s during these runs. Variants ran alternately. Request counts
and CPU are repeatable; throughput differences below 20% are not.

## System calls alone

600 threads, one file each, 3 GB a run, three runs. Requests are from `/sys/block/vda/stat`, where a sync seems to count as
one write even if it has no metadata.

| 64 KiB batches | MB/s | Write requests a batch | Device bytes / data | System CPU a batch, µs |
| --- | --- | --- | --- | --- |
| Extend, fdatasync | 804, 741, 670 | 2.89 to 2.99 | 1.07 | 387, 519, 724 |
| fallocate in 1 MiB steps, fdatasync | 941, 610, 566 | 2.65 to 2.70 | 1.06 | 311, 483, 596 |
| fallocate 6 MiB, fdatasync | 1054, 833, 627 | 2.18 to 2.40 | 1.03 | 240, 374, 494 |
| Extend, O_DSYNC | 671, 557, 544 | 2.88 to 2.98 | 1.07 | 455, 541, 640 |
| fallocate 6 MiB, O_DSYNC | 839, 761, 760 | 2.15 to 2.34 | 1.03 | 361, 376, 375 |
| ftruncate to 6 MiB, fdatasync | 757, 778, 688 | 2.16 to 2.34 | 1.03 | 406, 363, 453 |
| Overwrite written blocks, fdatasync | 1195, 886, 871 | 2.13 to 2.18 | 1.01 | 412, 462, 495 |
| fallocate 6 MiB, no sync | 1195, 1084, 1053 | 1.02 | 1.00 | 188, 164, 222 |

With 256 KiB batches, the synced variants that write new blocks were all within 842 to 1,179 MB/s. The kernel merged
the flushes: 0.02 to 0.06 a batch.

Wrong guesses: 1 MiB steps were expected to capture most of the gain, and captured about a third of the saved requests. And
unwritten-extent conversion was expected to cost a request in every batch; it is barely above overwriting.
Overwriting would need segments that were zeroed first, which doubles the bytes, or recycled ones, which a first burst does
not have and which keep space from the file system.

## The engine

`storage_benchmark --processes 600 --blobs 60000 --resync`, 32 KiB blobs, four runs, with the probe at 1434, 630, 931 and
1295 MB/s. Each row changes one thing against the first.

| Variant | MB/s, 4 in flight | CPU µs a blob | MB/s, 16 in flight | CPU µs a blob |
| --- | --- | --- | --- | --- |
| Preallocation, write, then fdatasync on a helper thread | 1363, 510, 809, 1007 | 157 to 250 | 1325, 1088, 1124, 1171 | 121 to 180 |
| One io_uring write with RWF_DSYNC | 1361, 786, 850, 895 | 96 to 164 | 1275, 1237, 1157, 1170 | 90 to 152 |
| No preallocation | 1081, 771, 827, 879 | 220 to 334 | 252, 1118, 1265, 1018 | 139 to 197 |
| 1 MiB segments | 945, 866, 851, 886 | 322 to 384 | 605, 1147, 947, 1016 | 194 to 306 |

## Decisions

- **RWF_DSYNC.** Same throughput, about 35% less process CPU with small batches. Part of that is the saved hand-off and
  wake-up. Part has probably only moved to a kernel worker, which process CPU does not show; the machine was too
  busy to measure the total.
- **Preallocate in steps of 4 to 64 MiB**, a quarter of what the burst has written so far, and truncate when idle.
  Whole segments for 600 targets would take 19 GB.
- **Segments of 32 MiB or more.** Small segments double the CPU, and are not needed to save space, because the file grows in
  steps. The directory sync runs concurrently with the first batch, and the footer with the next ones.
- **One batch in flight.** On the shared disk, batch size decides: 16 in flight beat 4 in three of four runs. A second batch would halve it. Recovery
  also relies on only the last batch being in doubt. A lone target pays for this: about half of the probe (757 of
  1,490 MB/s in the quietest run). Pipelining was not built.
- **Batches of at most 4 MiB.** With 8 MiB, one target used 40 to 42 µs a blob and wrote 330 to 350 MB/s. jemalloc 5.3
  unmaps a freed block of 8 MiB at once, so each batch was page-faulted again. With 4 MiB it is 16 to 19 µs. Blobs of 8 MiB
  still pay: 11 to 12 ms each, against 4.4 to 4.7 ms with `oversize_threshold` raised. Raising it in `MALLOC_CONF` alone
  changed nothing; `arena.0.oversize_threshold` had to be set as well.
- **4 KiB alignment of batches**, although this disk has 512-byte sectors: a smaller write could tear an
  acknowledged neighbour on a disk with larger physical sectors. Padding and headers cost 3.2% with 4 in flight and 0.9% with 16.

Not tried: I/O priorities for reads. A target's scheduler cannot see the 599 other processes in the device's queue.
