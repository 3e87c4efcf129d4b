# `resync wait` reported files without space on a full cluster

Found by the cluster simulation on d50e0331, in 2 of 50,000 seeds. The two seeds had different causes. Both were diagnosed on that commit, with added log lines.

## Seed 60025188: the free space was in the wrong domains

- **Cause.** A client wrote 34 files with three mirrors in 0.1 s of a pause. It stored their copies, which proved that a placement exists, and the pause discarded them.
  Resync placed them anew, one at a time. The last copy found space only in domains that its chunk already used. Rebalancing would have made room,
  but only clients started it and waited for it.
- **Fix.** Resync and repair without space start rebalancing too, and their file stays pending while it runs.
- **Test.** `FullCluster.ResyncWaitsForRebalancingIfOneDomainHasAllFreeSpace`.
- **Rejected.** Keeping the writer's copies would end the pause for those files.

## Seed 60048625: an optional fold did not fit

- **Wrong guess.** That the file was one of those written during the pause. It was an older, protected one.
- **Cause.** The full targets made a fold due. The rule that a fold must fit looked only at the chunk's first target, and assumed that half of its resync reserve
  was free. Resync had used up the reserves of three targets, so the file stayed unplaceable.
- **Fix.** The map has the free part of each reserve. An optional merge is planned only if enough domains have space for its units.
- **Test.** `FullCluster.FoldThatDoesNotFitLeavesItsFileProtected`.
- **Requested resyncs.** Until the map showed that a target was full, `mirror resync` reported the failure of such a fold. So could the `fsync` of a file with immediate sync
  after a mirror command, which sends the same request. That request now ignores a lack of space for a chunk that has all of its redundancy.
  The test is `FullCluster.FoldThatDoesNotFitFailsNoRequestedResync`.
