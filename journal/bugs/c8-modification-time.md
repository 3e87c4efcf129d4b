# A save changed the modification time

Found by a model that did not write the code. git called a fresh clone modified.

**Cause.** `fstat` reported the time of the write, and the shard stored that of the commit.

**Fix.** The commit carries the time of the write, for the modification and change times. Both still change at each
commit if the client's clock is behind. The shard ignores a time that is over 5 minutes from its own. A deferred
create's change time is still that of the create. Setting a time now writes dirty pages back first; that lead did not
show on Linux 7.3.

**Test.** `SaveOrder.SaveKeepsTheTimesOfTheLastWrite`.

**Cost.** A new field in `CommitWriteRequest`.
