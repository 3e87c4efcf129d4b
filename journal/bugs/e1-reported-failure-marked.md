# A reported failure destroyed saved bytes

Found by a model that did not write the code.

**Symptom.** A writer over its quota got EDQUOT from `fsync` or `close`, yet the earlier bytes gave EIO, because it had started a child or called
`ftruncate`.

**Cause.** Every implicit close and every later change of the file marked all discarded bytes, whoever could still get the error.

**Fix.** One rule: each handle owes a report for its own discarded bytes, and they are marked only when the handle ends without one.
Later commits of the client shrink the pending ranges. RELEASE is asynchronous, so a mark at that point alone would let the next program read
the old bytes first. An implicit close therefore marks at once if /proc shows no other writable descriptor of the file.

A slow read of /proc no longer makes a `close` implicit: the reader must be blocked on the lock of `execve`, in state D, for a second.

**Test.** `test_reported_failure_keeps_the_saved_bytes`, `FailedSave.MarksOnly...` and `FailedSave.MarksWhatTheLaterChanges...`.

**Cost.** A search of the host's descriptors for each unreported failure. Not measured.
