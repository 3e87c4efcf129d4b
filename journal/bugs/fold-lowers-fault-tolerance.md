# A background fold lowered a file's fault tolerance

Found by the cluster simulation: seed 60041750 on d50e0331.

- **Symptom.** A file with `-N 2 --ec 2+1` on four domains reported a tolerance of 2. After a fold, two losses made it unavailable.
- **Cause.** A worker took any placement that the rule allows, and nothing compared the result with the chunk that it replaced. Drains, conversions, moves between placement
  groups and returns to a pool had the same gap. Only rebalancing within a group checked, and not in its commit. Compaction moves no blob to another target.
- **Fix.** [A search for the domains, and a check in the commit](../532-domain-assignment.md).
- **Tests.** `Redundancy.FoldKeepsTheFaultTolerance`, `DrainKeeps...`, `ConversionKeeps...`, `MergeIntoWiderStripesWaitsForTheLayerBound` and
  `FoldIsRefusedIfAFailoverLowersTheFaultTolerance`. The simulation has `check_folds()` and the planted bug `resync-ignores-fault-tolerance`.
- **Remains.** Necessary work can lower the tolerance if the search finds no other way, as when a drain removes a domain.
