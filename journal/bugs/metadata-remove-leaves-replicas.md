# A removed metadata node kept its replicas

- **Found by** a model-run check of 0.5.0.
- **Symptom.** With one of six nodes evicted, `metadata remove` of another exited with 0, and that node stayed a voter.
- **Cause.** The check derived the replica count from the eligible nodes, and the placement from all members.
- **Fix.** The check uses the count of the placement, and refuses.
- **Tests.** `test_removal_counts_the_replicas_of_a_node_that_is_down`.
- **Cost.** The operator removes the dead node first.
