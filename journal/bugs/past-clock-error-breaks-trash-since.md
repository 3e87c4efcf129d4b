# A past clock error made `trash purge --since` select older entries

Found by a model-run check.

**Symptom.** After one removal under a clock that was a year ahead, `--since` selected all later entries of that shard. The trimmer took them for the newest files, and a restore preferred them to newer versions in a recreated directory.

**Cause.** Both compared the deletion time, which never decreases on a shard, with other clocks.

**Fix.** Listings and surveys also have the wall time of the removal ([772](../772-trash-clocks.md)).

**Cost.** A survey reads the inode and the entry of each file whose deletion time is in the future. Not measured.

**Test.** `WrongClock.SinceSelectsOnlyRecentEntriesAfterAClockWasAhead`, `WrongClock.RestoreTakesTheNewestVersionFromDirectoriesOnDifferentShards`, `WrongClock.TrimPurgesTheOldestFileAfterAClockWasAhead`.
