# The replay of a change log waited forever for a quarantined file

- **Found by** a model-run review of [journal 815](../815-quarantined-files.md).
- **Symptom.** If a backup has an unfinished split whose source is quarantined, the replay of that shard never ends.
- **Cause.** `finish_transfer()` looped until the transfer ended, and a step skips a quarantined source.
- **Fix.** It returns after a step without progress, and the replay skips the destination's change. The transfer continues when the source is removed.
- **Test.** `ChunkTransfers.ReplayDoesNotWaitForAQuarantinedSource`.
- **Cost.** None.
