# A call that a signal had ended took effect later

Found by a model that did not write the code.

**Symptom.** A killed `write` overwrote the record of the lock's next owner. A killed or interrupted lock request kept the lock.

**Cause.** The mount answered EINTR and let the handler run on, or cancelled a lock request that the shard then executed.

**Fix.** A write that waits for buffer space is cancelled. A lock request is never cancelled: if its caller has left, or its outcome is
unknown, `LockTable` restores the earlier locks. A sibling: exit closed a POSIX lock file before the data file was saved, so that close
now saves the other files of the process first. That was not enough after SIGKILL, which ends the wait of each of those closes.

A rename or unlink that a paused node has received cannot be recalled, and a fatal signal must end the wait. Such a change can still follow
the death of its process, as with a crashed client, but the mount releases no lock until its request has ended.

**Test.** `test_mount_lock_lifetime.py`: the tests of interrupted and killed requests, and of exit.

**Cost.** Unlocks on a mount wait for its killed processes' unfinished changes, for up to the shard timeout. A signal ends a lock
request to a silent shard after 1 s instead of at once.
