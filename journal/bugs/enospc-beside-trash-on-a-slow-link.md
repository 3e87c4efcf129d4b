# ENOSPC beside the trash on a slow link

Found by a model-run check.

**Symptom.** On a full cluster with 180 MB of trash, 6 of 25 files of a copy at 8 Mbit/s failed with ENOSPC.

**Cause.** The transfer of the rejected puts used up the writer's 60 s. It asked for a purge and then returned the error.

**Fix.** The retry period restarts when the writer first finds trash on its full targets, and after each round of purges while it still does.

**Cost.** A writer whose space other writers take waits longer, for [a limited number of rounds](purges-block-a-write-forever.md).

**Test.** `TrashSpace.WriterOnASlowLinkGetsTheSpaceOfItsPurge`, `test_slow_writer_gets_the_space_of_the_trash`.
