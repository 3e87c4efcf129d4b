# The marks of a failed save block SQLite's recovery

**Found by:** a model that did not write the code.

**Symptom:** a writer in WAL mode was terminated after its mount's pause. Each later open of the database failed.

**Cause:** no call reported the failed saves of the `-shm` and `-wal` files, so their bytes were marked as lost. SQLite reads both files in its recovery.

**Fix.** In most runs the mount itself had ended the writer, by the SIGBUS of a [discarded store](failed-save-undoes-mapped-stores.md) or of a lost lock. That fix had so made
27 of 30 databases unopenable on a briefly full cluster. An exit by SIGBUS now counts as the report of the process's failed saves, so nothing is marked.

**Open** for a writer that another signal ends. The mount cannot tell these bytes from those of a program that relies on them, and without the mark a failed save would be hidden.
No confirmed commit is lost: the database opens once both files are truncated at their marks.

**Test:** `test_exit_by_sigbus_reports_the_failed_saves` failed before. `test_database_of_a_killed_writer_opens` passes with that truncation, and is expected to fail without it.
