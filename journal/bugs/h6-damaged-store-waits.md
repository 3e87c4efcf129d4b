# H6: a group with a damaged store waited for ever

Found by the simulation (1 of 1,500 `meta-bit-rot` seeds). A model that did not write the code added seeds 7300706 and 7305945.

- **Cause.** A restarted leader that could not commit offered a snapshot from before the start of the damaged replica's log.
- **Fix.** 6edc598 again (see T1 for its revert): the replica reports its commit index, and the leader adopts it if its log has that entry.
- **Test.** `RaftNode.LeaderLearnsTheCommitIndexFromAReplicaWithoutAStateMachine`.
- **Cost.** One more position in each append reply. Not measured.
