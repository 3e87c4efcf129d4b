# A wrong wall clock purged the trash

Found by a model-run check.

**Symptom.** One metadata node was two days ahead for 5 s. The files that its shards had just removed could not be restored.

**Cause.** The purger compared the deletion time plus the retention with the wall clock of the leader.

**Fix.** Entries expire by a stored clock of the shard ([772](../772-trash-clocks.md)), from format version 6 on.

**Cost.** Time without a leader does not count, and a failover adds up to 10 minutes. A shard with entries writes one key every 10 minutes.

**Test.** `WrongClock.*KeepsTheRetention`, `WrongClock.RetentionContinuesAcrossRestarts`.
