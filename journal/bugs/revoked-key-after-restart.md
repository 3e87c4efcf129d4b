# M9: a metadata node accepted a revoked key after its start

Found by a review of the documents.

- **Symptom.** While the root group had no leader, a revoked admin key could run `metadata override` on a restarted node.
- **Cause.** A node learned the revocations only from the root group, and kept them in memory.
- **Fix.** Each metadata thread stores them before it confirms a revocation, and loads them before it serves anything.
- **A node that missed the revocation.** It returns a copy of a group only after the root group has confirmed the key (`Revocation.NodeThatMissedItExportsNothing`).
  An override must work without the root group, so the node first asks every node whose address it has saved. That can delay the command by 5 s for each thread.
- **Open.** If none of them answers, the node has the same disk and messages as in a history without the revocation, where it must accept the key
  (`test_node_that_missed_a_revocation_refuses_the_key[None]`). Only another credential, such as the cluster secret, could tell the two apart. That was rejected, because
  the documented recovery with an admin key would stop working.
- **Test.** `test_restarted_node_without_quorum_refuses_revoked_key`.
- **Cost.** One durable file write on each metadata thread for each revocation.
