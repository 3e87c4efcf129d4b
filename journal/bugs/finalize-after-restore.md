# After a restore, a finalization overlooked older servers

- **Found by** a model-run check of 0.5.0.
- **Symptom.** `upgrade finalize` succeeded although servers had gone back to the older program after the backup.
- **Cause.** The restored map had their versions as of the backup.
- **Fix.** A restore or an override lowers each server's version to the cluster's. A server with a newer program then registers again.
- **Tests.** `test_finalize_after_a_restore_knows_the_programs_of_running_servers`.
- **Cost.** `upgrade status` lists newer servers as older for about 5 s after a restore.
