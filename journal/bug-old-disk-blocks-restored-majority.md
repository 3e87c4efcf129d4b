# One disk of an earlier restore leaves a restored group without a leader

Found by a model that did not write the code.

- **Symptom.** An older backup is restored, and then a newer one that was made before the first restore. One node keeps its disk, against the procedure.
  It wins the election, the restored replicas delete themselves, and the group has no leader again.
- **Cause.** A restored position has the backup's incarnation plus one, which is below that of any restore or override after the backup. So
  `Node::can_vote_for` and `RestartProof` prefer the old disk. `Node::receive_append` then deletes each conflicting replica, although the leader needs them for its quorum.
- **Fix.** The upper bits of a restored index now identify the backup. A restored replica neither votes for a log with other bits nor takes it as its vote floor.
  A majority of such logs still elects a leader by itself.
- **Limit.** Two backups share those bits if their indexes are equal modulo 4,096.
- **Failed attempt.** Refusing only logs that end below the restored index. The old disk had the longer log.
- **Rejected.** Preferring a restored majority to every other log. An old image of a restored disk and a node that was restored late would then undo acknowledged changes.
- **Test.** `Incarnations.RestoredMajorityElectsALeaderDespiteADiskOfAnEarlierRestore`.
- **Cost.** None.
- **Still open.** A model that tested the fix found that a restore numbers the nodes from 1, and the restart rule then waits for an id that a replaced node's old disk does not have. No fix was tried.
