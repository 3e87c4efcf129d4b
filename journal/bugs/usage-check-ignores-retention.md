# The simulation's usage check ended before an orphan's retention

Found by a sweep of the cluster simulation, at seed 20038796 of 95c6c43.

- **Symptom.** `wrong usage`: a tree had 29,387 bytes, and its walk 23,100.
- **Cause.** The check was wrong. The growth of an unlinked file counts while a session may have it open, and an expired session keeps its opens for `orphan_retention`.
  A client crashed at 8.4 s, its session expired at 17.0 s, and the retention was 32 s. The check had a fixed timeout of 30 s, which ended at 42.4 s.
- **Fix.** The timeout is `orphan_retention` plus 18 s, so it is still 30 s with the shorter retention. The comparison is still exact.
  The seed has the same log up to 42.4 s, and its usage is exact by 49.6 s.
- **Test.** `Sessions.GrowthOfARetainedFileCountsForTheRetentionTime` shows the behavior without that seed. The product did not change, so it also passes on the earlier code.
- **Remains.** With the defaults, such growth counts for 24 h after a crash, because the shard cannot distinguish a crash from a pause.
