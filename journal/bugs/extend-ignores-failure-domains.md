# New mirrors were admitted without space in another failure domain

**Problem.** With servers of 64, 64 and 400 MiB, a tester's `mirror extend` accepted 36 of 36 files, and 7 or 8 stayed unplaceable. The admission summed all targets.

**Fix.** The admission adds the file's current copies to the free space of their domains, and asks `count_placeable_bytes` whether all copies fit. Concurrent claims
count as files with the same placement. A new stripe needs its width, and ignores the other mirrors.

| Option | Why not, by reasoning |
| --- | --- |
| `count_placeable_bytes` of the free space alone | It assumes that half of the new bytes go to the large server, which has the first copies, so it admits twice too much |
| Require room for all copies anew | It refuses a large file on equal servers although its mirror fits |

**Failure.** The first version located the copies once, before a file's wait. With servers of 32, 32 and 400 MiB and 48 files of 2 MiB, it left 1 to 5 files unplaceable in four runs
beside background rebalancing, and none in three runs after `ridge rebalance` (loaded machine). A location now expires like the measured space.

Each extension now reads the file's chunk records. That was not timed.
