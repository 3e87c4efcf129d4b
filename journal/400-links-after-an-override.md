# An overridden shard does not trust its links

**Problem.** An override discards one shard's half of a rename, link or unlink. In 0.4.0 the shards repaired their entries within seconds, but until then:

- Removing a file's recorded name [deleted it under its other name too](bugs/override-leaves-file-two-names.md).
- The restored name of a removed, open file [took saves, and the last close deleted them](bugs/override-revives-name-of-unlinked-file.md). No scan repaired that.
- A directory showed two names until the overridden shard had reached the others.

**Design.** The key `b` now stays until every other shard has *finished* its scan. Each leader of a shard with that key:

1. refuses all requests, also prepares, until each other shard has durably started a scan;
2. polls them once a second, and meanwhile keeps each unlinked file as an orphan, so that a scan can still record a name for it;
3. erases the key, and deletes the remaining orphans.

An inode without links is repaired like any other, and no quota refuses that. While a shard's scan is pending, it hands out a name only after the inode's shard has confirmed it.

**Holes that the first design had.** All were found by reading the code.

| Hole | Fix |
| --- | --- |
| An open with `O_CREAT` used a name without the check of a lookup | A create checks it too |
| A client answered a directory's second name from its lease | The start of a scan recalls the leases of present names, and none is granted until its end |
| A check that timed out, or a repair that failed, let the request proceed | `kBusy`. Only a directory without any path from the root proceeds |
| The repair of a partitioning ignored a failure of `repair_entries`, and moved the entries | It fails, except for a refusal, which can depend on that partitioning |
| An ordinary partitioning could move unchecked entries to a shard that had finished | Its deciding transaction refuses while the scan is pending |
| A moved entry could arrive on its inode's shard, where no scan looked at it | The scan checks all entries of another shard's directory |
| A scan could overtake a prepared transaction that adds an entry | It waits for those that are prepared when it starts |
| A repair that asked the wrong partition got "not found", which counted as success | The scan checks again, and repeats if nothing has changed |

Only the first two have directed tests. The simulated check reaches partitionings in 166 of 600 seeds.

**Rejected.** Waiting for the scan inside the request that starts it, as the prototype did. A scan of millions of entries outlasts that request, and each retry would start the scan again.
Storing that step 1 is done: it would save a rescan after a failover, for one more stored state.

**Cost.** Not measured on real processes. Without an override, each request tests one more value in memory. After one, a shard without a leader also stops the overridden shards
and the names of its inodes, space returns only after the scans, and a directory that grows beyond 524,288 entries meanwhile stays on one shard.

**Tests.** Five tests in `TwoShardIncarnations` fail with the libraries of 8d5bd20: `UnlinkBeforeTheScanKeepsTheOtherName`, `FileWithoutANameIsDeletedAfterTheScans`,
`OverriddenShardServesNoNameUntilTheOtherShardScans` and the two about a restored name. `scripts/simulate --override` passed 630 seeds. It found the planted bugs
`override-trusts-links` at seed 60 and `entry-scan-skips-orphans` at seed 5.

**Remaining.** A coordinator that got the overridden shard's vote before the outage could decide only after the override and after its own scan. It waits 10 s for votes, so it would have to be
paused meanwhile without losing its term. That leaves an unrecorded entry for `ridge fsck`.
