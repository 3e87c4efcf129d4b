# The restart rule for old disks

## Problem

A replica cannot tell that its disk was rolled back. The first design was a nonce handshake with a majority of
other members, which fixes a term and a log position to reach, with no vote in that term.

## Why that is not enough

Both counterexamples need five nodes, and a message of the earlier run that its receiver still counts.

- C campaigns in term T+1 and holds the vote of R. R restarts from an old disk and asks three others, which are at
  T. It may now vote in T+1, for D. C and D each find a third vote.
- Leader L holds R's acknowledgement of an entry. R restarts and asks X, Y and Z, which lack the entry. X then
  acknowledges it, L commits it, and R, Y and Z elect a leader without it.

## Options

| Option | Verdict |
| --- | --- |
| Crash vectors: every message carries the known incarnation of every member | Needs ordered, durable incarnation numbers, which an old disk cannot supply |
| Always adopt the highest term plus one | Safe, but every restart of a follower deposes the leader |
| The leader commits a new entry without the replica, then readmits it | No election. Any earlier candidate lacks that entry and cannot win |

The third is used when there is a leader. The second is used when there is none, in two phases: terms first, then
log positions from members that have adopted the fence term. "Plus one" suffices only because a pre-vote reply
promises that the voter's term is durable: a candidate in T+1 proves a majority at T.

Without a leader nobody can copy the log, so the replica does not have to reach the position. It refuses to vote for
a log below it (the vote floor), and catches up from whoever wins.

Four of five answers are accepted only after 2 s, so that two old disks are still survived when all nodes are up.

## Membership

Single-step changes would pass through four voters when a dead node is replaced, and a group of four with one dead
member cannot readmit a restarted one. They also break the handshake: from {A, B} to {A, B, N}, A and N can commit
without B, so "all members" of B's configuration proves nothing. Instead one entry replaces any set of voters,
and both configurations count until the entry is known to be committed. The handshake uses the configurations of
the best log that it hears of.

A deleted replica does not answer handshakes. If it answered "empty", two removed members and one old disk would be
"all members" of a past configuration. The price: a disk that predates its replica blocks a cold start of a group of
three until an operator overrides it.

## Bugs found

- Random schedules, 6 of about 16,000 seeds: no leader was ever elected. A learner or a removed leader held the longest
  log. It set the vote floor, or refused votes that the joint quorum needed, but could not campaign. Now non-voters
  campaign after twice the timeout and hand over at once, and only voters set the floor. 30,000 seeds then passed.
- Found by reading: removed members deleted their replicas as soon as the leader saw the commit. If that leader then
  crashed, the new voters still needed the old majority. Removal is now announced after one more committed entry.
- Failover took over 3 s in 8 of 800 whole-cluster runs. Nodes that started together ticked in phase, so equal
  timeouts split the vote, and the retry waited a full, widened timeout. With jittered ticks and a quick first retry
  the longest of 200 pauses was 1.3 s.
- Two faults of the tests: a node was wiped before the group had ever started, which rightly blocks it; and replicas
  were compared before the leader itself had applied the log.

## Model

`specs/restart.pml` holds within the bounds of `specs/README.md`. Three nodes with two restarts and two entries, and
five nodes that may all campaign, did not finish in 150 s. Six variants each remove one part of the rule, and each
fails with three nodes. A wrong guess: the fence and the admission entry seemed to matter only with five.
