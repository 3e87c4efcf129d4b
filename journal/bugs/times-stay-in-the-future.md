# The times of a file stayed in the future

Found by a model-run check.

**Symptom.** One write while the leader was a year ahead left the modification time there through all later writes.

**Cause.** A commit never lowered the change time, and copied it to the modification time.

**Fix.** A commit replaces both if the change time is over 5 minutes ahead of the shard.

**Cost.** A leader that is over 5 minutes behind lowers the times too.

**Test.** `WrongClock.WriteCorrectsTimesThatAreInTheFuture`.
