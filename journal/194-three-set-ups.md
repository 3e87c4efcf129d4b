# What capped disks showed that memory did not

## Problem

The write path was tuned in memory and on a fast disk. Three of those changes did harm on 12 capped disks.

## Two regressions with one cause

A fixed limit decided that a server was slow. On capped disks every server is slow, so the limit only added work.

| Change | Effect | Fixed in |
| --- | --- | --- |
| A slow put moves to another target | `small` took 27.3 s instead of 21.5. The abandoned puts were still written: servers held 93 to 105 MiB instead of 80. | 48503f7 |
| A slow read is hedged | Reading back took 52 s instead of 18. | 23f875f |

## Reads behind parallel batches

In `large` with 8+2, the analysts' p99 was 189 to 300 ms, against 55 to 63 for 22a004f. On 100 servers it was 553 to 594 ms.

Each variant ran once. A first attempt was discarded, because the programs were still being copied to the capped disks.
The disks of the last three variants were disturbed in the second attempt too, so those figures are weak evidence.

| Variant | p99, ms | Outcome |
| --- | --- | --- |
| No parallel batches | 64 | Shows the cause: a read waits behind every batch in flight. A fast disk needs them. |
| Batches of 1 MiB | 40 | Rejected. The burst took 23.5 s. |
| No zero-copy writes | 359 | A wrong guess. |
| No reading around a slow server | 411 | A wrong guess. |
| **Parallel batches only after 12 MiB of large batches were fast** | 26, 28, 29, 70 | Chosen (5422e67). |

The chosen variant ran once on each of four clusters. Their idle p99 was 15, 22, 13 and 41 ms. 978 MiB were protected in 21.4 to 21.5 s.
The 100 servers and the bandwidth of one fast server (G18) were not measured again.

## Small files through mounts (G17)

| Process | CPU for each file, µs |
| --- | --- |
| Generator | 233 to 273 |
| Metadata | 312 to 377 |
| Mount | 806 to 970 |
| Storage | 448 to 517 |

The mount is the largest part. Exclusive directory leases would remove its round trip for each create; they are not built.

## Faults from the long seed search

| Seeds | Fault |
| --- | --- |
| 21100, 30864 | Patches were folded beside a `nosync` mirror (d50df00). |
| 74942 | A restore did not account for replaced disks. |

Both have regression tests.
