# The marks of a failed save block SQLite's recovery

**Found by:** a model that did not write the code.

**Symptom:** a writer in WAL mode was terminated after its mount's pause. Each later open of the database failed.

**Cause:** no call reported the failed saves of the `-shm` and `-wal` files, so their bytes were marked as lost. SQLite reads both files in its recovery.

**Open.** No fix was built. The mount cannot tell these bytes from those of a program that relies on them, and without the mark a failed save would be hidden.
No confirmed commit is lost: the database opens once both files are truncated at their marks.

**Test:** `test_database_of_a_killed_writer_opens` passes with that truncation, and is expected to fail without it.
