# A budget for the trash, from the leader's own disk

**Problem.** [`rm -r` into the trash exhausted a small metadata disk](bugs/trash-exhausts-a-small-metadata-disk.md).

**Method.** One node with 64 shards ran on a 200 MiB image, with 50 to 120 MB of incompressible symbolic links. The free space was sampled every 100 ms for at least 12 s after the start of `rm -r`. The host was overloaded.

| Variant | Runs | Ended without free space | Least free MiB: median | Runs that touched 0 |
| --- | --- | --- | --- | --- |
| Unchanged | 3 | 3 | 0 | 3 |
| A retention of 0, for comparison | 3 | 0 | 69 | 0 |
| The thread measures the disk every 50 ms, and a full disk's allowances follow the free bytes | 12 | 0 | 9 | 3 |
| **The same, and each removal is charged against the last measurement** | 9 | 0 | 23 | 1 |

The charge makes the bound independent of the removal's speed. It [applies only to a disk that is filling or full](bugs/trash-budget-on-a-healthy-disk.md). Between two measurements, a thread's trash grows by at most its part of half of the space above the threshold for a full disk.
A record is charged at most 4 KiB, because extended attributes and chunk records are not written again. Otherwise the removal of files with many of them could skip the trash on a healthy disk.
The free space still dips, probably because of compactions, which return it when they end or fail.

| Rejected | Why |
| --- | --- |
| Smaller constants | A bound that fits 50 MB would skip the trash on disks with gigabytes free |
| The free bytes in the cluster map | It would cover followers, but the map arrives too late, and would change with every measurement |
| The log's own measurement at each allocation | It stays low after the disk is enlarged, until the next allocation. Removals would skip the trash meanwhile |
