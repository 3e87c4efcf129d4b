# The mark of a failed save appended a byte to another client's file

It was a documented limit.

**Symptom.** After five later saves, or one of over 16 ranges, a late mark added a lost byte at the end instead of marking its own bytes.

**Cause.** The history of saves dropped its old entries, after which no byte of the file was known to be unchanged.

**Fix.** Partial. The history forgets overwritten entries, and merges or widens the others, so bytes that lie outside them are marked exactly.
The byte is still appended if all failed bytes lie inside such an entry. A bounded history cannot decide that case: marking the bytes could destroy a
confirmed save, and marking nothing hides the failure.

The leader also keeps the generation of each extent in its memory, for a file that is saved while another session has it open. That decides every
mark, unless the leader has changed since, or all such files together have over 262,144 extents. Storing the extents would add an unbounded set of keys to each shared file.

**Test.** `FailedSave.MarksItsOwnBytesAfterMany...` and `test_late_mark_keeps_the_size`, whose case with a failover is expected to fail.

**Cost.** Up to about 8 MiB of memory for each shard.
