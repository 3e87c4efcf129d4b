# The trash slowed bursts on a full cluster

Found by a model-run check.

**Symptom.** At 71 to 79% of the raw space, bursts that replaced earlier ones became 4 to 20 times slower.

**Cause.** Each round of purges for a writer waited until no shard had unlinked a file for 9 s, up to 10 s, and then for 1 s.

**Fix.** A round waits for the deletion of its own blobs ([791](../791-trash-purge-rounds.md)).

**Cost.** One request and two fields, in format version 6.

**Test.** `TrashSpace.WritersWaitOnlyForTheDeletionsOfTheirPurge`. `TrashSpace.ConcurrentWritersPurgeInProportionToTheirBytes` checks that the faster rounds purge no more.
