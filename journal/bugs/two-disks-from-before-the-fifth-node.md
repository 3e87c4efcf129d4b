# Two disks from before the fifth node stopped the root group

- **Found by** a model-run check of 0.5.0.
- **Symptom.** With all five nodes running, the root group elected no leader.
- **Cause.** One disk had no replica of the root group. Such a node answered a handshake only if the map listed it, and it could get no map.
- **Fix.** See [journal 846](../846-absence-records.md).
- **Tests.** `test_two_disks_from_before_the_fifth_node`, `MetaMembership.TwoDisksFromBeforeTheFifthNodeCatchUp`, `spec_restart_missing_replica`. `MetaMembership.ReplicaThatHasMovedAwayDoesNotCountAsLost` guards the limit.
- **Cost.** One key for each group of which a node is not a member. A disk that was copied before `upgrade finalize` lacks them, and the group then waits as before.
