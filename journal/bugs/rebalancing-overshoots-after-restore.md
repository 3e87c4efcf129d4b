# Rebalancing moved too many blobs after a restore

Found by a review of the code.

- **Symptom.** In a simulated cluster that grew from four to five servers, 123 of 440 blobs moved instead of about 88.
- **Cause.** During the retention a moved blob keeps its space, so its source stayed overfull.
- **Fix.** Rebalancing skips a chunk with a retained blob on the source. Drains and repairs still move it.
- **Test.** `RepeatedRestore.RebalancingMovesNoBlobUntilItsRetentionEnds`.
- **Cost.** Until the retention ends, new servers get only new blobs.
