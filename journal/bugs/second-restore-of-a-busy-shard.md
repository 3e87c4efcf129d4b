# Seed 7307332 reports an incomplete change log without a cause

**A fault of the check.** The seed restores two backups in turn. On 8d5bd20 the last `backup diff` says that the log "does not end in an intact, sealed page".

**Cause.** A build that only adds log lines, and has the same trace hash, shows that this is true. The shard replayed its log and started at 69.738 s. Its repairs filled nine pages, and
the last, at 69.753 s, was unsealed. A shard seals its log 0.5 s after its last mutation or its start. The check destroyed the metadata at 69.960 s, after a random pause of 0 to 20 s,
but expected a complete log because the shard had been idle before the *first* restore.

**Fix.** If the check expects a complete log, it waits until the shards are idle before the second restore too. The other runs keep their timing.
With only the check changed, the log is the same up to the second restore, and the seed passes.

**Test.** `RepeatedRestore.SecondRestoreOfABusyShardMakesTheDiffIncomplete` shows the store's behaviour, which has not changed.
