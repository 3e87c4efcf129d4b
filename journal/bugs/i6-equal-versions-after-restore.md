# I6: version numbers repeated after a restore

Found by a model that did not write the code. A mount that kept running read old bytes, `scrub wait` reported a pass that never ran, and targets
skipped their garbage collection.

**Cause.** Layout versions, generations, scrub and reconcile sequences continued from the backup, and reached values that
clients and targets remembered.

**Fix.** The next version and generation of a file from an earlier incarnation is at least a number derived from the new one. Both sequences take the map epoch.

**Tests.** `Incarnations.OpenFileReadsTheSavesAfterARestore`, `Incarnations.RestoreRepeatsNoScrubOrReconcileSequence`.

**Cost.** Two fields in a shard's totals. Such files have 15-digit generations.
