# An immediate save failed because another chunk was lost

A lead from a model that did not write the code, confirmed in the simulator.

**Symptom.** After a mirror was added to a file with lost bytes, each `fsync` waited 60 s and gave EIO.

**Cause.** A stale mirror makes the save resync the file, and the lost chunk failed that resync for ever.

**Fix.** That resync skips lost chunks that have not changed since the writer's first unsynced commit. A patch of a lost chunk still fails, because the new mirror cannot take it.

**Test.** `ImmediateSync.SaveSucceedsBesideALostChunkThatKeepsANewMirrorStale`.

**Cost.** None known.
