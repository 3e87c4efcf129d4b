# `metadata remove` kept a dead voter and deleted a live replica

Found by a model that did not write the code.

- **Symptom.** One of five nodes was down, and another was removed. Most groups shrank to two live voters of three, so one restart stopped them.
- **Cause.** The placement ignored that a node was down until its failure delay had passed. Raft needed only a healthy majority of the new voters.
- **Fix.** A node that is down loses its replicas first and gets new ones last. A leader shrinks its group only after a second, and not if it would keep a failed voter and drop a working one.
- **Tests.** `MetaMembership.ShrinkingGroupsPreferNodesThatAreUp` and `GroupsDoNotShrinkToAVoterThatHasJustFailed`.
- **Cost.** If a node fails just before a removal, that waits until the node returns, is removed, or passes its failure delay.
