# A running command kept the next mount from renewing an inherited lock

Found by a model-run check of [the recall of confirmations](../920-recalled-fence-confirmations.md), of which it was a regression. It affected only availability.

**Symptom.** After a restart of its mount, a lock holder changed a file every 2 s, beside a running `ridge rm`. A waiter got its lock after 35 s. Without the command, the holder kept it.

**Cause.** A shard cached one confirmation for all sessions other than the holder's. The busier command always requested it, and that request no longer renews the lock.

**Fix.** The cache has an entry for each requesting session.

**Test.** `LockFencing.NextMountRenewsTheInheritedLockAfterAChangeOfACommand`, which failed before.

**Cost.** Each command on a mount with locks needs its own confirmations: one round trip in 10 s for each fence and each shard that it changes.
