# A running command of root renewed the lock of a dead holder

Found by a model-run check of [the fences of commands](command-passes-lock-fence.md). It affected only availability.

**Symptom.** A mount and a user's lock holder were killed during root's `ridge rm -r`. Another mount got the lock after 100 s instead of 33 s: 30 s after the last removal.

**Cause.** Root is a user of every lock, so its command carries all of the mount's fences. Each confirmation renewed the holder, because the lock had to outlast the cached confirmation.

**Fix.** Confirmations [are recalled](../920-recalled-fence-confirmations.md), so those for a command or a tree job renew nothing.

**Rejected.** Carrying only the fences of the locks from which the command descends. Root may act for a holder from which it does not descend, and would then pass the fence.

**Test.** `LockFencing.CommandDoesNotKeepTheLockOfAnEndedMount` and `test_running_command_does_not_keep_the_lock_of_a_dead_holder`, which failed before.

**Cost.** The command gets EIO once another owner has taken the lock, like any other user of a lost lock.
