# A former sole metadata node superseded the restored one

- **Found by** a model-run test of [journal 816](../816-progress-on-the-targets.md), before any release had it.
- **Symptom.** A sole node's backup was restored on another host, and the former host started again. After its next restart, the restored node took its own disk for old, and did not serve while one of four storage servers was down.
- **Cause.** Both nodes have the id 1, so the former one concluded that no other replica existed. It started a higher incarnation, which replaced the progress on the targets.
- **Fix.** A sole voter starts an incarnation by itself only if the targets know no later one.
- **Test.** `test_disk_from_before_a_restore_does_not_supersede_the_restored_disk`.
- **Cost.** A disk from before the last incarnation needs `ridge metadata override --sole-voter`. That includes an old disk that is put back twice.
