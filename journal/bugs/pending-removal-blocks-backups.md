# A waiting `metadata remove` made backups fail

Found by a model that did not write the code. It is a regression of [the wait before a group shrinks](removal-keeps-dead-voter.md).

- **Symptom.** One of five nodes failed just before another was removed. `backup create` and `metadata remove` reported a group without a leader, although it served files.
- **Cause.** The removed node stayed a voter and led its groups. A backup asked only the replicas in the map, and the health check skipped removed nodes.
- **Fix.** Both also ask every other node that is up, as clients do. The removal itself still waits.
- **Test.** `test_backup_succeeds_while_a_removal_waits`.
