# A running command of root renews the lock of a dead holder

Found by a model-run check of [the fences of commands](command-passes-lock-fence.md). It is open, and affects only availability.

**Symptom.** A mount and a user's lock holder were killed during root's `ridge rm -r`. Another mount got the lock after 100 s instead of 33 s: 30 s after the last removal.

**Cause.** Root is a user of every lock, so its command carries all of the mount's fences. Each confirmation renews the holder.

**Rejected changes.**

| Change | Why not |
| --- | --- |
| Confirm without a renewal | A shard caches the confirmation, so the lock must outlast that period. The command would also fail once the lock is taken |
| Carry only the fences of the locks from which the command descends | Root may act for a holder from which it does not descend, and would then pass the fence |

**Test.** `test_running_command_does_not_keep_the_lock_of_a_dead_holder` is expected to fail.
