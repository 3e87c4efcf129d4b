# Rebalancing converges, and runs by itself (S11)

## Problem

With 12 full servers and 4 new ones, eight runs of `rebalance` left the new ones at 26 to 54% instead of 67%. From the code:

- All sources scanned the same chunks in the same order. An 8+2 stripe can give one unit to each new server, so 6 of its 10 moves were refused.
- A refused move counted against the source's budget, and the rest of the page was then skipped.
- A source counts a moved blob for 4 to 8 s more, so the next run planned from wrong figures.
- Only targets 10% above the mean were sources. Four empty servers among 600 cause none.

## Decision

The shard skips a chunk that is being moved or has no free destination, and counts only what moved. The coordinator repeats passes, subtracts what it has moved from
recent sources, and is also triggered by a target below its share. A pass fills only the targets with at least half of the largest deficit, because workers
spread blobs about evenly over their destinations. A blob moves only if it fits in its source's excess, so none goes back and forth.

In the simulation of that case (200 files, 2,000 blobs), one run leaves every server within 6 of 125 blobs. The least possible number of moves is 500. The test allows a quarter more than the least, after one schedule needed 563.

| Where it runs | Verdict |
| --- | --- |
| Each shard for its own files | Rejected. A shard knows no bytes for each target, and one directory tree can be on one shard |
| The root group | Rejected. It has no connection to the shards |
| The leader of shard 1, with the code of the command | Chosen. It has no durable state, so a new leader measures again |

The floor of 1% of the capacity keeps a nearly empty cluster from moving data. The effect on a concurrent burst was not measured.

The random simulation then found that a move could lower a reported `fault_tolerance`, by putting one mirror's parity beside another mirror. The command had always been
able to. The shard now excludes such destinations.
