# A shard forgot a lost lock after 16,384 other mounts

Found by a model-run check of the released programs.

**Symptom.** The former holder then wrote through the next mount at its path.

**Cause.** At its limit a shard erased the oldest holders, and ranked each registration of a mount with the holders of locks. An erased registration also hid the locks of that mount on other shards.

**Fix.** Holders without locks go first. A shard that may have erased some says so in its lists, and a new mount then asks all shards. A lock is still forgotten after 12,288 later mounts have ended with locks on that shard.

**Test.** `LockFencing.NextMountCarriesTheFenceAfterTheShardsHaveForgottenHolders`.

**Cost.** From 12,288 holders on, a new mount needs one answer of each shard before its first change.
