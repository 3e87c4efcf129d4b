# ENOSPC during slow rebalancing

Found by `FullCluster.BurstsContinueAt80PercentWithASlowDiskAndALostServer`, after unrelated changes had altered its timing.

**Symptom.** An 8+2 write failed with ENOSPC while a slow disk had 20 of its 32 MiB free. Only 8 of the 15 domains had space.

**Cause.** A writer waited for rebalancing for a fixed 60 s. Rebalancing moved about 100 KB/s to the slow disk, and its first sources were targets that the stripe already used.

**Fix.** The retry period restarts if rebalancing runs and the map shows more available bytes on a target of the pool than at the start of the period.
Rebalancing alone is no condition, because it may be stalled or work in another pool. Freed space alone is none either, because some target of a large, full pool always gains a little.

**Cost.** A write to an uneven, full pool can block for longer than 60 s. It still fails if the map shows no gain for 60 s, as with a disk that takes 8 s for an operation.

**Test.** `FullCluster.WritersWaitWhileRebalancingFreesOtherTargets`.
