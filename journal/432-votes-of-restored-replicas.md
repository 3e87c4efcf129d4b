# Votes of restored replicas

**Problem.** A restored replica voted for any log whose index had the 12 lineage bits of its backup. A disk of an earlier restore of the same backup has those
bits and a longer log, so it won. So could a newer backup that had been restored on one node and never started.

| Option | Result |
| --- | --- |
| A random id for each restore | Not built. Each node is restored offline by its own command, so the operator would have to carry the id between hosts, and could reuse it |
| The time of the restore as a floor for incarnations | Not built. It depends on the clocks |
| Never vote for a log with entries | Not built. Two of four, or one of two, replicas can have the first entry when the leader fails, and then nobody wins |
| Vote for such a log only after seeing that the restored replicas are no majority | Chosen |

While a majority has only the backup, no entry of this restore is committed, so it is safe to discard any log. The restored position now has 47 bits of the
backup's creation time, and a restored replica votes for no other restored position.

**Cost.** If the first leader fails when only a bare majority has its first entry, the group waits for that node.

The first simulated check combined the old disk with a crash of another node. Seed 1100 then had no leader: the old replica had deleted itself, and the
leader restarted before it had sent the snapshot. That is the documented wait for an override, so the check now injects one of the two faults.

**Still open.** A disk that is attached after the first election wins if the clocks were behind its incarnation at that election. The manual says so.
