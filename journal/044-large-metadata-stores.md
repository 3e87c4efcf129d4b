# Creates and lookups with 50 million files stored

## Problem

`--workload metadata --storage 16`, with and without `--preload 50000000 --preload-size 0`, alternately on an idle 32-core
machine. The burst began 3 s after the preload's last file.

| Store | 2,000,000 creates, s | Metadata CPU for a file, µs | Lookup p50, ms | Lookup p99, ms |
| --- | --- | --- | --- | --- |
| Empty | 3.8, 3.2, 3.1 | 32, 26, 24 | 0.43, 0.39, 0.38 | 0.91, 0.67, 0.66 |
| 50 million files | 6.1, 10.4, 5.5 | 77, 91, 69 | 0.86, 0.93, 0.76 | 2.3, 2.0, 2.2 |

The preload itself took 237 to 243 s, so the sustained rate with five replicas on these cores is about 210,000 creates a second.

In a profile of three replicas of one store that grows to 12 million files, compaction is 18% of the CPU at first and 52% at the
end. On the loop thread, the lookup that proves a new name absent grows from 11% to 24%, nearly all in Bloom filters.

## Options

One store took 10 million synthetic files in 10 shards, with new directories for each 400,000. CPU in µs for the second half,
single runs:

| RocksDB options | Flush and compaction, for a file | Lookup of an absent name |
| --- | --- | --- |
| Leveled, 64 MiB files (kept) | 4.2 | 3.4 |
| 4 MiB files | 4.1 | 3.4 |
| The same, cut at each shard and key type | 4.1 | 2.1 |
| The same, with a base level of 1 GiB | 9.8 | 2.5 |
| Universal, 6 sorted runs | 2.6 | 4.2 |

Wrong guess: keys mostly ascend within a shard and type, so small files that are cut there should move down without a rewrite.
But every level-0 file spans all shards, so the merge into the base level rewrites that whole level, and that is most of the cost.
Universal compaction saves a third, and was rejected: it needs twice the space and keeps tombstones longer, and the lab deletes
as many files as it creates.

## Decision

The burst was paying for the preload. A checkpoint comes once an hour, not 25 in a row, so `--preload` now waits until the
metadata nodes are idle, and reports that time as `preload_compaction_s`. The burst after that wait is not measured yet.
