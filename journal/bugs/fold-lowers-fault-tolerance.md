# A background fold lowered a file's fault tolerance

Found by the cluster simulation: seed 60041750 on d50e0331.

- **Symptom.** A file with `-N 2 --ec 2+1` on four domains reported a tolerance of 2. After a fold, two losses made it unavailable.
- **Cause.** A worker took any placement that the rule allows, and nothing compared the result with the chunk that it replaced. Drains, conversions, moves between placement
  groups and returns to a pool had the same gap. Only rebalancing within a group checked, and not in its commit. Compaction moves no blob to another target.
- **Fix.** [A search for the domains, and a check in the commit](../532-domain-assignment.md).
- **Tests.** `Redundancy.FoldKeepsTheFaultTolerance`, `DrainKeeps...`, `ConversionKeeps...`, `MergeIntoWiderStripesWaitsForTheLayerBound` and
  `FoldIsRefusedIfAFailoverLowersTheFaultTolerance`. The simulation has `check_folds()` and the planted bug `resync-ignores-fault-tolerance`.
- **Remains.** Necessary work can lower the tolerance if the search finds no other way, as when a drain removes a domain.

## Seed 8402308 of 7ffb4314

It reported `data loss within tolerance`, and is this bug. A build that logged each resync result showed it. A file with `-N 2 --ec 2+1` on four domains had a tolerance of 2.
The audit then filled the cluster, which queued folds for space. That of chunk 1 put both stripes into three domains with a tolerance of 1, just before two were killed.

By reading, the first fix left a gap there: the commit repeated the search with its own map, and accepted a lower tolerance if the targets had filled up since the plan.
An optional merge now never may. No test has shown that gap. `check_fold_for_space` of `scripts/simulate --protection` has the seed's case, and fails with the planted bug.
