# Offer a lock to one waiter

## Problem

Each change of a file's locks ended the long polls of all its waiters, and each of them sent a mutation. All but one were refused, so N turns cost
N² requests: 1.6 s with 100 mounts, and 15.7 s with 400. The order was arbitrary.

## Decision

The leader keeps a `LockQueue` in memory. It offers a free lock to the earliest waiter without a conflict, by ending that waiter's long poll.

| Question | Chosen | Rejected, by reasoning |
| --- | --- | --- |
| Does the release grant the lock? | No. The waiter still sends its mutation | A grant to a dead waiter blocks the file for a session timeout, and one to an interrupted waiter must be undone |
| What does a new request get during an offer? | It waits for the outcome, for at most 2 s | A refusal is wrong if the waiter is dead. Success lets it pass the queue |
| Does a blocked waiter block later ones? | No, as on Linux | Strict order deadlocks when a reader waits for a second reader, or upgrades behind a writer |
| How is the next waiter found? | The head of each distinct kind, mode and range, and the blocker's own upgrade | A scan of all waiters at each handover |
| Is the queue stored? | No. After a failover the waiters join again | A log write for each wait |

An offer expires after 0.5 s, and an entry 0.5 s after its 5 s poll. A mount removes an interrupted waiter at once.

## Cost

- A handover still visits each distinct range that has waiters, and each held lock, in memory.
- Each waiter still polls every 5 s.

## Measurement

One turn for each mount, in single runs at a load of 90 on 32 cores. The figures are the metadata node's CPU time for each handover.

| Mounts | 0.4.0 | Now |
| --- | --- | --- |
| 20 | 1.32 ms | 1.04 ms |
| 160 | 5.94 ms | 1.44 ms |
