# A restore took the older version after a removal under a clock that was behind

Found by a model that did not write the code.

**Symptom.** `rm -r d`, and a metadata clock goes back an hour. `d/f` is created and removed again, and the clock is corrected. `trash restore d/f` returned the first version.

**Cause.** The restore compared wall times if the two directories were on different shards.

**Fix.** It always compares deletion times. Transactions between shards carry them, so a directory's are later than those of its predecessor.

**Cost.** An entry that was removed before its directory was moved to that path can count as older than one of the predecessor, if a clock was ahead.

**Test.** `WrongClock.RestoreTakesTheVersionThatWasRemovedUnderAClockThatWasBehind`.
