# SQLite loses commits if a partial checkpoint exceeds a quota

Found by a model-run check of applications on a mount. 0.5.0 has it too.

**Symptom.** In WAL mode with `synchronous=FULL`, all committed rows of a table were lost. No SQL call failed, `integrity_check` passed, and the file had no flag.
A full tmpfs fails the checkpoint, and keeps the rows.

**Cause.** A checkpoint that stops at a reader's snapshot calls no `fsync` on the database. Its buffered writes succeed, and their save fails at the next unlock.
Only an unlock and `close` return that error, and SQLite ignores both. A later checkpoint skips those pages, and resets the log.

**Related results.** At a quota, "malformed" comes from such pages, and from a read's EIO, which SQLite reports as corruption.
HDF5 1.10.8 ends with SIGSEGV after a write has failed for lack of space, also on tmpfs.

**Fix.** [A mount buffers growth only within the shard's reservation](../855-quota-errors-in-write.md). A failure that only an unlock reports flags the file.
A second check lost the rows again, also with one mount: another file took the room by a write, `ftruncate` or `fallocate`, or the quota was new.
So [the growth of a lock owner is not buffered under a quota](../896-growth-under-quotas.md), and a mount saves its other growth before it takes unreserved room.

**Test.** `test_mount_sqlite_at_quota.py`, `test_mount_writes_at_quota.py`, `test_close_does_not_count_as_a_report`.

**Remains.** SQLite is exposed if its file gets its first quota while it has unsaved growth. A program without POSIX locks loses its buffered writes if another client takes the room
before their save, or if the quota is under a minute old. Its next `write`, `fsync` or `close` fails, and after `close` the file is flagged.
