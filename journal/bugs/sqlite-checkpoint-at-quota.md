# SQLite loses commits if a partial checkpoint exceeds a quota

Found by a model-run check of applications on a mount. It is open, and 0.5.0 has it too.

**Symptom.** In WAL mode with `synchronous=FULL`, all committed rows of a table were lost. No SQL call failed, `integrity_check` passed, and the file had no flag.
A full tmpfs fails the checkpoint, and keeps the rows.

**Cause.** A checkpoint that stops at a reader's snapshot calls no `fsync` on the database. Its buffered writes succeed, and their save fails at the next unlock.
Only an unlock and `close` return that error, and SQLite ignores both. A later checkpoint skips those pages, and resets the log.

**Related results.** At a quota, "malformed" comes from such pages, and from a read's EIO, which SQLite reports as corruption.
HDF5 1.10.8 ends with SIGSEGV after a write has failed for lack of space, also on tmpfs.

**Test.** `test_partial_checkpoint_above_the_quota_keeps_commits` is expected to fail.
