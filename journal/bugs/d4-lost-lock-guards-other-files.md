# A process that had lost its lock damaged other files

Found by a model that did not write the code.

**Symptom.** A SQLite writer resumed after a pause of its mount. Its database writes were refused, but its journal of old pages was saved,
and the next reader rolled back another writer's commits.

**Cause.** The fence covered only the locked inode.

**Fix.** The changes of a process with a lock, and of its descendants, carry that lock's session incarnation. The lock's shard
checks it in the committing transaction. Another shard asks the lock's shard, which renews the session, and uses that answer for a third of the
session timeout. Fencing the whole mount would let one idle lock holder stop all its users. Only the callers outside the mount's PID namespace are
fenced together, because nothing tells them apart.

The first fix left out shared locks and those callers. It also had the client ask the lock's shard, so a change that was delayed after that answer
still took effect. The check of another shard still assumes that its leader's clock does not stop for 20 s.

**Test.** `test_mount_lost_locks.py`, `LockFencing.RefusesTheBufferedWritesOfTheHolderToAnotherFile`,
`Sessions.DelayedChangeIsRefusedAfterTheLockOnAnotherShardIsLost`, and the planted bug `lock-fence-ignores-other-shards`.

**Cost.** A lock holder's changes to other files wait while the lock's shard is down. Each lock reads /proc. A reader that has lost a shared lock
cannot write its output either. Not measured.

**A test that expected the old behaviour.** `test_paused_mount_cannot_write_after_it_lost_its_lock` expected a write to another file, made under
the lock, to be saved after the pause. That is the write which this fix refuses. The test now makes it before the lock.

**Open.** A commit carries the fences of all its changes, so one lost lock also fails the unsaved writes of other processes to that file
(`known_issue_lost_lock_fails_other_writer`).
Saving the other bytes alone was considered, and not built. Their writer's `fsync` covers the whole file, so it would either hide the discarded writes of the
holder, or fail for bytes that were saved.
