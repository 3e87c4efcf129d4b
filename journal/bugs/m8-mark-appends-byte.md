# The mark of a failed save appended a byte to another client's file

It was a documented limit.

**Symptom.** After five later saves, or one of over 16 ranges, a late mark added a lost byte at the end instead of marking its own bytes.

**Cause.** The history of saves dropped its old entries, after which no byte of the file was known to be unchanged.

**Fix.** Partial. The history forgets overwritten entries, and merges or widens the others, so bytes that lie outside them are marked exactly.
The byte is still appended if all failed bytes lie inside such an entry. A bounded history cannot decide that case: marking the bytes could destroy a
confirmed save, and marking nothing hides the failure.

The leader also keeps the generation of each extent in its memory, for a file that is saved while another session has it open. That decides every
mark, unless the leader has changed since, or all such files together have over 262,144 extents.

Those changes also go to a log in the shard's store, which keeps the last 65,536 saves of one range. A new leader reads nothing at its start. A mark
that the memory cannot decide reads the file's records, and uses them only if they lead without a gap from its base generation to the present one.
A change that writes no record (a restore, an override, a save of over 4,096 ranges) leaves a gap, so the history decides, as it does after an overflow.
Storing the extents themselves was rejected: one truncation would erase an unbounded number of keys.

**Test.** `FailedSave.MarksItsOwnBytesAfterMany...`, `SaveLog.*`, `test_late_mark_keeps_the_size` and the planted bug `save-log-omits-ranges`. `known_issue_mark_after_log_overflow` shows the rest.

**Cost.** Up to about 8 MiB of memory for each shard. A save of a file that is or was shared writes three more keys, and erases two on average once the log is full.
Any other change of a saved file reads one more key. Neither was timed.
