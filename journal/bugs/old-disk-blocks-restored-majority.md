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

## After a node had been replaced

Found by a model that tested the fix. A restore numbers the nodes from 1, so an old disk has other node ids.

| Cause | Fix | Test |
| --- | --- | --- |
| The old disk's own id differed, so it counted as a lost log, and the root group refused it | It reports its position, and counts as an old disk if that is of another backup. It then replaces the node of its name | `Incarnations.RestoredMajorityAdmitsAnOldDiskWithAnotherNodeId` |
| The restart proof took its voters from the old disk's report | Such a report has the receiver's voters | `Incarnations.RestoredMajorityIgnoresTheVotersOfAnOldDisk` |

Accepting any lost log beside restored disks was rejected: one old image of a restored disk and one lost disk would then lose changes without an override.
