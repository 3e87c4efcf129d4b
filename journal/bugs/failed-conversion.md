# A failed conversion kept its mirrors, and its retries had no bound

Found by a model that did not write the code.

**Symptom.** After ENOSPC, or on a lost file, the added mirrors stayed, with their reserved space. Beside writers that resync could not catch, the command
delayed their saves for ever.

**Fix.** After a refusal, ENOSPC or unreadable data, the command restores the sync mode and deletes the mirrors that it added. It does so only
while the file has exactly the mirrors that its additions left, so never after a removal or another command's change. The shard keeps an added mirror
that has blobs if a remaining one is unreadable, and the error says so.

**The bound.** A removal succeeds only if one resync of the stale chunks fits into one hold. With holds of at most 8 s and slower resyncs, only a lucky gap between the writers
could end it, which is why the number of holds needed tuning. The bound now depends on the length of a hold. It doubles up to 20 s, a third of the time after which a delayed save fails.
The longest hold is repeated only while it lowers the number of stale chunks. A pause of 1 s between holds lets the delayed saves commit.

**Tests.** `BusyFile.ConversionFailsIfEachResyncOutlastsTheLongestHold` (24 of 24 seeds), `ConversionEndsAlthoughEachResyncTakesSeconds` (16 of 16),
`Conversion.Removes*`, `Conversion.KeepsItsParityIfAnOldMirrorIsUnreadable`, `TruncatedFile.ConversionGivesUpWithoutProgress` and
`test_failed_conversion_keeps_the_old_mirrors_only`.

**Cost.** A save can wait for 20 s instead of 8 s. The rollback reads the remaining mirrors. A command that is killed or loses its shard rolls nothing back, and can be repeated.

**Changed tests and limits.**

- `BusyFile.ConversionGivesUpIfEachResyncOutlastsTheWriteHold` was changed in a0ac41d (timeout from 30 to 90 minutes) and in 8265d0f
  (5 writers instead of 2, slower disks). It was removed in 09cff55.
- The hold count was raised from 12 to 24 (f560d1e) to make a seed-sensitive test pass, and then to 60 (a0ac41d).
- Evenly slow disks reached the "faster than resync" error with at most half of the seeds, at any latency. The test now slows the disks only during a hold.
