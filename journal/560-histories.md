# Disks of another restore or override, with wrong clocks

## Problem

Terms order the incarnations of a group, and an incarnation starts at the wall time. If the clocks were ahead at an earlier restore, its disks have higher terms than a later
restore ([432](432-votes-of-restored-replicas.md)). The existing test attached one beside two running nodes, which won the race for the next election. With all three nodes restarted, the
old disk is the vote floor and always wins. A disk of a `--sole-voter` override needs no vote at all, and its first message deletes the other replicas.

## Options

| Option | Verdict |
| --- | --- |
| Targets store the highest incarnation, and a restore starts above it | Not built. It misses a restore that elected a leader but reached no target, which is how an operator notices a wrong clock |
| An id for each history, and the majority's history wins | Rejected on paper. Two old disks and a new one with right clocks look exactly like two new disks and an old one with wrong clocks. The first case recovers today, and would lose the only current log |
| An id for each history. Where terms and majority disagree, nobody is elected | Chosen. It costs an operator's step in a case that needs two mistakes, and deletes nothing |

The first leader of a restore appends a configuration with its term as the id, so the operator carries nothing between hosts. Only a committed id counts against another. A leader
serves after its first entry is committed, so every log with an acknowledged change knows its id.

A first design checked only the restart proof. That left two paths: an old node that never restarted, so votes compare ids too; and the sole voter, whose proof has one member.
A sole voter legitimately replaces a running majority, so the configuration keeps the ids of its ancestors, and it replaces only those. Deciding that case by terms was rejected even
for right clocks: the old sole voter adopts the higher term, elects itself again, and then has the newer log.

**Limit.** Disks that are a majority of their own history still serve it while they reach no member of a later one, as with right clocks.

## Witnesses

| Lead | Result |
| --- | --- |
| A failed write of the disk sequence only warned | A bug. The logs kept acknowledging, so two copies from that time passed for current. The witnesses now get the number anyway, also after 5 s of a hanging write |
| Former witnesses confirm old disks | A bug. They got one message at the change, which is usually made because they are unreachable. They now get each number until five replies in a row. One that first returns after the cut is still the documented limit |
| After an override of the root group, one dead server blocks all keys | Kept. That server may be the only one with a revocation. The error names it and the command, and `DeadServerDelaysKeysAfterARootOverrideAndLosesNothing` follows that |

The cost was not measured. It is one more varint in each Raft message of a restored group.
