# A disk from before the growth erased both current replicas

- **Found by** a model-run check of 0.5.0.
- **Symptom.** After a power cut with the first node's old disk, saved files were absent or had old contents.
- **Cause.** The old sole voter elected itself, and the others obeyed its `kRemoved`.
- **Fix.** See [journal 750](../750-old-sole-voter.md), also for the rejected options.
- **Tests.** `test_disk_from_before_the_growth_starts_*`, `RaftNode.DiskFrom*Yields`.
- **Cost.** A sole voter's messages carry its configuration.
