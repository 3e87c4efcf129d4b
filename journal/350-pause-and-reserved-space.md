# A pause on a cluster that cannot promise space

## Problem

The fix of W15 ([250](250-space-reservations.md)) made a writer store its own redundancy when the resync reserves could not cover it.
The shard kept those blobs during `resync pause`, so such a file ended in sync. With 8+2 on 11 targets, that began after about 4% of
the capacity was written within 6 s. A pause must leave every delayed write stale, and an accepted write must still be protectable.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Skip the budget during a pause | Rejected. That is W15 again: the reproduction fills its cluster faster than the map changes |
| The writer waits for the budget | Rejected. One chunk can exceed the whole budget of a small target, and would wait forever |
| Keep the blobs in the layout, and report the mirror as stale | Rejected. Every rule about sources and losses would need a third state |
| Store the blobs, discard them at the commit, and delete them only after the reservation | Chosen |

The discarded blobs prove that the space exists, and occupy it. Before its next round of deletions, the shard makes the root group apply its
report, and passes the resulting map epoch with each deletion. So no target frees the space before it knows the reservation.

The cost is capacity during a pause. The reservation covers the worst placement, and `max_backlog_size` no longer limits it.
By arithmetic, 8+2 on 11 domains is full at 39% of logical data instead of 73%, and on 600 domains the difference is under 1%.

## Tests that had become looser

| Test | Cause | Now |
| --- | --- | --- |
| `ItsDeletionsCostNothingWhileItIsDown` allowed 9 log entries | Its comment blamed sessions. The 2 or 3 entries were digest points, one in 30 to 60 s | None in 8 minutes, with digests a day apart. 12 seeds pass |
| Most immediate files got no mirror changes | The checks of immediate sync need fixed mirrors | All files get them again, and are checked until their first. One further file keeps its mirrors |
| The catch-up after a stuck refresh | Dropped with the watches | `MountCatchesUpAfterAStuckRefresh` has the old steps. The product passed unchanged |
