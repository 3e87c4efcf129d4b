# Releasing thousands of locks on one file took quadratic time

Found by a model that did not write the code.

**Symptom.** The mount stalled, and so did the shard if the locks were lost.

**Cause.** For each close, the mount visited all lock owners of the file several times. The shard had a session's lost locks on a file in one record, and rewrote it for each release.

**Fix.** The mount indexes the owners by handle. If 256 locks are lost at once, the shard spreads them over 251 records by owner. A record for each owner was rejected:
the transaction that revokes them would write up to 262,144 more keys.

**Test.** `SharedLocks.ReleaseOfALostLockDoesNotRewriteTheOthers`.

**Cost.** A new key in format version 6. A session without lost locks saves one read of the store in each lock request.
