# Directory moves without a serial lock

## Problem

A move to another parent held one cluster-wide lock from its check for a cycle until its decision.

## Design

**Cycles.** A move first locks its directory, as any prepared change does, and then reads the ancestors of the new parent. A locked ancestor is
a conflict, and the move starts again after a random delay. Suppose that a cycle formed, and take the move that locked last among those that
made its edges. From then on each other edge is locked or applied, so that move's walk meets a lock or reaches its own directory.

Reads at different times can show a cycle that never existed. So a move that sees one repeats under the exclusive lock, and only that
attempt returns EINVAL.

**Quotas.** A move between trees needs all other moves to pause, and so does a change of the table. So the lock remains, with a shared mode.
A coordinator takes it once for all moves that it begins within 50 ms, which bounds the load on the lock's shard.

| Rejected, by reasoning | Why |
| --- | --- |
| Shared locks on each ancestor | A log write on each ancestor's shard for each move |
| Checking against the copies of ancestors that validate paths | No copy is given out for 1 s after a directory's change, so moves into it would wait |

## Measured

16 library clients move directories at depth 6 between two parents each, all at once, under one quota. Five nodes of two threads, 20 shards, TLS,
tmpfs. Single runs at a load of about 100 on 32 cores.

| | Moves | A second | Errors | Metadata CPU for each |
| --- | --- | --- | --- | --- |
| Before | 16,000 | 130 succeeded | 7,934 | 4.6 ms |
| Now | 32,000 | 11,900 | 0 | 0.2 ms |

For half of the clients the first error said "no leader". One call's timeout made the client search for the leader again, and other calls ended during that
search. They now report their own timeout. Moves between quota trees still run one at a time, and can still reach it.

## Crossing moves that abort each other

3 of 20,000 simulation seeds had a pair of crossing moves that took over 2 s without a fault. Each move locked its directory, met the other's lock and aborted.
The random delay, at most 100 ms, separates them only if an attempt is shorter than that. With a simulated round trip of 100 ms, 8 of 40 pairs repeated until the request's timeout of 60 s.

A move whose check fails twice now takes the exclusive lock. The slowest of those 40 pairs then takes 78 round trips, with its set-up; with three failures allowed, 90.
