# Churn on a nearly full cluster

## Problem

S2: churn at 75% full lost 90% of its throughput, and `steady` at 80% failed with ENOSPC (G5).

## Steps

1. **Wait, and free space sooner** ([250](250-space-reservations.md)). The reproduction of S2 then had no error, and its last three
   bursts took 1.1 times as long as its first three, on a busy machine. I had expected compaction to be the cause. It was the delays before a deletion.
2. **A current map.** `steady` still failed with 82% of the space stored, because its targets filled unevenly, and 8+2 needs ten with space.
   A burst took as long as the probe interval, so writers placed by old figures. A target now asks for a probe when
   its free space has changed by an eighth, and counts reclaimable garbage as available. The same run then failed at 85%.
3. **Smaller segments on small targets**: a 48th of the capacity instead of a sixteenth. The compaction reserve is one segment, so
   clients can use 92% instead of 87%. Targets above 12 GiB are unchanged.
4. **Separate segments for the output of compaction.** Segments follow the order of writing, so a checkpoint is already together.
   Compaction undid that by mixing survivors into the next checkpoint.

Lifetime hints from clients, such as the directory, were not built. They would separate jobs that write at the same time, at the cost
of smaller batches. Repair and rebalancing still write into the segments of new data.

## Result

`steady --scale 0.1 --clients 8 --bursts 20` on 16 targets of 170 MiB on tmpfs, with TLS. Live data peaks at 80%.

The variants ran alternately on a machine with a load average of 77 to 180. A run stores 15 GB. None had an error or a wrong byte.

| Variant | Bursts 1 to 3: mean time to durable, s | Burst 20: protected, s | Copied by compaction, MB |
| --- | --- | --- | --- |
| Separate segments | 0.78, 0.41, 0.59 | 0.53, 0.61, 0.62 | 0.8, 16.0, 1.1 |
| Shared segments | 0.51, 0.62, 0.66 | 0.46, 0.66, 0.63 | 16.6, 28.8, 0.7 |

So burst 20 took 0.7, 1.5 and 1.1 times the first ones; the goal is 1.3. One run on a quieter machine was worse: bursts rose
from 0.23 s to as much as 0.50 s, with 179 MB copied. Probably a faster burst overtakes the deletion, and compaction copies
blobs that are about to be deleted.

At 80% almost nothing is copied, so step 4 makes no clear difference. Before step 3, with 83% live, it cut the copying from 1,602 to
592 MB in one pair of runs, both of which ended with ENOSPC. It stays for such clusters. G5 was not run on capped disks.
