# The retention clock fell behind

Found by a model-run check.

**Symptom.** A wall clock that was a year behind at `upgrade finalize` kept the older entries for a year. An idle shard whose leader changed more often than each 10 minutes never ended a retention.

**Cause.** The clock started at the wall time, and was stored only with removals and each 10 minutes.

**Fix.** It starts no earlier than the removal of the entry that expires first. The newest entry was rejected as that limit: if it was dated ahead, all others would expire at once. A new leader stores the clock after 10 s, and then at growing intervals.

**Cost.** Up to about 40 more writes of one key for each term of a shard with entries (computed). An interval of half the uptime lost too much for `WrongClock.RetentionContinuesAcrossRestarts`, so it is a tenth.

**Test.** `TrashExpiry.RetentionClockStartsNoEarlierThanTheFirstEntry`, `WrongClock.RetentionEndsDespiteFrequentRestarts`.
