# A failed save undid the stores in a live mapping

**Found by:** a model that did not write the code.

**Symptom:** while the cluster was full for 6 s, SQLite in WAL mode lost confirmed commits in 10 of 24 databases, with no error.

**Cause:** SQLite stores a commit's header into its `-shm` mapping and unlocks. The unlock saves those stores. That save failed, the mount discarded the bytes, and the
unlock's error counted as their report. SQLite ignores that error, read the previous header, and overwrote the commit.

**Fix:** page reads of discarded stores fail until each description with `O_RDWR` is closed, or has got the error from `fsync` or `msync`. That includes
descriptions that are opened meanwhile, because a process that joins others does not recover the shared state.

**Rejected:** serving the discarded bytes to mappings. They would need unbounded memory on a full cluster, and `sendfile` would return bytes that `read` does not.
Not counting the unlock as a report would mark the `-shm` file as lost, and SQLite could not open the database again.

**Test:** `test_mount_failed_stores.py`. Its cases with an unlock, a close and SQLite failed before.

**Cost:** such a program gets SIGBUS, as it does when a local file system has no space for a store.
