# A purge during a directory's expiry stopped the metadata nodes for good

Found by a model-run check that repeated `trash purge` on removed trees.

**Symptom.** The metadata nodes aborted one after another, and again after each restart.

**Cause.** The purger read the entries of expired directories, asked all shards for entries below them, and then erased or
postponed each entry from the record that it had read. A `trash purge` in between had given the entry another expiry key,
which stayed behind. The next scan of the expiry index found no record for that key and aborted, on every leader.

**Fix.** The purger keeps only ids while it waits, and reads each record again in the transaction that changes it. The scan
erases a key that has no entry, or whose entry has another key, so a store that 0.5.0 has damaged serves again after the upgrade.

**Test.** `TrashExpiry` in `tests/unit/trash`. A crashed leader holds the purgers in their wait, which makes the race certain.

**Cost.** None: the transaction already read the record, and used only its presence.
