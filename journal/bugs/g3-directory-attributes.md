# A directory had old attributes after a cross-shard rename

**Found by:** A model that did not write the code.

**Symptom:** `stat` missed a rename that had returned, and the rename overwrote a later `utimensat`.

**Cause:** The reply precedes the change on the destination shard, where only the name was locked.

**Fix:** Requests that read or set a directory's attributes wait for the entry locks that existed at their arrival. Later locks are ignored, so they cannot starve. Reads by other shards do not wait, because a quota check of the same transaction makes them. The times of a partitioned directory still follow its entries late.

**Tests:** `DirectoryAttributesWaitForAPreparedEntry` in `tests/unit/namespace/transaction_test.cc`.

**Cost:** While a coordinator with a prepared rename has no quorum, paths through the destination directory wait too. Speed was not measured.
