# A lost lock fenced other shards late if its shard's clock was fast

Found by simulation seed 9408271 of a85a08a3 (`two lock holders: both extended the guarded file`), the only such seed of the first 11,000. The rule is the same in 0.5.0.

**Symptom.** A former holder changed a file on another shard 0.7 s after another owner had taken its lock.

**Cause.** A confirmation renewed the lock for a session timeout on the clock of the lock's shard. The shard that asked used it for a third of that timeout on its own clock (`FenceChecker`).
That holds only while the first clock runs at most three times as fast as the second. In the seed, the timeout was 8 s, and the lock's node ran five times as fast:

| Time | Event |
| ---: | --- |
| 17.07 s | The lock is renewed without its session, and the other shard caches that until 19.74 s |
| 18.77 s | Another owner takes the lock, whose renewal ended at 18.67 s |
| 19.46 s | The former holder's second change has succeeded |

**Fix.** The lock's shard [recalls the confirmations](../920-recalled-fence-confirmations.md) before another owner gets the lock. A cluster of format version 5 keeps the old rule.

**Test.** `LockFencing.FencesOtherShardsAlthoughTheClockOfTheLocksShardIsFast` and `LockFencing.RecallsTheConfirmationsOfAnEarlierLeader`, which failed before, and the planted bug `recall-keeps-confirmation`.

**Cost.** The lock of a silent mount stays taken while a shard that it has changed has no leader.
