# Many directory moves into a quota tree timed out

**Found by:** A model that did not write the code.

**Symptom:** With 64,000 directories in the store, `ridge mv` of 600 directories into a tree with a quota exits with 3.

**Cause:** Each move scans every directory twice under the directory move lock: to measure the moved tree, and to resolve all trees again.

**Fix:** The move lists its own directories under the lock, and sends the list to all shards. They measure and resolve only those, and the directories that have got a counter since
before the listing. A shard that missed a step, as in a failover, scans as before.

**Why a plain walk is wrong:** It misses a directory that is created after it, one that is renamed between two partitions during it, and a removed one with open files below a moved quota.
The shards record the first. The other two cases scan, and so do large trees ([limits](../../docs/quotas.md#speed-and-availability)).

**Tests:** `test_many_directories_move_into_a_tree_of_a_large_store`, `test_tree_that_changes_during_its_moves_keeps_its_usage`, and the planted bug `move-omits-subdirectories`.

**Cost:** Two requests to each shard, also for a move out of a tree. While a shard has no leader, such a move holds the lock for 2 s.
