# Seed 7303865: a mirror names a blob that does not exist

**A fault of the store.** On 8d5bd20 a file was reported as protected although a mirror lacked two blobs. With one copy, the loss stayed out of `lost list` until a read or scrub.

**Cause.** A build that only adds log lines, and has the same trace hash, shows:

| Time | Event |
| --- | --- |
| 9.84 s | An empty disk joins as target 6. Delayed messages keep the new map from shard 2. A resync worker with a newer map stores two blobs there, under an old grant of that shard |
| 10.64 s | The server returns with an old image of that disk. The target's `reconcile_sequence` becomes 2 |
| 12.046 s | Shard 2 sees target 6 for the first time, with sequence 2, and then commits the two blobs |

A shard distrusts the blobs of grants that are older than a target's last possible loss. It noted that boundary only when a known target's sequence *changed*, so for a new target it trusted every grant.

**Fix.** The first mark of a target also records the next grant id. [The shard then asks the target](../426-shard-confirms-saves.md) for each older blob before it commits it.
On 8d5bd20 that line alone makes the seed pass, but it also changes the run's timing, so the directed test is the proof.

**Test.** `Repair.CommitOfABlobThatATargetLostBeforeTheShardKnewItIsRefused`. Without that line the commit succeeds, and the file cannot be read.
