# A round of trash purges waits only for its own deletions

With 79% of live data, the trash's tenth and the reserves fill the cluster. So each burst gets its space from [rounds of purges](590-trash.md). Bursts of 114 MB took 0.3 s, but some took 11 s.

The log of shard 1 showed why: a round that purged 11 MB, and the next one 11.2 s later. A round ended when no shard reported `is_deleting`, or after 10 s, and then slept for 1 s.
But a shard reports `is_deleting` for 9 s after any unlink, so beside the removal of the previous checkpoint each round took the whole 11 s. Even without that, a burst of 8% needs four rounds of over 1 s.

| Option | Outcome |
| --- | --- |
| Purge ahead of need, or make the first round larger | Rejected. The trash promises to give up a file only for its limit or for a write |
| Shorter delays | Rejected. The purge would outrun its deletions, and each round doubles |
| The round asks the shards that purged for the end of those deletions | Chosen. `WaitForDeletionsRequest` also ends their grace period, as a full target does |

The sleep covered writers whose attempt had failed before the deletions. Now the reply names the last finished round, and the writer repeats that id. A writer that has not heard of a recent round is told to retry, and
starts none. Writers wait for the round in their request, and retry without a backoff.

| | Before | After |
| --- | --- | --- |
| Ten bursts through a mount, slowest (three simultaneous pairs on a loaded host) | 10 to 12 MB/s | 139 to 171 MB/s; 79 in an earlier run |
| The last three against the first three | 9.6 to 20.6 times slower | 1.2 to 1.6 times |
| 72 files into a full cluster, in simulated time | 13.0 s | Below 1 s |

A cluster that is not finalized at format version 6 keeps the old wait.
