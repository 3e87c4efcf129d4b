# A client whose clock was a day behind got an error

It was a documented limit.

**Symptom.** Its first change on each shard failed.

**Cause.** A shard refuses requests that are as old as a purged session, and the client dated them by its own clock.

**Fix.** Each reply with the cluster map has the time of the root group's leader, which the client advances with its monotonic clock. No request is dated earlier. Sending the refused request again
with a new date was rejected: a client whose machine was frozen for a day looks the same, and its request may have run. The error remains if that
leader's clock is a day behind too.

**Test.** `Sessions.ClientThatStartsWithItsClockBehindThePurgeGetsNoError` and `ClientWhoseClockIsSetBackGetsNoError`.
`ClientWhoseClockIsBehindThePurgeRecovers` expected the error in the second case, and now gets it from server clocks that were ahead.

**Cost.** None known.
