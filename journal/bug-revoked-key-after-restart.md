# M9: a metadata node accepted a revoked key after its start

Found by a review of the documents.

- **Symptom.** While the root group had no leader, a revoked admin key could run `metadata override` on a restarted node.
- **Cause.** A node learned the revocations only from the root group, and kept them in memory.
- **Fix.** Each metadata thread stores them before it confirms a revocation, and loads them before it serves anything.
- **Limit.** A node that was down during the revocation cannot know it (`test_node_that_missed_a_revocation_refuses_the_key`). `key revoke` names such nodes.
- **Test.** `test_restarted_node_without_quorum_refuses_revoked_key`.
- **Cost.** One durable file write on each metadata thread for each revocation.
