# Some ways of giving up a lock did not save, or kept the lock

Found by a model-run check of the released programs.

**Symptom.** A `flock` upgrade that had to wait released the shared lock without saving, which lost a record. A downgrade whose save failed kept the exclusive lock. `close` gave EIO after a lost POSIX lock, without any writes.

**Cause.** Each way had its own sequence. A refused upgrade drops the shared lock on the shard, but only a downgrade saved first.

**Fix.** All pass `save_and_release`, which releases the lock even if the save fails. `close` ignores the loss of the lock itself.

**Test.** `test_mount_lock_releases.py`.

**Cost.** A `flock` upgrade waits for the saves of the mount.
