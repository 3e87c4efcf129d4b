# One renewal for all shards

## Problem

A mount renewed its content leases every 0.8 s on each shard with an open file. Each renewal needed a ReadIndex round, and each shard also had
a long poll, whose connection was pinged.

## Options

| Option | Verdict |
| --- | --- |
| One renewal for each metadata thread | Not built. It saves only the factor of shards for each thread, and keeps the polls and each shard's ReadIndex rounds |
| One session for all shards | Not built. Every shard would have to follow each session's state |
| The other shards ask one shard, and only when they need a recall | Built |

## Design

The mount's first shard is its renewal shard H. A renewal on another shard S can ask for a delegation. S stores H in the holder's record, and
from then on treats the holder as valid without a limit. The mount stops renewing and polling S, and extends S with each renewal on H.

Before S can rely on a timeout, it asks H. H puts a recall into the mount's stream, and returns the rest of the mount's validity. A later renewal on H
takes effect only after that recall, so the mount's validity on S ends within the returned time. A running mount renews on S at once.

| Case | Handling |
| --- | --- |
| S fails over | The new leader asks H for each stored holder that has one |
| H fails over, or is slow | The mount ends all delegations 0.6 s after the renewal was due, and selects another H |
| The end of a delegation overtakes its grant | The mount discards a grant if any recall of S or change of H came after its request |
| A delayed renewal | It changes the delegation only with the present holder id and a higher number |
| The mount dies | The end of its session on S recalls it. So a mount without a session is not delegated |
| The mount reaches H but not S | It ends the delegation after three unanswered keep-alives, long before its session expires |

**Cost:** if a mount is silent while its H has no quorum, S cannot end its leases, and saves of its files wait for H. A recall on a delegated
shard takes about three more round trips, so that shard is then renewed directly for 10 s.

## Measured

Metadata cores for 100 idle mounts, with five nodes of four threads and 40 shards. That includes about 0.2 for the idle cluster. Single runs at
a load of about 100.

| Open files on | Before | Now |
| --- | --- | --- |
| 1 shard | 0.38 | 0.41 |
| 40 shards | 2.04 | 0.72 |

The rest are the keep-alives, one for each metadata thread every 3 s. They still list each shard.

The first version let a poll in flight run out. The planted bugs then went unnoticed in 300 seeds, because that poll delivered the recalls.
