# SQLite loses commits if a partial checkpoint exceeds a quota

Found by a model-run check of applications on a mount. 0.5.0 has it too.

**Symptom.** In WAL mode with `synchronous=FULL`, all committed rows of a table were lost. No SQL call failed, `integrity_check` passed, and the file had no flag.
A full tmpfs fails the checkpoint, and keeps the rows.

**Cause.** A checkpoint that stops at a reader's snapshot calls no `fsync` on the database. Its buffered writes succeed, and their save fails at the next unlock.
Only an unlock and `close` return that error, and SQLite ignores both. A later checkpoint skips those pages, and resets the log.

**Related results.** At a quota, "malformed" comes from such pages, and from a read's EIO, which SQLite reports as corruption.
HDF5 1.10.8 ends with SIGSEGV after a write has failed for lack of space, also on tmpfs.

**Fix.** [A mount buffers growth only within the shard's reservation](../855-quota-errors-in-write.md). A failure that only an unlock reports flags the file.

**Test.** `test_partial_checkpoint_above_the_quota_keeps_commits`, `test_mount_writes_at_quota.py`, `test_close_does_not_count_as_a_report`.

**Remains.** Another client can take the room between a `write` and its save. The writes are then lost, and the file is flagged.
