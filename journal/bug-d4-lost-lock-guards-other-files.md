# A process that had lost its lock damaged other files

Found by a model that did not write the code.

**Symptom.** A SQLite writer resumed after a pause of its mount. Its database writes were refused, but its journal of old pages was saved,
and the next reader rolled back another writer's commits.

**Cause.** The fence covered only the locked inode.

**Fix.** The changes of a process with an exclusive lock, and of its descendants, carry that lock's session incarnation. The lock's shard
checks it in the committing transaction. For another shard the client asks the lock's shard first, and the change requires the other shard's incarnation
from before that answer. Fencing the whole mount would let one idle lock holder stop all its users.

Not covered: holders of shared locks, callers outside the mount's PID namespace, and a change to another shard that is checked and then
delayed until the lock's session has expired but that shard's has not.

**Test.** `test_mount_lost_locks.py`, `LockFencing.RefusesTheBufferedWritesOfTheHolderToAnotherFile`.

**Cost.** A lock holder that changes other files asks each shard involved once a second, and so waits while a lock's shard is down. Each exclusive
lock reads /proc. Not measured.

**A test that expected the old behaviour.** `test_paused_mount_cannot_write_after_it_lost_its_lock` expected a write to another file, made under
the lock, to be saved after the pause. That is the write which this fix refuses. The test now makes it before the lock, and
unlinks its open file during the pause, because an expired session [retains the files unlinked earlier](bug-m3-pause-deletes-unlinked-files.md).
