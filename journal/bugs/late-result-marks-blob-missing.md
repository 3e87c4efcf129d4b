# A late resync result left an intact file lost

Found by a model-run check, on real processes.

- **Symptom.** After a read error of 2 s, a readable file stayed in `lost list` and was never resynced.
- **Cause.** The task waited for a slow disk, and reported the error after the reconciliation that had found the blob intact again. Nothing asked the target a third time.
- **Fix.** The shard discards a reported missing blob if its target's `reconcile_sequence` has changed since the request. The reconciliation for that change decides.
- **Rejected by reading.** Setting the flag and repeating the reconciliation: the file would still be listed as lost for a while.
- **Test.** `scripts/simulate --protection`, and the planted bug `late-result-marks-blob-missing`.
