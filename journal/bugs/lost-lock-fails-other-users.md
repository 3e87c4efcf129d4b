# One user's lost lock failed all users of the mount

Found by a model that did not write the code.

**Symptom.** After a pause of the mount, a user without a lock got EIO for `touch` in its own directory.

**Cause.** Each mutation carried the fences of all locks of the mount.

**Fix.** [Fences for each user](../800-fences-for-each-user.md).

**Test.** `test_lost_lock_spares_other_users`, `LockFencing.SparesAUserWithAnIntactLockOnTheSameShard`, and the planted bug `lock-has-wrong-user`.

**Cost.** New fields in format version 6. Unless root is one of the two, a process with another uid and without the lock's descriptor is no longer fenced.
