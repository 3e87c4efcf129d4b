# Status showed a backlog after both waits

**Found by:** the black-box test on 8fc8302, with 1,000 processes for 10 minutes. This was the only violation in 616,994 requests.

**Symptom:** `repair wait`, `resync wait`, `mirror verify` and `fsck` succeeded. 11 s after the waits, `status` had 34 unprotected files, none stale or degraded,
and one queued repair that was 300 s old. No server was down.

**Wrong guess:** that the waits had missed the 34 files. The test's administrators had removed their other mirrors or set `nosync`, `resync wait` had counted them, and the check allows them.
It failed for the queued repair.

**Cause:** that file was lost, and had been unlinked but not yet deleted. Every commit of a resync task returned a file from the queue's section of lost files to the backlog until its next pass,
and so did the rebalancer's moves of its remaining blobs. The run's logs fit this, but do not record moves.

**Fix:** a move leaves a lost file in its section. There is no cost.

**Test:** `Rebalancing.MovesOfALostFileAreNoBacklog`. Without the fix, up to 23 files counted as being repaired.
