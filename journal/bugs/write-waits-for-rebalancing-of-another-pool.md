# A write to a full pool waits for the rebalancing of another pool

Found by a model-run test of the [fix for ENOSPC during slow rebalancing](enospc-during-slow-rebalancing.md), which caused it.

**Symptom.** Pool `a` has six full targets of 64 MiB, and a mount overwrites six files of up to 900 KB in it. Pool `b` rebalances 8,000 small files to a new server that is paused most of the time.
A `ridge cp` of 64 MiB to `a` was still blocked after 200 to 260 s in three of three runs. 0.5.0 gives ENOSPC after 60 s, and so did the faulty code without the overwrites or without the new server.

**Cause.** `StartRebalancingReply::is_rebalancing` was for the whole cluster, and `has_pool_freed_space` accepts a gain of one byte, without a limit on restarts.

The same state had a second fault. One run covered the pools that were uneven at its start, so a full pool that got a new server meanwhile was not rebalanced, and its writers got ENOSPC beside free space.

**Fix.** Background rebalancing has one run for each pool. The request names the writer's pool, and the reply is about that pool.
The field belongs to format version 6. Before `upgrade finalize`, rebalancing does not extend the 60 s, as in 0.5.0.

**Tests.** `FullCluster.WritersDoNotWaitForRebalancingOfAnotherPool` and `FullCluster.FullPoolRebalancesBesideAnotherPool`. They replace a test on real processes, which took 170 s while the bug showed.

**Cost.** The periodic check also runs during a rebalancing: one request to the root group every 10 s.
