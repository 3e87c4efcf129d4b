# Transactions across shards

## Problem

mkdir nearly always spans two shards, and a rename can span four or more. They must look atomic, and finish by
themselves after any crash, with no single coordinator. The options were compared by reasoning.

| Option | Log writes before the reply | Outcome |
| --- | --- | --- |
| A state machine for each operation | 2 or more | Rejected. Each operation needs its own recovery. |
| Two-phase commit with a stored begin record | 3 | Rejected. |
| Presumed abort, with the coordinator's own changes in the deciding transaction | 2 | Chosen. With no other shard it is one ordinary transaction, so unlink, link and rename each have one implementation. |

Five kinds of change (entry, link, directory creation, removal and update) express every operation, partitioning
included. A plain create bypasses the planner, because the planner reads the name twice.

## Hazards found while designing

- **A duplicate prepare, then a duplicate commit**, both after the transaction has finished, would add a link twice.
  Each preparation gets a random token, and the decision names it.
- **Deadlock.** A participant never waits for a lock. The coordinator aborts and starts again after a random delay.
- **Errors can be stale.** `rmdir a` reads the name, `a` is renamed and filled, and the participant says "not empty",
  which was never true of `a`. The deciding transaction checks the request's own name, and its own changes, before it
  returns such an error. A name that is moved away and back in between can still fool it, and only into an error.
- **mkdir needs the new inode's number before it prepares.** Coordinators reserve runs of numbers on other shards.

## Does the test find bugs?

Five clients run 200 rounds of concurrent operations under faults, and each round must equal a sequential order on a
model. The unchanged code passed 180 seeds, and the test found no bug in it. So bugs were planted, one at a time:

| Planted bug | Seeds that fail, of 10 |
| --- | --- |
| Readers and writers ignore locked entries | 9 |
| The decision is not stored | 5 |
| A new leader does not replay the reply journal | 4 |
| The request's name is not checked again before an error | 3 |
| No lock for directory moves | 1 |

The last was too weak, so it got a test of its own with two crossing moves, which fails on 10 of 10 seeds.
