# A recovery truncated the segments of another disk

Found by a model-run check of 0.5.0 on real processes.

- **Symptom.** If another disk appeared at the path of a target during its recovery, that disk lost all of its blobs.
- **Cause.** Segments were opened by path. The records failed the checksums of the first disk, so each segment got an empty footer.
- **Fix.** See [760](../760-locked-directories.md).
- **Test.** `test_disks_that_are_swapped_during_a_recovery_keep_their_files`.
- **Cost.** See that entry.
