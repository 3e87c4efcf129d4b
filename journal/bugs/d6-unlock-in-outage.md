# The lock of a process that exited during an outage stayed

Found by a model that did not write the code.

**Symptom.** After 60 s without metadata nodes, the locks of exited processes lasted as long as their mount.

**Cause.** The mount sent each unlock once.

**Fix.** `LockTable` repeats an unlock until the shard confirms it, and sends it before any later request of that owner.

**Test.** `test_lock_ends_with_a_process_that_exits_during_an_outage`.

**Cost.** None known.
