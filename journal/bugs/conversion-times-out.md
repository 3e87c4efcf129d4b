# A conversion timed out on slow disks, and overlapping ones failed a save

Found by a model that did not write the code, and reproduced in the simulator.

**Symptom.** With disk operations of 3 s and 16 writers, `mirror convert` failed after 60 s and left its added mirrors. Beside eight overlapping write holds, a save failed after 60 s.

**Cause.** A resync request starts no chunk after 5 s, but waited for those in progress, and one chunk can take minutes. Each command paused only between its own holds.

**Fix.** The pass of a command outlives its request, which returns after 10 s and is repeated. The shard starts a hold only 1 s after the file's previous one has ended.
A conversion that cannot catch up with its writers still [fails and rolls back](failed-conversion.md).

**Tests.** `BusyFile.ConversionWaitsForAChunkThatOutlastsTheRequestTimeout` and `HoldsOfSeveralConversionsFailNoSave`.

**Cost.** A command that waits for another's hold reads the remaining mirrors again for each attempt.
