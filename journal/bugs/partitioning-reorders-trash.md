# A partitioning reordered the versions of a removed name

Found by a model-run review of [the first fix](clock-skew-reorders-trash.md).

- **Symptom.** After a removal under a clock that was ahead, `trash restore` returned the older version of a name whose directory was partitioned in between.
- **Cause.** Each shard kept its own last removal time, and the name moved to another shard. So did the names of a directory that was removed and created again.
- **Fix.** That time is a Lamport clock: each preparation and its reply carry it. A name changes its shard only in such a transaction.
- **Test.** `WrongClock.VersionsStayInOrderAcrossAPartitioning`, `WrongClock.SuccessorOfADirectoryDatesItsRemovalsLater`.
- **Cost.** About 10 bytes in both messages, and one key in the log entry if the time has advanced. A stored time that is ahead spreads to other shards; listings and `--since` do not use it.
