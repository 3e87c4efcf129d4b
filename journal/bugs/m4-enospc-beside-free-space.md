# M4 and M10: ENOSPC while one server had free space

Found by long runs: [twenty bursts](../352-twenty-bursts.md) at 80% full, and `WritersWaitForTheSpaceOfDeletedFiles`, which failed with 7 of 120 seeds.

**Cause.** The free space was in fewer failure domains than a file needs: on a slow disk that writers had avoided, on one new server, or, in the test,
on a target that chance had left with 55 blobs beside three with 70. Background rebalancing would have freed the others within 20 s. Writers waited for deletions,
resync and compaction, but not for that.

**Wrong guess.** That the test's writer missed space that deletions were about to free. The full targets had no garbage.

**Fix.** A writer without space asks the first shard to rebalance now, and waits while it does. After a run that moved nothing, requests start none for 10 s.

**Tests.** `FullCluster.WritersWaitForRebalancingIfOneDomainHasAllFreeSpace` and `FullCluster.BurstsContinueAt80PercentWithASlowDiskAndALostServer`. The latter
also checks that the backlog ends after servers join. The earlier test passes with seeds 1 to 150. The run of journal 352 was not repeated on real processes.

**Cost.** One more request before ENOSPC. The wait is still at most 60 s.

**Accepted files without space for their redundancy**, in 2 of 16,000 runs on ff6ab01, did not recur in 27,000 runs on bf94b79, which has the fix of [L1](l1-resync-fills-cluster.md).

## Other seeds of the burst test

A change of the schedule made `BurstsContinueAt80PercentWithASlowDiskAndALostServer` fail. On 5407605 it fails with 2 of 100 seeds.

**Cause.** The free space was on the slow disk, where the latency window admitted 256 KiB of resync writes at a time. The others timed out after 30 s,
and were sent again while still queued, so rebalancing freed nothing in the writer's 60 s.

**Fix.** An operation passes the window after 5 s (`Scheduling.ResyncWriteLeavesTheLatencyWindowBeforeItsCallerTimesOut`). Of 60 seeds, 4 instead of 13 have such timeouts, and 1 instead of 3 fails.

**Cost.** A disk with over 5 s of resync backlog can again have 16 MiB queued ahead of clients. Their latency was not measured.

**Open.** In the remaining seed the slow disk is itself full until compaction, and resync writes to it still time out.
On 0c93ac7, none of 600 seeds failed, but the cause is still there: the slow disk takes about 0.35 MiB/s, repair comes first, and the writer waits at most 60 s.
`known_issue_enospc_beside_slow_disk` shows ENOSPC beside a slower disk, with 12 of 12 seeds.

Two attempts did not shorten the writers' waits, and were dropped. A wait without a bound was not tried, because it can block a writer for a whole repair.

| Variant | Longest put of a seed: median of 30 | Maximum |
| --- | --- | --- |
| Unchanged | 25 s | 40 s |
| Background rebalancing from 32 targets at a time instead of 4 | 25 s | 41 s |
| A timeout of 50 s instead of 30 s for resync writes | 25 s | 37 s |

A longer wait would not help that test. With 8 s for each disk operation, its log shows that all 23 concurrent moves time out after 30 s, and that the target is then marked as down
because one operation has been pending for 62 s. A fix must first make moves succeed. Three more attempts did not, and were dropped. The test needs 27 files.

| Variant | Files stored with seeds 1 to 6 |
| --- | --- |
| One move at a time | 0 to 10. In the log of seed 1, that single move timed out after 30 s |
| A wait without a bound while rebalancing runs | 0 to 3 |
| Both | 0 to 10, as with the first alone |
