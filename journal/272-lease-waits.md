# Lease waits without a fault

## Problem

journal/105 left waits for a lease's expiry in runs without a fault, and 2 of 7,000 stress seeds failed on them. It knew
one cause, a cancelled first request, and reported that fixing it left 10 of 1,000 seeds with a wait.

## Method

The simulation now fails at any such wait before the first fault, so each one has a seed. The stress runs below have no
faults, and leases for every client.

## Causes

1. **Many of the counted waits were none.** With every fix below, 5 of 1,000 seeds still had a barrier that ended at its
   deadline without an acknowledgement. They vanished when the check ignored barriers that began with under a quarter of
   the wait period left: the holder's period ended while the recall was in flight. This is probably most of the remainder
   in journal/105, whose instrumentation was not kept.
2. **A client did not know that it was a holder,** so it did not poll. The request with its first grant was cancelled or
   timed out, or the grant was dropped because the holder had changed meanwhile. The client now sends a renewal by session
   id, which returns the holder.
3. **A client did not close its session** on a shard whose only grant it had never seen. It now joins the shard when it
   sends the request.
4. **A cancelled request ran after the close,** and made a new holder. The shard remembers closed sessions.

| Fixes turned off | Seeds of 1,000 with a wait |
| --- | --- |
| All | 10 |
| The renewal after a cancellation | 8 |
| The renewal after a dropped grant | 0 |
| Joining the shard | 0 |
| Remembering closed sessions | 0 |
| None | 0 |

The rows with 0 were found by reading. `Leases.CancelledFirstRequestDelaysNoWrite` fails on 22a004f.

## Watches in the simulation

Each client caches a file's generation as a kernel caches pages. The check names no message, only that no other client has
older contents cached when a save returns. Before W7 was fixed it failed 24 of 400 seeds, and none after.
