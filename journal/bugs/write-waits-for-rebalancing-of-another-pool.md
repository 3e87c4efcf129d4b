# A write to a full pool waits for the rebalancing of another pool

**Open.** Found by a model-run test of the [fix for ENOSPC during slow rebalancing](enospc-during-slow-rebalancing.md), which probably caused it.

**Symptom.** Pool `a` has six full targets of 64 MiB, and a mount overwrites six files of up to 900 KB in it. Pool `b` rebalances 8,000 small files to a new server that is paused most of the time.
A `ridge cp` of 64 MiB to `a` was still blocked after 200 to 260 s in three of three runs. 0.5.0 gives ENOSPC after 60 s, and so does the present code without the overwrites or without the new server.

**Probable cause**, read and not traced. `StartRebalancingReply::is_rebalancing` is for the whole cluster, and `has_pool_freed_space` accepts a gain of one byte, without a limit on restarts.

**Proposed fix.** The request names the writer's pool, and the reply says whether that pool is uneven.

**Test.** `test_full_pool_refuses_a_write_while_another_pool_rebalances` is expected to fail, and did in three of three runs. A first version, without `fsync` in the overwrites and without the pause before the copy, got ENOSPC after 60 s.
