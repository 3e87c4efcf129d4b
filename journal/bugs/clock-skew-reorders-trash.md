# Clock skew made `trash restore` return an older version

Found by a model-run check.

**Symptom.** A leader was 60 s ahead. After a removal, a failover and a second removal of the name, the first contents returned.

**Cause.** The wall clock of the leader ordered the versions of a name.

**Fix.** The shard of the name stores its last removal time, and dates each removal after it ([772](../772-trash-clocks.md)).

**Cost.** After a removal under a clock that was ahead, the displayed times of that shard stay ahead.

**Test.** `WrongClock.VersionsStayInOrderAfterBackwardJumps`.
