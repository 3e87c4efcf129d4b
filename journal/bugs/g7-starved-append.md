# G7: a large append starved beside short ones

Found by a model that did not write the code.

**Symptom.** A mount that appended 100 MiB beside three loggers failed with EIO.

**Cause.** An append that crosses a chunk boundary fits only the size for which it was cut. A short append changed that size
before each of its 1,000 attempts.

**Fix.** A conflict reserves the end of the file for the session, in the leader's memory. Other appends wait in order, and
run before that session's next one.

**Rejected or wrong.** Answering the others only with `kBusy` would starve them instead, because they would back off past the
short gap between two reservations.

**Test.** `Append.LargeAppendsFinishBesideShortOnes`.

**Cost.** Short appends wait while a large one is stored again, or for 2 to 20 s if its client dies then. Not measured.
