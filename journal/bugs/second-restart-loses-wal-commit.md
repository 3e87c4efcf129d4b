# A WAL commit can still be lost at the same mount point

**Found by:** a model that did not write the code.

**Symptom:** after a kill of the mount, a confirmed row was missing if the new mount was restarted within 30 s, or first answered `F_GETLK` for a free range. Each case repeated 3 of 3 times.

**Cause:** both make the mount forget the records of the killed mount's locks before those expire.

**Fix:** the shard [asks the lock's holder](killed-mount-loses-wal-commit.md), so the wait needs no records.

**Test:** `test_commit_survives_a_kill_and_restart_of_the_mount` with two restarts failed before.
