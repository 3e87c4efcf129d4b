# A shard forgot a lost lock after 16,384 other mounts

Found by a model-run check of the released programs.

**Symptom.** The former holder then wrote through the next mount at its path.

**Cause.** At its limit a shard erased the oldest holders, and ranked each registration of a mount with the holders of locks. An erased registration also hid the locks of that mount on other shards.

**Fix.** Holders without locks go first. A shard that may have erased some says so in its lists, and a new mount then asks all shards.

That still forgot a lock once 12,288 later mounts had ended with locks on its shard. Since format version 6, such a holder leaves a record under its location, which is not kept in memory.
The next mount gets an invalid fence from it, for as long as the earlier mount is in use.

**Test.** `LockFencing.NextMountCarriesTheFenceAfterTheShardsHaveForgottenHolders` and `LockFencing.NextMountIsFencedAfterManyOtherMountsHaveEndedWithLocks`.

**Cost.** From 12,288 holders on, a new mount needs one answer of each shard before its first change. Each mount that is forgotten with locks leaves about 100 bytes on that shard for good,
because only its host knows when its processes have ended.
