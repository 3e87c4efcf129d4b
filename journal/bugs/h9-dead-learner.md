# H9: a dead learner blocked the replacement of another node

Found by a model that did not write the code.

- **Symptom.** With five nodes, a replacement stayed a learner while another one was dead. One more failure stopped the group, although three nodes had all data.
- **Cause.** The leader changed the voters only once every learner had caught up.
- **Fix.** A learner that has caught up replaces a departing voter that lags. The number of voters stays, and the number of live ones rises.
- **Rejected.** Promoting each learner at once: on the way from one voter to three, two voters are less available than one.
- **Test.** `RaftNode.DeadLearnerDoesNotDelayThePromotionOfAnother`.
- **Cost.** One more configuration entry when several nodes are replaced.
