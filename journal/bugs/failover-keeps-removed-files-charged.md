# After a failover, a dead client kept all removed files charged

**Found by** a model-run tester, as inexact usage in a recorded history. Release 0.5.0 did not charge open files without a name.

**Symptom.** For 30 s after a failover, a write gave EDQUOT although a removal had made room. The dead client had never opened the removed file.

**Cause.** Until every session had reported to the new leader, each file counted as open at its removal.

**Fix.** The charge depends only on the stored and reported opens. The deletion of the file still waits for all reports.
So a close ends the charge by itself, and a new leader ends that of each removed file without a stored open.

**Test.** `test_removal_after_a_failover_frees_the_quota_beside_a_dead_mount`, `QuotaOrphansAfterFailover`.
