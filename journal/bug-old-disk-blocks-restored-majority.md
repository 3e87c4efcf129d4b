# One disk of an earlier restore leaves a restored group without a leader

Found by a model that did not write the code. Open.

- **Symptom.** An older backup is restored, and then a newer one that was made before the first restore. One node keeps its disk, against the procedure.
  It wins the election, the restored replicas delete themselves, and the group has no leader again.
- **Cause.** A restored position has the backup's incarnation plus one, which is below that of any restore or override after the backup. So
  `Node::can_vote_for` and `RestartProof` prefer the old disk. `Node::receive_append` then deletes each conflicting replica, although the leader needs them for its quorum.
- **Workaround.** Empty the directories of all metadata nodes, and restore again.
- **Possible fix.** A restored replica votes for a log that is not restored only if no majority of restored replicas reports. This changes the election
  rule and the vote floor, and a restored minority must still adopt the state of the others.
- **Test.** `known_issue_old_disk_blocks_restored_majority`.
