# The late unlock of a killed holder released its replacement's lock

Found by a model that did not write the code.

**Symptom.** A worker with an `fcntl` lock was killed during a slow save. Its replacement took the lock, and then another mount got it too.

**Cause.** SIGKILL ends the wait for the exit's FLUSH, whose handler runs on. The kernel frees the descriptor table, and the next `fork` reuses its address,
which is the lock owner's id. The handler then unlocked that owner.

**Fix.** A lock request waits for all abandoned requests on its file that can change something.

**Test.** `test_killed_holder_does_not_unlock_its_replacement`.

**Cost.** Also a request that would not wait for a conflict waits for the killed process's save.
