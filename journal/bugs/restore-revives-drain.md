# A restore revived a drain and a pause

Found by a model-run check.

**Symptom.** Servers were draining at the backup, and were enabled later. After the restore they drained again, so no server took writes. An old `resync pause` returned too.

**Cause.** The restore reset failures and maintenance, but not these two.

**Fix.** It ends the pause, and the drains of the targets that are not removed.

**Cost.** A drain or pause that was still in effect must be started again.

**Test.** `test_restore_ends_the_drains_and_the_pause_of_the_backup`.
