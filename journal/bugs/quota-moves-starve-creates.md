# Moves between quota trees starved other users' creates

**Found by** a model-run tester, on 0.5.0. While two processes moved empty directories between two trees, a create 10 levels below a third tree timed out.

**Cause.** Each move discards every shard's lookups of ancestors, also those in progress, and its reservations. A request needs both, and goes back
to its sender after each. So it succeeded only if no move committed during all of those round trips.

**Fix** ([design](../785-waits.md)). The shard lists such requests in a `DemandTable`. The announcement of a move waits for those that the table has at its arrival.

**Test.** `QuotaMoves.DelayACreateByABoundedNumberOfMoves`, also for a directory in the tree that the moves enter.

**Cost.** A move waits for those requests, for 0.3 s if a sender has died, and for at most 1 s. A lookup of ancestors that takes longer than that can still be overtaken.
