# Rebalancing made protected files unprotected

Found by the cluster simulation: seeds 10017576 and 10023334 on bf94b79.

**Symptom.** After `resync wait`, unchanged files with two mirrors and parity were reported as not protected for a moment.

**Cause.** Rebalancing moved a unit into a domain of the other mirror, at the same fault tolerance. That left a domain unused, so resync queued the file to move a unit back.
In both seeds, a domain had become usable after the chunk was stored. Any move then made the shard notice that the mirrors could be separated.

**Fix.** Rebalancing excludes the destinations that would give resync such work. If the work exists already, it does that instead of its own move.

**Test.** `Redundancy.RebalancingLeavesFilesProtected`.

## The same move from a nearly full source

Found by `scripts/simulate --rebalancing`, with 1 of 200 seeds on 1bbce0ad, and 3 of 400 after a change of the schedule: "file 140 is in fewer failure domains".

**Cause.** Resync moves no unit to a nearly full target, so a move that left such a source unused seemed to give it no work. But rebalancing ends that state. The fault tolerance stayed the same.

**Fix.** The move is also judged with a map in which its source has space.

**Cost.** If all destinations are in domains that a chunk uses, its only unit in the source's domain stays there.

**Test.** `FullCluster.RebalancingLeavesNoDomainOfAChunkUnused`.
